package simulation

// This file has what an operator does to a mirror before a disaster, and read errors (R34 to R36).

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/agent"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/recovery"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

var mirrorEvents = []*fault{
	{name: "key rotation", inject: func(s *simulation, _ *machine) { s.runOperatorStep(s.rotateKey) }},
	{name: "new generation", inject: func(s *simulation, _ *machine) { s.runOperatorStep(func() { s.enableMirror(true) }) }},
	{name: "abandoned restore", inject: func(s *simulation, _ *machine) { s.runOperatorStep(s.abandonRestore) }},
	{name: "read errors of the store", inject: func(s *simulation, _ *machine) {
		s.mirror.store.probabilities[storeFailsRead] = pick(s.Scheduler, 0.02, 0.2, 1)
		s.hold()
		delete(s.mirror.store.probabilities, storeFailsRead)
	}},
}

// addMirrorEvents replaces the damage to an unread pack, which knows only the first generation.
func (p *profile) addMirrorEvents() {
	p.hasMirrorEvents = true
	p.faults = slices.DeleteFunc(slices.Clone(p.faults), func(f *fault) bool { return f.name == "damaged unread pack" })
	p.faults = slices.Concat(p.faults, slices.Repeat(mirrorEvents, 1+len(p.faults)/(4*len(mirrorEvents))))
}

// runOperatorStep skips step while another one runs. The pause after it lets the agents confirm something.
func (s *simulation) runOperatorStep(step func()) {
	if s.mirror.isOperatorBusy {
		return
	}
	s.mirror.isOperatorBusy = true
	step()
	s.holdFor(s.DrawDuration(0, 10*time.Second))
	s.mirror.isOperatorBusy = false
}

// rotateKey puts the other key first, restarts the agents, and repeats `mirror enable`.
func (s *simulation) rotateKey() {
	keys := loadMirrorKeys()
	if s.mirror.agentKeys[0] == keys.agent[0] {
		s.mirror.agentKeys = slices.Concat(keys.rotated, keys.agent)
	} else {
		s.mirror.agentKeys = slices.Concat(keys.agent, keys.rotated)
	}
	for _, a := range s.mirror.agents {
		if a.process != nil {
			s.killAgent(a)
			s.startAgent(a)
		}
	}
	s.enableMirror(false)
}

// initializeGeneration writes the records of `mirror enable`, and returns the map's next Mirror. It starts a
// generation if startsGeneration, or if the store's latest is not the cluster's.
func (s *simulation) initializeGeneration(startsGeneration bool, startPositions ...protocol.ChainPosition) *cluster.Mirror {
	ctx, store, mirror := context.Background(), s.mirror.store.withoutFaults(), *s.registry.clusterMap.Mirror
	latest, err := repository.FindLatestGeneration(ctx, store, clusterID)
	if mirror.EnableID = s.Random.Uint64(); startsGeneration || latest != mirror.Generation {
		mirror.Generation = latest + 1
	}
	if err == nil {
		err = repository.Initialize(ctx, store, s.mirror.agentKeys, loadMirrorKeys().escrow, layout.Root{ClusterID: clusterID, Generation: mirror.Generation}, mirror.EnableID, startPositions...)
	}
	if err != nil {
		s.failf("enable the mirror: %w", err)
	}
	return &mirror
}

func (s *simulation) enableMirror(startsGeneration bool) {
	s.mirror.enableCount++
	config := agent.Config{Runtime: s.control, Network: s.network.AddHost(fmt.Sprint("enable-", s.mirror.enableCount)).Attach(s.control)}
	// If a chain confirms none, the generation starts without positions, as with a command of v0.6.
	startPositions, err := agent.ConfirmStartPositions(context.Background(), config, s.registry.clusterMap)
	if err != nil {
		startPositions = nil
	} else {
		s.counters["mirror: start positions confirmed"]++
	}
	mirror := s.initializeGeneration(startsGeneration, startPositions...)
	s.changeMap(func(next *cluster.Map) { next.Mirror = mirror }, func(current *cluster.Map) bool { return current.Mirror.EnableID == mirror.EnableID })
}

// discardedRegistry is empty, and takes every entry.
type discardedRegistry struct{ registry.Registry }

