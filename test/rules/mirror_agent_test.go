//go:build long

package rules

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/agent"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/network"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
	"github.com/rivenmoor/chainstore/internal/testing/storetest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// mirrorSeedCount is below seedCount, because the encryption makes a script with a mirror slow.
const mirrorSeedCount = 3

func generateMirrorKeys() repository.Keys {
	content, err := repository.GenerateKeyFile()
	keys, parseErr := repository.ParseKeys(content)
	if err != nil || parseErr != nil {
		panic("the generated key is invalid")
	}
	return keys
}

var loadAgentKeys, loadEscrowKeys = sync.OnceValue(generateMirrorKeys), sync.OnceValue(generateMirrorKeys)

// mirrorScript is a script whose chain has a mirror. Its agent runs only after startAgent.
type mirrorScript struct {
	*script
	store     *storetest.MemoryStore
	agentKeys repository.Keys
	// authorities are those that the agent trusts.
	authorities []string
	agentHost   *network.Host
	agent       *scheduler.Process
	// warnings are those of the restores.
	warnings []error
}

func runMirrorScript(t *testing.T, steps func(s *mirrorScript)) {
	runMirrorScriptWithSeeds(t, 0, mirrorSeedCount, steps)
}

func runMirrorScriptWithSeeds(t *testing.T, firstSeed, count uint64, steps func(s *mirrorScript)) {
	runScriptWithSeeds(t, firstSeed, count, func(base *script) {
		s := &mirrorScript{script: base, store: storetest.NewMemoryStore(), agentKeys: loadAgentKeys(), agentHost: base.network.AddHost("agent")}
		s.requireNoError(repository.Initialize(context.Background(), s.store, loadAgentKeys(), loadEscrowKeys(), layout.Root{ClusterID: clusterID, Generation: 1}, 0))
		s.changeMap(func(next *cluster.Map) { next.Mirror = &cluster.Mirror{Generation: 1} })
		s.waitForMap()
		s.waitForMembers(s.machines...)
		steps(s)
	})
}

func (s *mirrorScript) waitForMap() {
	for _, m := range s.machines {
		s.waitUntil(m.name+" has the map", func() bool { return m.getStatus().MapVersion == s.readMap().Version })
	}
	// A new format starts an epoch.
	s.sleep(5 * time.Second)
}

func (s *mirrorScript) newAgentConfig(process *scheduler.Process) agent.Config {
	config := agent.Config{
		Name: cluster.DefaultMirrorAgent, Store: s.store, Keys: s.agentKeys, Authorities: s.authorities, Runtime: process, Network: s.agentHost.Attach(process),
		Logger: slog.New(slog.NewTextHandler(&s.serverLog, nil)).With("machine", "agent"),
	}
	for _, m := range s.machines {
		config.Endpoints = append(config.Endpoints, m.host.Address)
	}
	return config
}

func (s *mirrorScript) startAgent() {
	s.agent = s.scheduler.NewProcess("agent")
	config := s.newAgentConfig(s.agent)
	s.agent.Go(func() { s.scheduler.Stop(agent.Run(context.Background(), config)) })
	s.sleep(3 * time.Second)
}

// stopAgent returns once the servers have noticed its silence.
func (s *mirrorScript) stopAgent() {
	s.agent.Kill()
	s.agentHost.CloseSockets()
	s.sleep(2 * protocol.MirrorPollDuration)
}

func (s *mirrorScript) fetchMirrorPosition(target *protocol.ChainPosition) (position protocol.MirrorPosition) {
	s.requireNoError(json.Unmarshal(s.sendJSON(s.findTail(), protocol.TypeMirrorPosition, protocol.MirrorPositionRequest{Target: target}).expectReply(), &position))
	return position
}

// waitForMirror returns once the mirror has all that is committed, and the packs of the sealed logs.
func (s *mirrorScript) waitForMirror() (omission protocol.MirrorOmission) {
	s.Helper()
	target := s.fetchMirrorPosition(nil).Committed
	s.waitUntil("the position is mirrored", func() bool { return s.fetchMirrorPosition(&target).IsTargetMirrored })
	s.sleep(3 * time.Second)
	return s.fetchMirrorPosition(&target).Omission
}

// mirrorEverything runs the agent until waitForMirror returns.
func (s *mirrorScript) mirrorEverything() {
	s.Helper()
	s.startAgent()
	expectEqual(s.script, "omission", s.waitForMirror(), protocol.MirrorOmission{})
	s.stopAgent()
}

