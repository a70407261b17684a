//go:build !race

package membership

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var isExhaustive = flag.Bool("exhaustive", false, "also enumerate the asymmetric link faults, and all sets of drained servers and of members")

const (
	modelStep = 500 * time.Millisecond
	// recoveryLimit is what P5 leaves after the proposal's I/O and the client's retry, which the model omits.
	recoveryLimit = 10500 * time.Millisecond
)

// linkFault is the state of the connections that one server opens to another.
type linkFault int

const (
	linkWorks linkFault = iota
	linkIsCut
	linkCarriesOnlyHeartbeats
	linkFaultCount
)

// serverRole is a server's part in the initial epoch.
type serverRole int

const (
	roleOutside serverRole = iota
	roleServing
	roleRestarted
	roleSealed
	roleCount
)

// chainState is an initial state of the model. Its faults never end. Arrays follow serverNames.
type chainState struct {
	Roles                    [3]serverRole
	Links                    [3][3]linkFault
	IsDrained, LacksRegistry [3]bool
}

type modelServer struct {
	monitor     *Monitor
	incarnation uint64
	state       State
	heartbeat   protocol.Heartbeat
	// sealedThrough is the highest epoch in which the server does not serve.
	sealedThrough uint64
}

func (s *modelServer) isServing() bool {
	latest := s.state.History.Latest()
	return latest.HasProcess(s.monitor.name, s.incarnation) && s.sealedThrough < latest.Epoch
}

// chainModel runs three monitors under a constant load of appends. A proposal takes no time.
type chainModel struct {
	*testing.T
	chainState
	now      time.Time
	registry *cluster.History
	servers  [3]*modelServer
}

func newChainModel(t *testing.T, initial chainState) *chainModel {
	c := &chainModel{T: t, now: time.Unix(1000, 0), registry: &cluster.History{}}
	chain := &cluster.Chain{}
	var members []string
	for index, name := range serverNames {
		chain.Servers = append(chain.Servers, cluster.Server{Name: name, State: cluster.ServerActive})
		if initial.IsDrained[index] {
			chain.Servers[index].State = cluster.ServerDrained
		}
		if initial.Roles[index] != roleOutside {
			members = append(members, name)
		}
		c.servers[index] = &modelServer{monitor: NewMonitor(name, c.now), incarnation: 1, state: State{Chain: chain}}
	}
	c.commitEpoch(members)
	for _, server := range c.servers {
		server.state.History = c.registry
	}
	// The servers see each other healthy before the faults start.
	for range 2 {
		c.exchangeHeartbeats()
		for index := range c.servers {
			c.decide(index)
		}
	}
	c.chainState = initial
	for index, server := range c.servers {
		switch initial.Roles[index] {
		case roleRestarted:
			server.monitor, server.incarnation = NewMonitor(serverNames[index], c.now), 2
		case roleSealed:
			c.sealServer(server)
		}
	}
	return c
}

func (c *chainModel) commitEpoch(members []string) {
	configuration := cluster.Configuration{Epoch: c.registry.Length() + 1, Parent: c.registry.Latest().ID()}
	if c.registry.Length() > 0 {
		configuration.Seals = []cluster.Seal{{Epoch: c.registry.Length()}}
	}
	for _, name := range members {
		configuration.Members = append(configuration.Members, cluster.Member{Name: name, Incarnation: c.servers[slices.Index(serverNames, name)].incarnation})
	}
	var err error
	if c.registry, err = c.registry.Extend([]*cluster.Projection{cluster.NewProjection(configuration)}); err != nil {
		c.Fatal(err)
	}
}

func (c *chainModel) sealServer(server *modelServer) {
	if server.isServing() {
		server.state.SealedAt = c.now
	}
	server.sealedThrough = c.registry.Length()
}

func (s *modelServer) adoptHistory(history *cluster.History) {
	if history.Length() > s.state.History.Length() {
		s.state.History, s.state.SealedAt, s.state.CommitPendingSince = history, time.Time{}, time.Time{}
	}
}

func (c *chainModel) buildHeartbeat(index int) protocol.Heartbeat {
	server := c.servers[index]
	heartbeat := protocol.Heartbeat{
		Name: serverNames[index], Incarnation: server.incarnation, Epoch: server.state.History.Latest().ID(), IsServing: server.isServing(), IsProbeValid: true,
	}
	for _, name := range serverNames {
		if name != heartbeat.Name {
			server.monitor.AddLinkState(&heartbeat, name)
		}
	}
	server.monitor.AddEpochState(&heartbeat)
	return heartbeat
}

func (c *chainModel) exchangeHeartbeats() {
	c.now = c.now.Add(modelStep)
	for index, server := range c.servers {
		server.heartbeat = c.buildHeartbeat(index)
		server.monitor.Tick(c.now)
	}
	for origin, server := range c.servers {
		for target, peer := range c.servers {
			if c.Links[origin][target] == linkIsCut {
				server.monitor.RecordFailure(serverNames[target], false)
				continue
			}
			server.monitor.RecordReply(peer.heartbeat)
			if c.Links[origin][target] == linkWorks {
				server.adoptHistory(peer.state.History)
			}
		}
	}
}