func (discardedRegistry) LatestNumber(string, time.Duration) (uint64, error) { return 0, nil }

func (discardedRegistry) Read(string, uint64, int, time.Duration) ([]registry.Entry, error) {
	return nil, nil
}

func (discardedRegistry) Append(string, registry.Entry, time.Duration) (bool, error) {
	return true, nil
}

// abandonRestore restores the site, perhaps in part, while that runs on. The agents confirm more until they notice.
func (s *simulation) abandonRestore() {
	var servers []cluster.Server
	for index := range maxMachineCount {
		servers = append(servers, cluster.Server{Name: fmt.Sprint("drill-", index), Address: fmt.Sprint("drill-", index, serverPort), State: cluster.ServerActive})
	}
	err := s.runRestoreCommand(pick(s.Scheduler, 10*time.Second, s.DrawDuration(0, 100*s.mirror.store.maxLatency)), func(restore admin.Restore) (*admin.Plan, error) {
		restore.Registry, restore.Store = discardedRegistry{}, s.mirror.store.withoutFaults()
		restore.ProbeServers = func(context.Context, *cluster.Map, []cluster.Server) (admin.Snapshot, error) {
			return admin.Snapshot{}, nil
		}
		return admin.RestoreSite(context.Background(), restore, admin.Site{ClusterID: clusterID, Servers: servers})
	})
	if err == nil {
		s.counters["restore: abandoned"]++
	}
	if s.holdFor(s.DrawDuration(0, 10*time.Second)) {
		s.enableMirror(false)
	}
}

var lostMapLine = regexp.MustCompile(`^cluster map version (\d+) is damaged or missing`)

// namesOnlyFailedMapUploads reports whether err refuses a restore only for maps of which the store has a damaged copy, and no intact one beside that.
func (s *simulation) namesOnlyFailedMapUploads(err error) bool {
	if !errors.Is(err, recovery.ErrWouldLoseData) {
		return false
	}
	// The first line and the last one name no loss.
	lines := strings.Split(err.Error(), "\n")
	for _, line := range lines[1 : len(lines)-1] {
		match := lostMapLine.FindStringSubmatch(line)
		if match == nil {
			return false
		}
		hasIntactCopy := map[string]bool{}
		for key, object := range s.mirror.store.objects {
			if directory := path.Dir(key); object.isPresent && object.key.Kind == layout.KindMap && fmt.Sprint(object.key.Number) == match[1] {
				hasIntactCopy[directory] = hasIntactCopy[directory] || object.isIntact
			}
		}
		if !slices.Contains(slices.Collect(maps.Values(hasIntactCopy)), false) {
			return false
		}
	}
	s.counters["restore: damaged map given up"]++
	return true
}

var generationAdvice = regexp.MustCompile(`--generation (\d+) restores`)

// followGenerationAdvice selects the generation that the refusal err names, if any.
func (s *simulation) followGenerationAdvice(site *admin.Site, err error) {
	if match := generationAdvice.FindStringSubmatch(fmt.Sprint(err)); match != nil {
		generation, _ := strconv.ParseUint(match[1], 10, 32) // The pattern has only digits.
		site.Generation = uint32(generation)
		s.counters["restore: earlier generation selected"]++
	}
}

// repeatInterruptedEnable follows the restore of a chain. The disaster may have left the cluster's generation superseded.
func (s *simulation) repeatInterruptedEnable() error {
	if !s.profile.hasMirrorEvents {
		return nil
	}
	ctx := context.Background()
	if latest, err := repository.FindLatestGeneration(ctx, s.mirror.store.withoutFaults(), clusterID); err != nil || latest == s.registry.clusterMap.Mirror.Generation {
		return err
	}
	config := newClientConfig(time.Second, s.control, s.network.AddHost(fmt.Sprint("operator-", len(s.machines))))
	config.Endpoints = s.listRemainingEndpoints()
	operator, err := client.New(config)
	if err != nil {
		return err
	}
	mirror := s.initializeGeneration(true)
	return s.waitUntil(restoreTimeout, func() error {
		next := s.registry.clusterMap.Next()
		next.Mirror = mirror
		return operator.ChangeClusterMap(ctx, next)
	})
}