func (s *mirrorScript) newClient() *client.Client {
	store, err := client.New(platform.Inject(client.Config{Endpoints: []string{s.findHead().host.Address}, Timeout: 5 * time.Minute}, s.control, s.sockets))
	s.requireNoError(err)
	return store
}

func (s *mirrorScript) readFromMirror(receipt protocol.Receipt) (string, error) {
	var output bytes.Buffer
	target := repository.FileRange{File: receipt.File, Offset: receipt.Offset, Length: receipt.Length}
	err := repository.ReadFile(context.Background(), s.store, loadEscrowKeys(), target, &output, func(error) {})
	return output.String(), err
}

func (s *mirrorScript) takeSnapshot(m *cluster.Map) admin.Snapshot {
	snapshot := admin.Snapshot{Map: m, Statuses: map[string]*protocol.ServerStatus{}}
	for _, running := range s.machines {
		if running.server != nil {
			snapshot.Statuses[running.name] = new(running.getStatus())
		}
	}
	return snapshot
}

func (s *mirrorScript) newRestore() admin.Restore {
	return admin.Restore{
		Runtime: s.control, Registry: registryClient{&s.registry, &machine{script: s.script}}, Timeout: time.Second, Store: s.store, Keys: loadEscrowKeys(), IsPoweredOff: true,
		ProbeServers: func(_ context.Context, m *cluster.Map, _ []cluster.Server) (admin.Snapshot, error) {
			return s.takeSnapshot(m), nil
		},
		Warn: func(err error) { s.warnings = append(s.warnings, err) },
	}
}

// replaceMachines kills every server. It returns stopped machines with empty disks, which have the same names if reusesNames.
func (s *mirrorScript) replaceMachines(reusesNames bool) []cluster.Server {
	s.killAll()
	old := s.machines
	s.machines = nil
	for _, m := range old {
		if reusesNames {
			m.disks.Delete(dataDirectory)
			s.machines = append(s.machines, m)
			continue
		}
		replacement := s.addMachine(m.name + "2")
		replacement.kill()
		replacement.configureStore = m.configureStore
	}
	servers := describeServers(s.machines...)
	for index := range servers {
		servers[index].State = cluster.ServerActive
	}
	return servers
}

func (s *mirrorScript) startMachines() {
	for _, m := range s.machines {
		m.startWithFormat()
	}
}

// restoreChain destroys the only chain, and restores it onto new servers.
func (s *mirrorScript) restoreChain() {
	s.Helper()
	servers := s.replaceMachines(false)
	s.startMachines()
	s.waitForMap()
	_, err := admin.RestoreChain(context.Background(), s.newRestore(), 0, servers)
	s.requireNoError(err)
	s.waitForMembers(s.machines...)
}

// restoreSite destroys the registry too. It starts no server.
func (s *mirrorScript) restoreSite(reusesNames bool) *admin.Plan {
	s.Helper()
	servers := s.replaceMachines(reusesNames)
	s.registry.streams = map[string][]registry.Entry{}
	plan, err := admin.RestoreSite(context.Background(), s.newRestore(), admin.Site{ClusterID: clusterID, Servers: servers})
	s.requireNoError(err)
	return plan
}

// sendLossRequest sends what precedes each declaration of a loss.
func (s *mirrorScript) sendLossRequest() *call {
	return s.sendJSON(s.findTail(), protocol.TypeLosses, protocol.LossRequest{})
}

// waitForCopies returns once the servers of chain 0 lack only what the mirror lacks too.
func (s *mirrorScript) waitForCopies() {
	s.Helper()
	for _, m := range s.machines[:cluster.ReplicaCount] {
		s.waitUntil(m.name+" has copied the mirror", func() bool {
			_, err := s.sendJSON(m, protocol.TypeLosses, protocol.LossRequest{}).waitForResponse()
			return err == nil
		})
	}
}

// waiveGap does what `declare-lost range 0 --waive-proof` does.
func (s *mirrorScript) waiveGap() {
	s.Helper()
	s.waitForCopies()
	plan, err := admin.PlanDeclareRangesLost(s.takeSnapshot(s.readMap()), 0, true)
	s.requireNoError(err)
	s.changeMap(func(next *cluster.Map) { next.Chains = slices.Clone(plan.Next.Chains) })
	s.waitForFinalSeals()
	s.waiveLosses()
}
