//go:build long

// Package rules specifies the protocol rules of docs/protocol.md as scripts. Each script
// runs real servers on the simulation's scheduler, network and disks, brings them into
// the one state that a rule is about, and checks their answers to single requests.
package rules

import (
	"bytes"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/server/seal"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/network"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	clusterID = "rules"
	// seedCount is the number of interleavings in which each script runs.
	seedCount = 10
	// All durations are virtual. settleDuration lets every message in flight arrive and
	// starts no failure detection. observationDuration exceeds every timer of an epoch change.
	settleDuration      = 100 * time.Millisecond
	observationDuration = 20 * time.Second
	pollInterval        = 10 * time.Millisecond
)

// script is one run. Epoch 1 of its chain has the members a (head), b and c (tail).
type script struct {
	*testing.T
	variant
	scheduler *scheduler.Scheduler
	network   *network.Network
	registry  memoryRegistry
	a, b, c   *machine
	machines  []*machine

	// control runs the script. sockets are its client host, which no fault affects.
	control      *scheduler.Process
	sockets      *network.Sockets
	lastSequence uint64
	serverLog    bytes.Buffer
	// decodedProjections are indexed by their encoding, since each poll reads the whole history.
	decodedProjections map[string]*cluster.Projection
}

func TestMain(m *testing.M) {
	debug.SetGCPercent(300) // A fifth of the time would go to collection.
	os.Exit(m.Run())
}

// runScript runs steps with seedCount seeds for each log format, each time on a new chain that serves in epoch 1.
func runScript(t *testing.T, steps func(s *script)) { runScriptWithSeeds(t, 0, 2*seedCount, steps) }

// runScriptWithSeeds gives the logs of even seeds persist marks, and those of odd ones commit records.
func runScriptWithSeeds(t *testing.T, firstSeed, count uint64, steps func(s *script)) {
	runScriptVariant(t, firstSeed, count, func(seed uint64) variant { return variant{hasMarks: seed%2 == 0} }, steps)
}

func runScriptWithMarks(t *testing.T, steps func(s *script)) {
	runScriptVariant(t, 0, seedCount, func(uint64) variant { return variant{hasMarks: true} }, steps)
}

func runScriptWithoutMarks(t *testing.T, steps func(s *script)) {
	runScriptVariant(t, 0, seedCount, func(uint64) variant { return variant{} }, steps)
}

func runScriptBeforeUpgrade(t *testing.T, steps func(s *script)) {
	runScriptVariant(t, 0, seedCount, func(uint64) variant { return variant{hasOldMap: true} }, steps)
}

// variant selects the format of a script's logs.
type variant struct {
	// Without hasMarks, the log disks fail their speed test, or the map has the format of v0.5.
	hasMarks, hasOldMap bool
}

func runScriptVariant(t *testing.T, firstSeed, count uint64, selectVariant func(seed uint64) variant, steps func(s *script)) {
	for seed := firstSeed; seed < firstSeed+count; seed++ {
		s := &script{variant: selectVariant(seed), scheduler: scheduler.New(seed), registry: memoryRegistry{streams: map[string][]registry.Entry{}}}
		s.decodedProjections = map[string]*cluster.Projection{}
		s.network = network.New(s.scheduler)
		s.control = s.scheduler.NewProcess("control")
		s.sockets = s.network.AddHost("client").Attach(s.control)
		s.control.Go(func() {
			s.a = s.addMachine("a")
			s.b = s.addMachine("b")
			s.c = s.addMachine("c")
			initial := cluster.NewMap(clusterID, [][]cluster.Server{describeServers(s.a, s.b, s.c)})
			if !s.hasOldMap {
				initial.MinimumFormat = cluster.LatestFormat
			}
			s.registry.appendEntry(registry.MapStream, registry.Entry{Number: initial.Version, Value: initial.Encode()})
			expectEqual(s, "the log has marks", s.waitForMembers(s.a, s.b, s.c).HasMarks(), s.hasMarks)
			steps(s)
			s.scheduler.Stop(nil)
		})
		isPassed := t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			s.T = t
			if err := s.scheduler.Run(); err != nil {
				t.Fatal(err)
			}
		})
		if !isPassed {
			t.Fatalf("server log until %v:\n%s", s.scheduler.Elapsed(), &s.serverLog)
		}
	}
}

// runScriptPerMember runs steps with member as the head, the middle and the tail.
func runScriptPerMember(t *testing.T, steps func(s *script, member *machine)) {
	runPerRole(t, runScript, steps)
}

func runPerRole(t *testing.T, run func(*testing.T, func(*script)), steps func(s *script, member *machine)) {
	for index, role := range []string{"head", "middle", "tail"} {
		t.Run(role, func(t *testing.T) { run(t, func(s *script) { steps(s, s.machines[index]) }) })
	}
}

func (s *script) sleep(duration time.Duration) { s.scheduler.Sleep(duration) }

