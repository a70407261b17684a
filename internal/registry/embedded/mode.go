package embedded

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// startMode is the way in which a node starts etcd. The package comment explains each.
type startMode string

const (
	modeWait      startMode = "wait"
	modeJoin      startMode = "join"
	modeResume    startMode = "resume"
	modeBootstrap startMode = "bootstrap"
)

// startPlan is the input of one start of etcd.
type startPlan struct {
	mode startMode
	// members is the membership that modeJoin enters, the new learner included.
	members []*etcdserverpb.Member
}

// observation is what a node with a stopped etcd knows.
type observation struct {
	peers    peerStates
	ownIndex int
	hasData  bool
	// stampErr is not nil if the data may be a copy.
	stampErr error
	// mayBootstrap is Config.Bootstrap.
	mayBootstrap bool
	// quorumDuration and noQuorumDuration are how long the probes have found the
	// others with a quorum, or without one.
	quorumDuration, noQuorumDuration time.Duration
}

// selectMode decides how to start. With modeWait it also returns the reason.
func selectMode(o observation) (mode startMode, reason string) {
	if quorum := o.peers.findQuorum(); quorum != nil {
		// Two members that start at once wait for each other's version for several
		// seconds, so nodes join in the order of Config.Peers.
		isAnotherJoining := o.peers[:o.ownIndex].count(phaseEmpty, phaseRestarting) > 0 ||
			slices.ContainsFunc(quorum.committedMembers, func(member *etcdserverpb.Member) bool {
				return member.Name == "" && !o.peers[o.ownIndex].ownsMember(member)
			})
		if isAnotherJoining && o.quorumDuration < joinWait {
			return modeWait, "another node is joining"
		}
		return modeJoin, ""
	}
	if o.hasData {
		return selectModeWithData(o)
	}
	switch emptyCount := 1 + o.peers.count(phaseEmpty); {
	case emptyCount < len(o.peers):
		return modeWait, fmt.Sprintf("the data directory is empty and the other nodes have no quorum: %s", o.peers)
	case o.ownIndex > 0:
		return modeWait, fmt.Sprintf("every node is empty; %s creates the registry if it has --bootstrap", o.peers[0].Name)
	case !o.mayBootstrap:
		return modeWait, "every node is empty; start this one with --bootstrap to create an empty registry"
	}
	return modeBootstrap, ""
}

func selectModeWithData(o observation) (mode startMode, reason string) {
	if o.stampErr != nil {
		return modeWait, o.stampErr.Error()
	}
	// The unreachable nodes may have a quorum that this node must not vote in.
	if answeringCount := 1 + o.peers.count(phaseEmpty, phaseRestarting, phaseRunning); answeringCount <= len(o.peers)/2 {
		return modeWait, fmt.Sprintf("a majority of the nodes is unreachable: %s", o.peers)
	}
	for _, peer := range o.peers {
		// A leader either proves its quorum or steps down. Until then it remembers
		// what this member acknowledged, which an old disk would contradict.
		if peer.hasLeader {
			return modeWait, fmt.Sprintf("%s has a leader that has not confirmed its quorum", peer.Name)
		}
		if peer.phase == phaseRunning && o.peers.count(phaseRunning) > peer.voterCount/2 && o.noQuorumDuration < electionWait {
			return modeWait, "the other nodes are electing a leader"
		}
	}
	return modeResume, ""
}
