//go:build long

package rules

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/mirror/agent"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var (
	firstRollbackSeed = flag.Uint64("rollback-seed", 0, "first seed of TestR34HoldsThroughRollbacks")
	rollbackSeedCount = flag.Uint64("rollback-seeds", 20, "number of seeds of TestR34HoldsThroughRollbacks")
)

// rollbackModel knows what the mirror has confirmed, and no operator has given up.
type rollbackModel struct {
	*mirrorScript
	agents    []*scheduler.Process
	confirmed map[protocol.Receipt]string
	blobCount int
}

func (m *rollbackModel) addAgent() {
	process := m.scheduler.NewProcess("agent")
	config := m.newAgentConfig(process)
	config.Network = m.network.AddHost(fmt.Sprint("agent-", len(m.agents))).Attach(process)
	config.Logger = slog.New(slog.NewTextHandler(&m.serverLog, nil)).With("machine", fmt.Sprint("agent-", len(m.agents)))
	// Like a service manager, it repeats a run that fails.
	process.Go(func() {
		for ; ; m.sleep(time.Second) {
			_ = agent.Run(context.Background(), config) // The agent logs it.
		}
	})
	m.agents = append(m.agents, process)
}

// appendAndWait reports whether the mirror confirms a new blob within timeout. That must then be readable from it.
func (m *rollbackModel) appendAndWait(timeout time.Duration) bool {
	m.blobCount++
	content := fmt.Sprint("blob ", m.blobCount)
	receipt := m.appendBlob(content)
	target := m.fetchMirrorPosition(nil).Committed
	for deadline := m.scheduler.Now() + timeout; m.scheduler.Now() < deadline; m.sleep(200 * time.Millisecond) {
		if !m.fetchMirrorPosition(&target).IsTargetMirrored {
			continue
		}
		if actual, err := m.readFromMirror(receipt); err != nil || actual != content {
			m.Fatalf("the mirror has confirmed %q, but returns %q, %v", content, actual, err)
		}
		m.confirmed[receipt] = content
		return true
	}
	return false
}

func (m *rollbackModel) enableNextGeneration() {
	latest, err := repository.FindLatestGeneration(context.Background(), m.store, clusterID)
	m.requireNoError(err)
	m.enableGeneration(latest+1, m.agentKeys)
}

// advance changes epochs, the map and the generation at random, and ends with a confirmed blob.
func (m *rollbackModel) advance() {
	for range m.scheduler.Random.IntN(4) {
		switch m.scheduler.Random.IntN(4) {
		case 0:
			m.enableNextGeneration()
		case 1:
			m.enableGeneration(m.readMap().Mirror.Generation, m.agentKeys)
		default:
			m.restartAll()
			m.waitForFinalSeals()
		}
	}
	if !m.appendAndWait(time.Minute) {
		m.Fatalf("the mirror confirms nothing: %+v", m.fetchMirrorPosition(nil).Mirror)
	}
}

// copyCluster returns a function that starts the cluster from copies of its present disks and registry.
func (m *rollbackModel) copyCluster() (rollBack func()) {
	m.sleep(settleDuration)
	streams := map[string][]registry.Entry{}
	for name, entries := range m.registry.streams {
		streams[name] = slices.Clone(entries)
	}
	var restorations []func()
	for _, server := range m.machines {
		snapshot := server.disks.Snapshot(dataDirectory)
		restorations = append(restorations, func() { server.disks.RestoreDevice(dataDirectory, snapshot) })
	}
	return func() {
		m.killAll()
		m.registry.streams = streams
		for index, server := range m.machines {
			restorations[index]()
			server.start()
		}
		m.waitForMembers(m.machines...)
		m.waitForFinalSeals()
	}
}

// TestR34HoldsThroughRollbacks rolls a cluster back under its running agents. No wait may then succeed until a new generation
// accepts the loss, and a restore of the site must return all that was confirmed and not given up.
func TestR34HoldsThroughRollbacks(t *testing.T) {
	t.Parallel()
	runMirrorScriptWithSeeds(t, *firstRollbackSeed, *rollbackSeedCount, func(s *mirrorScript) {
		m, random := &rollbackModel{mirrorScript: s, confirmed: map[protocol.Receipt]string{}}, s.scheduler.Random
		for range 1 + random.IntN(2) {
			m.addAgent()
		}
		for isLast := false; !isLast; {
			m.advance()
			kept, rollBack := maps.Clone(m.confirmed), m.copyCluster()
			// A paused duplicate misses what the other agent mirrors next.
			if len(m.agents) > 1 {
				m.agents[1].SetPaused(random.IntN(2) == 0)
			}
			m.advance()
			m.agents[0].SetPaused(random.IntN(2) == 0)
			rollBack()
			for index := range len(m.agents) + 1 {
				if m.appendAndWait(10 * time.Second) {
					m.Fatalf("the mirror has confirmed a blob of the rolled-back cluster")
				}
				if index < len(m.agents) {
					m.agents[len(m.agents)-1-index].SetPaused(false)
				}
			}
			if isLast = random.IntN(2) == 0; !isLast {
				m.confirmed = kept
				m.enableNextGeneration()
			}
		}
		for _, process := range m.agents {
			process.Kill()
		}
		m.restoreAndStartSite(true)
		m.startAgent()
		m.waiveGap()
		for _, receipt := range slices.SortedFunc(maps.Keys(m.confirmed), func(a, b protocol.Receipt) int { return strings.Compare(m.confirmed[a], m.confirmed[b]) }) {
			m.sendRead(receipt).expectData(m.confirmed[receipt])
		}
	})
}