func (s *script) requireNoError(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func expectEqual[T comparable](s *script, name string, actual, expected T) {
	s.Helper()
	if actual != expected {
		s.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}

func (s *script) waitUntil(description string, condition func() bool) {
	s.Helper()
	for deadline := s.scheduler.Now() + observationDuration; !condition(); s.sleep(pollInterval) {
		if s.scheduler.Now() > deadline {
			s.Fatalf("not true within %v: %s", observationDuration, description)
		}
	}
}

// waitForMembers waits until exactly members, in any order, serve in the latest epoch.
func (s *script) waitForMembers(members ...*machine) *cluster.Projection {
	s.Helper()
	s.waitUntil(fmt.Sprintf("%v serve in the latest epoch", members), func() bool {
		latest := s.readLatestProjection()
		return latest != nil && len(latest.Members) == len(members) && !slices.ContainsFunc(members, func(m *machine) bool {
			status := m.getStatus()
			return !status.IsServing || status.Projection.ID() != latest.ID()
		})
	})
	s.sleep(settleDuration)
	return s.readLatestProjection()
}

// readHistory returns the registry's history of chain 0.
func (s *script) readHistory() *cluster.History {
	var projections []*cluster.Projection
	for _, entry := range s.registry.streams[registry.ChainStream(0)] {
		projection := s.decodedProjections[string(entry.Value)]
		if projection == nil {
			var err error
			projection, err = cluster.DecodeProjection(entry.Value)
			s.requireNoError(err)
			s.decodedProjections[string(entry.Value)] = projection
		}
		projections = append(projections, projection)
	}
	history, err := new(cluster.History).Extend(projections)
	s.requireNoError(err)
	return history
}

func (s *script) readLatestProjection() *cluster.Projection { return s.readHistory().Latest() }

func (s *script) readMap() *cluster.Map {
	entries := s.registry.streams[registry.MapStream]
	latest, err := cluster.DecodeMap(entries[len(entries)-1].Value)
	s.requireNoError(err)
	return latest
}

// changeMap commits an operator's change. Servers learn it from their next poll.
func (s *script) changeMap(edit func(next *cluster.Map)) {
	next := s.readMap().Next()
	edit(next)
	s.registry.appendEntry(registry.MapStream, registry.Entry{Number: next.Version, Value: next.Encode()})
}

func (s *script) findMachine(member cluster.Member) *machine {
	return s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == member.Name })]
}

func (s *script) findHead() *machine { return s.findMachine(s.readLatestProjection().Head()) }
func (s *script) findTail() *machine { return s.findMachine(s.readLatestProjection().Tail()) }

// configureSuccessor returns the configuration of a next epoch with the same members, for
// a latest epoch whose log is empty.
func (s *script) configureSuccessor() cluster.Configuration {
	latest := s.readLatestProjection()
	next := latest.Configuration
	next.Epoch = latest.Epoch + 1
	next.Parent = latest.ID()
	next.Seals = []cluster.Seal{{Epoch: latest.Epoch}}
	return next
}

// commitProjection stores an epoch in the registry and tells no server.
func (s *script) commitProjection(configuration cluster.Configuration) *cluster.Projection {
	projection := cluster.NewProjection(configuration)
	s.registry.appendEntry(registry.ChainStream(0), registry.Entry{Number: projection.Epoch, Value: projection.Encoded()})
	return projection
}

// reorderMembers acts as a proposer on an idle chain. It puts members in an order that
// the servers would not prefer, which is still a valid projection.
func (s *script) reorderMembers(members ...*machine) {
	s.Helper()
	s.startEpoch(s.configureSuccessor(), members...)
}

// startEpoch seals members, and commits next with them in that order.
func (s *script) startEpoch(next cluster.Configuration, members ...*machine) {
	s.Helper()
	next.Members = nil
	var reports []protocol.SealResponse
	for _, m := range members {
		report := s.sealServer(m)
		reports = append(reports, report)
		next.Members = append(next.Members, cluster.Member{Name: m.name, Incarnation: report.Incarnation, Address: m.host.Address})
	}
	next.Seals = seal.Resolve(s.readHistory(), reports, &s.readMap().Chains[0], len(members)).Seals
	projection := s.commitProjection(next)
	for _, m := range members {
		s.sendJSON(m, protocol.TypeAdopt, projection).expectReply()
	}
	s.waitForMembers(members...)
}

// suspendEpochChanges makes the registry unreachable, so that no server seals another.
func (s *script) suspendEpochChanges() {
	for _, m := range s.machines {
		m.isRegistryUnreachable = true
	}
}

// isolate cuts m off from the other servers and the registry. The script still reaches it.
func (s *script) isolate(m *machine) (reconnect func()) {
	var unblocks []func()
	for _, other := range s.machines {
		unblocks = append(unblocks, s.network.Block(m.host, other.host), s.network.Block(other.host, m.host))
	}
	m.isRegistryUnreachable = true
	return func() {
		m.isRegistryUnreachable = false
		for _, unblock := range unblocks {
			unblock()
		}
	}
}

// runWithoutC runs steps in epoch 2, whose members are a and b. c then rejoins, but
// cannot copy what it missed until resumeRepair is called.
func (s *script) runWithoutC(steps func()) (resumeRepair func()) {
	s.Helper()
	s.c.kill()
	s.waitForMembers(s.a, s.b)
	steps()
	resumeRepair = s.c.dropFrames(protocol.TypeHoldings)
	s.c.start()
	s.waitForMembers(s.a, s.b, s.c)
	return resumeRepair
}

// expectPendingMembers checks who the latest seal of epoch still waits for. A final seal has no names.
func (s *script) expectPendingMembers(epoch uint64, expected ...string) {
	s.Helper()
	history := s.readHistory()
	var actual []string
	for _, seal := range history.ProvisionalSeals() {
		if seal.Epoch == epoch {
			actual = seal.PendingMembers
		}
	}
	if !slices.Equal(actual, expected) || history.FindSeal(epoch).IsFinal != (len(expected) == 0) {
		s.Fatalf("seal %+v waits for %q, expected %q", history.FindSeal(epoch), actual, expected)
	}
}

func (s *script) waitForFinalSeals() {
	s.Helper()
	s.waitUntil("every seal is final", func() bool { return len(s.readHistory().ProvisionalSeals()) == 0 })
	s.sleep(settleDuration)
}