func (c *chainModel) decide(index int) *Plan {
	server := c.servers[index]
	server.monitor.RecordReply(c.buildHeartbeat(index))
	isHead := server.isServing() && server.state.History.Latest().IsWritable() && server.state.History.Latest().Head().Name == serverNames[index]
	server.monitor.runTimer(&server.state.CommitPendingSince, isHead && (server.state.History != c.registry || !c.canCommit()))
	server.monitor.Decide(server.state)
	for target, name := range serverNames {
		if target != index && server.monitor.StartLinkTest(name) {
			server.monitor.FinishLinkTest(name, c.Links[index][target] == linkWorks)
		}
	}
	// A finished link test triggers another decision.
	if server.monitor.dueSince.IsZero() {
		return nil
	}
	return server.monitor.Decide(server.state)
}

func (c *chainModel) runStep() {
	c.exchangeHeartbeats()
	for index, proposer := range c.servers {
		plan := c.decide(index)
		if plan == nil || c.LacksRegistry[index] {
			continue
		}
		if proposer.state.History != c.registry {
			proposer.adoptHistory(c.registry)
			continue
		}
		wasServing := proposer.isServing()
		for _, name := range plan.Reporters {
			if c.registry.Latest().IsWritable() {
				c.sealServer(c.servers[slices.Index(serverNames, name)])
			}
		}
		if len(plan.Members) == 1 && wasServing {
			continue
		}
		c.commitEpoch(plan.Members)
		for target, server := range c.servers {
			if c.Links[index][target] == linkWorks {
				server.adoptHistory(c.registry)
			}
		}
	}
}

// canCommit reports whether every member serves in the latest epoch and can stream to its successor.
func (c *chainModel) canCommit() bool {
	previous := -1
	for _, member := range c.registry.Latest().Members {
		index := slices.Index(serverNames, member.Name)
		server := c.servers[index]
		if server.state.History != c.registry || !server.isServing() || previous >= 0 && c.Links[previous][index] != linkWorks {
			return false
		}
		previous = index
	}
	return c.registry.Latest().IsWritable()
}

// canConfirm reports whether the tail reaches every member.
func (c *chainModel) canConfirm() bool {
	latest := c.registry.Latest()
	tail := slices.Index(serverNames, latest.Tail().Name)
	return !slices.ContainsFunc(latest.Members, func(member cluster.Member) bool {
		return c.Links[tail][slices.Index(serverNames, member.Name)] == linkIsCut
	})
}

// listCombinations returns all sequences of length values below base.
func listCombinations[T ~int](base T, length int) [][]T {
	combinations := [][]T{nil}
	for range length {
		var longer [][]T
		for _, combination := range combinations {
			for value := range base {
				longer = append(longer, append(slices.Clone(combination), value))
			}
		}
		combinations = longer
	}
	return combinations
}

// listStates returns the states in which only the server at index third has faulty links or lacks the registry.
func listStates(third int) (states []chainState) {
	first, second := (third+1)%3, (third+2)%3
	for _, faults := range listCombinations(linkFaultCount, 4) {
		var state chainState
		state.Links[third][first], state.Links[third][second], state.Links[first][third], state.Links[second][third] = faults[0], faults[1], faults[2], faults[3]
		isSymmetric := faults[0] == faults[1] && faults[2] == faults[3]
		if !*isExhaustive && !isSymmetric {
			continue
		}
		for _, roles := range listCombinations(roleCount, 3)[1:] {
			state.Roles = [3]serverRole(roles)
			for _, flags := range listCombinations(2, 4) {
				state.IsDrained = [3]bool{flags[0] == 1, flags[1] == 1, flags[2] == 1}
				state.LacksRegistry[third] = flags[3] == 1
				if *isExhaustive || flags[0]+flags[1]+flags[2] <= 1 {
					states = append(states, state)
				}
			}
		}
	}
	return states
}

func TestTwoLinkedServersWithTheRegistryRecoverFromEveryState(t *testing.T) {
	for third, name := range serverNames {
		t.Run("third="+name, func(t *testing.T) {
			t.Parallel()
			for _, state := range listStates(third) {
				c := newChainModel(t, state)
				for elapsed := modelStep; elapsed <= 15*time.Second; elapsed += modelStep {
					c.runStep()
					if elapsed >= recoveryLimit && (!c.canCommit() || !c.canConfirm()) {
						t.Fatalf("state %+v: epoch %+v does not work after %v", state, c.registry.Latest().Configuration, elapsed)
					}
				}
			}
		})
	}
}

func TestNoPatternOfLinksCausesEndlessEpochs(t *testing.T) {
	const settlingDuration, quietDuration = 40 * time.Second, maximumProbation + 10*time.Second
	roleSets := listCombinations(roleServing+1, 3)[1:]
	if !*isExhaustive {
		roleSets = roleSets[len(roleSets)-1:]
	}
	for _, roles := range roleSets {
		for _, lacksRegistry := range [][3]bool{{}, {true, false, false}} {
			t.Run(fmt.Sprintf("roles=%v,lacks_registry=%v", roles, lacksRegistry), func(t *testing.T) {
				t.Parallel()
				for _, faults := range listCombinations(linkFaultCount, 6) {
					state := chainState{Roles: [3]serverRole(roles), LacksRegistry: lacksRegistry}
					state.Links = [3][3]linkFault{{linkWorks, faults[0], faults[1]}, {faults[2], linkWorks, faults[3]}, {faults[4], faults[5], linkWorks}}
					c := newChainModel(t, state)
					for range settlingDuration / modelStep {
						c.runStep()
					}
					expected := c.registry.Length()
					for range quietDuration / modelStep {
						c.runStep()
					}
					if actual := c.registry.Length(); actual != expected {
						t.Fatalf("state %+v: epoch = %+v, expected no epoch after number %d", state, c.registry.Latest().Configuration, expected)
					}
				}
			})
		}
	}
}
