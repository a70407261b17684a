package embedded

import (
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestSelectMode(t *testing.T) {
	var (
		own         = peerState{Peer: Peer{Name: "own", Address: "own:1"}}
		unreachable = peerState{phase: phaseUnreachable}
		empty       = peerState{phase: phaseEmpty}
		restarting  = peerState{phase: phaseRestarting}
		leaderless  = peerState{phase: phaseRunning, voterCount: 3}
		unconfirmed = peerState{phase: phaseRunning, voterCount: 3, hasLeader: true}
	)
	errCopy := errors.New("the directory is a copy")
	quorumWith := func(member *etcdserverpb.Member) peerState {
		return peerState{phase: phaseRunning, hasLeader: true, committedMembers: []*etcdserverpb.Member{member}}
	}
	quorum := quorumWith(&etcdserverpb.Member{Name: "other"})
	otherLearner := quorumWith(&etcdserverpb.Member{PeerURLs: []string{"http://other:1"}})
	ownLearner := quorumWith(&etcdserverpb.Member{PeerURLs: []string{"http://own:1"}})

	for _, testCase := range []struct {
		name        string
		observation observation
		expected    startMode
	}{
		{"quorum, empty", observation{peers: peerStates{own, quorum, quorum}, mayBootstrap: true}, modeJoin},
		{"quorum, with data", observation{peers: peerStates{own, quorum, quorum}, hasData: true}, modeJoin},
		{"earlier node joins first", observation{peers: peerStates{quorum, empty, own}, ownIndex: 2}, modeWait},
		{"earlier node is stuck", observation{peers: peerStates{quorum, empty, own}, ownIndex: 2, quorumDuration: joinWait}, modeJoin},
		{"later node joins second", observation{peers: peerStates{quorum, own, empty}, ownIndex: 1}, modeJoin},
		{"another learner is starting", observation{peers: peerStates{own, otherLearner, unreachable}}, modeWait},
		{"own learner is unused", observation{peers: peerStates{own, ownLearner, unreachable}}, modeJoin},

		{"all empty", observation{peers: peerStates{own, empty, empty}, mayBootstrap: true}, modeBootstrap},
		{"all empty, no flag", observation{peers: peerStates{own, empty, empty}}, modeWait},
		{"all empty, not first", observation{peers: peerStates{empty, own, empty}, ownIndex: 1, mayBootstrap: true}, modeWait},
		{"empty, one unreachable", observation{peers: peerStates{own, empty, unreachable}, mayBootstrap: true}, modeWait},
		{"empty, one has data", observation{peers: peerStates{own, empty, restarting}, mayBootstrap: true}, modeWait},
		{"empty, no leader", observation{peers: peerStates{own, leaderless, unreachable}, noQuorumDuration: electionWait}, modeWait},
		{"only node, empty", observation{peers: peerStates{own}, mayBootstrap: true}, modeBootstrap},

		{"only node, with data", observation{peers: peerStates{own}, hasData: true, mayBootstrap: true}, modeResume},
		{"only node, with a copy", observation{peers: peerStates{own}, hasData: true, stampErr: errCopy, mayBootstrap: true}, modeWait},
		{"copy, all restart", observation{peers: peerStates{own, restarting, restarting}, hasData: true, stampErr: errCopy}, modeWait},
		{"copy, lone survivor", observation{peers: peerStates{own, leaderless, unreachable}, hasData: true, stampErr: errCopy}, modeWait},
		{"copy, quorum", observation{peers: peerStates{own, quorum, quorum}, hasData: true, stampErr: errCopy}, modeJoin},
		{"data, others empty", observation{peers: peerStates{own, empty, empty}, hasData: true, mayBootstrap: true}, modeResume},
		{"data, majority restarts", observation{peers: peerStates{own, restarting, unreachable}, hasData: true}, modeResume},
		{"data, lone survivor", observation{peers: peerStates{own, leaderless, unreachable}, hasData: true}, modeResume},
		{"data, isolated", observation{peers: peerStates{own, unreachable, unreachable}, hasData: true}, modeWait},
		{"data, minority of five", observation{peers: peerStates{own, restarting, unreachable, unreachable, unreachable}, hasData: true}, modeWait},
		{"data, stale leader", observation{peers: peerStates{own, unconfirmed, unreachable}, hasData: true, noQuorumDuration: electionWait}, modeWait},
		{"data, election", observation{peers: peerStates{own, leaderless, leaderless}, hasData: true}, modeWait},
		{"data, failed election", observation{peers: peerStates{own, leaderless, leaderless}, hasData: true, noQuorumDuration: electionWait}, modeResume},
	} {
		actual, reason := selectMode(testCase.observation)
		if actual != testCase.expected || (actual == modeWait) != (reason != "") {
			t.Errorf("%s: mode = %s with reason %q, expected %s", testCase.name, actual, reason, testCase.expected)
		}
	}
}

func FuzzPeerUnmarshalText(f *testing.F) {
	for _, seed := range []string{"a=host:1", " a=[::1]:65535\r", "a=host:65536", "=host:1", "a=:1", "a"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var expected, actual Peer
		if expected.UnmarshalText([]byte(text)) != nil {
			return
		}
		if err := actual.UnmarshalText(fmt.Appendf(nil, "%s=%s", expected.Name, expected.Address)); err != nil || actual != expected {
			t.Errorf("round trip of %q = %+v, %v; expected %+v", text, actual, err, expected)
		}
	})
}
