package scenario

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/scenario/faultproxy"
)

const maxFaultsPerEpisode = 4

// episode is a set of overlapping faults. Each process is the target of at most one.
type episode struct {
	*soakCluster
	// idleNodes are the processes that no fault targets yet.
	idleNodes []string
	faults    []plannedFault
}

type plannedFault struct {
	delay, duration time.Duration
	inject          injectFunc
}

// faultKind plans one fault on a chain or on the registry. plan returns nil if
// the fault does not fit the episode or could break the assumption that one copy of each record survives.
type faultKind struct {
	name   string
	weight int
	plan   func(e *episode, chain client.ChainStatus) injectFunc
	// isAlone keeps other faults out of the episode.
	isAlone bool
}

var faultKinds = []faultKind{
	{name: "kill", weight: 10, plan: planOnServers(1, (*Testbed).Kill)},
	{name: "kill_two", weight: 3, plan: planOnServers(2, (*Testbed).Kill)},
	{name: "kill_chain", weight: 2, plan: planOnServers(3, (*Testbed).Kill)},
	{name: "pause", weight: 8, plan: planOnServers(1, (*Testbed).Pause)},
	{name: "pause_two", weight: 2, plan: planOnServers(2, (*Testbed).Pause)},
	{name: "isolate", weight: 5, plan: planOnServers(1, func(t *Testbed, names ...string) (undoFunc, error) { return t.Isolate(names[0], IsolatedClients), nil })},
	{name: "link", weight: 10, plan: (*episode).planLinkFault},
	{name: "empty_disk", weight: 4, plan: (*episode).planEmptyDisk},
	{name: "copy_or_roll_back_disk", weight: 8, plan: (*episode).planRollBack},
	{name: "corrupt_disk", weight: 4, plan: (*episode).planCorruption},
	{name: "empty_two_disks", weight: 4, plan: (*episode).planTwoEmptyDisks, isAlone: true},
	{name: "registry_outage", weight: 5, plan: (*episode).planRegistryOutage},
	{name: "registry_loss", weight: 3, plan: (*episode).planRegistryLoss},
	{name: "kill_cluster", weight: 3, plan: (*episode).planClusterKill, isAlone: true},
}

func drawFaultKind(random *rand.Rand) faultKind {
	for {
		// Rejection sampling: no weight exceeds 10.
		if kind := faultKinds[random.IntN(len(faultKinds))]; random.IntN(10) < kind.weight {
			return kind
		}
	}
}

// planEpisode puts most faults on one chain, since combinations are the rare cases.
func (s *soakCluster) planEpisode(chains []client.ChainStatus) *episode {
	e := &episode{soakCluster: s, idleNodes: s.ListAllNodes()}
	focus := s.random.IntN(len(chains))
	for faultCount := 1 + s.random.IntN(maxFaultsPerEpisode); len(e.faults) < faultCount; {
		kind := drawFaultKind(s.random)
		chain := focus
		if s.random.IntN(3) == 0 {
			chain = s.random.IntN(len(chains))
		}
		if kind.isAlone && len(e.faults) > 0 {
			continue
		}
		inject := kind.plan(e, chains[chain])
		if inject == nil {
			continue
		}
		s.counts["faults_"+kind.name]++
		e.faults = append(e.faults, plannedFault{e.drawDelay(), e.drawFaultDuration(), inject})
		if kind.isAlone {
			break
		}
	}
	return e
}

// drawDelay often starts a fault within the epoch change that another one causes.
func (e *episode) drawDelay() time.Duration {
	return drawDuration(e.random, 0, []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 6 * time.Second}[e.random.IntN(3)])
}

// drawFaultDuration returns a time that is short, close to the timeout of silence or of a link, or beyond it.
func (e *episode) drawFaultDuration() time.Duration {
	bounds := [][2]time.Duration{{0, 200}, {200, 3000}, {2500, 4000}, {4500, 6000}, {6000, 10000}}[e.random.IntN(5)]
	return drawDuration(e.random, bounds[0]*time.Millisecond, bounds[1]*time.Millisecond)
}

func (e *episode) run(ctx context.Context) error {
	var group errgroup.Group
	for _, fault := range e.faults {
		group.Go(func() error {
			if err := platform.SleepContext(ctx, fault.delay); err != nil {
				return err
			}
			return holdFault(ctx, fault.duration, fault.inject)
		})
	}
	return group.Wait()
}

func (e *episode) shuffle(names []string) []string {
	e.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// claimNodes takes count random idle nodes out of candidates, or returns nil.
func (e *episode) claimNodes(candidates []string, count int) []string {
	idle := slices.DeleteFunc(candidates, func(name string) bool { return !slices.Contains(e.idleNodes, name) })
	if len(idle) < count {
		return nil
	}
	claimed := e.shuffle(idle)[:count]
	e.idleNodes = exclude(e.idleNodes, claimed...)
	return claimed
}

func planOnServers(count int, inject func(*Testbed, ...string) (undoFunc, error)) func(*episode, client.ChainStatus) injectFunc {
	return func(e *episode, chain client.ChainStatus) injectFunc {
		names := e.claimNodes(e.listServers(chain.ID), count)
		if names == nil {
			return nil
		}
		return func() (undoFunc, error) { return inject(e.Testbed, names...) }
	}
}

func (e *episode) planLinkFault(chain client.ChainStatus) injectFunc {
	servers := e.shuffle(e.listServers(chain.ID))
	from := servers[:1]
	to := [][]string{servers[1:2], servers[1:2], servers[1:], e.listNodes(localcluster.KindRegistry)}[e.random.IntN(4)]
	rules := [][]faultproxy.Rule{
		faultproxy.Partition(from, to),
		{{From: from, To: to}},
		{{From: to, To: from}},
		{{From: from, To: []string{OrdinaryClients, IsolatedClients}, Effect: faultproxy.DropBytes}},
		{{From: from, To: to, Effect: faultproxy.BlockConnections}},
		{{From: from, To: to, Effect: faultproxy.DelayBytes, Delay: drawDuration(e.random, 0, time.Second).Round(time.Millisecond)}},
	}[e.random.IntN(6)]
	return func() (undoFunc, error) { return e.DisturbLinks(rules...), nil }
}

// planDiskFault kills count servers of chain and calls damage on each while it
// is down. Every record has at least 2 copies, so one disk may lose data unless
// the loss of another is still unrepaired.
func (e *episode) planDiskFault(chain, count int, damage func(name string) error) injectFunc {
	if e.atRisk[chain] {
		return nil
	}
	names := e.claimNodes(e.listServers(chain), count)
	if names == nil {
		return nil
	}
	e.addRisk(chain)
	return e.prepareDamage(names, damage)
}

func (e *episode) prepareDamage(names []string, damage func(name string) error) injectFunc {
	return func() (undoFunc, error) {
		restart, err := e.Kill(names...)
		if err != nil {
			return nil, err
		}
		return restart, forEach(names, damage)
	}
}

func (e *episode) planEmptyDisk(chain client.ChainStatus) injectFunc {
	return e.planDiskFault(chain.ID, 1, e.EmptyDisks)
}

// planTwoEmptyDisks needs a chain in which every record has 3 copies.
func (e *episode) planTwoEmptyDisks(chain client.ChainStatus) injectFunc {
	if !isHealthy(chain) {
		return nil
	}
	return e.planDiskFault(chain.ID, 2, e.EmptyDisks)
}

func (e *episode) planRollBack(chain client.ChainStatus) injectFunc {
	return e.planDiskFault(chain.ID, 1, e.copyOrRollBack)
}

// copyOrRollBack restores the old copy of a node's disks, or makes one if there is none.
func (e *episode) copyOrRollBack(name string) error {
	e.mutex.Lock()
	rollBack := e.rollBacks[name]
	delete(e.rollBacks, name)
	e.mutex.Unlock()
	if rollBack != nil {
		return rollBack()
	}
	rollBack, err := e.CopyDisks(name)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.rollBacks[name] = rollBack
	return err
}

func (e *episode) planCorruption(chain client.ChainStatus) injectFunc {
	random := rand.New(rand.NewPCG(e.random.Uint64(), 0))
	inject := e.planDiskFault(chain.ID, 1, func(name string) error { return e.corruptFiles(name, random) })
	e.hasCorruption = e.hasCorruption || inject != nil
	return inject
}

// corruptFiles flips a bit in, truncates or deletes a few files of a server that is down.
func (e *episode) corruptFiles(name string, random *rand.Rand) error {
	for range 1 + random.IntN(3) {
		paths := slices.DeleteFunc(listFiles(e.findNode(name).DataDirectories[0]), isLastIdentity)
		if len(paths) == 0 {
			return nil
		}
		path := paths[random.IntN(len(paths))]
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		if err := errors.Join(e.corruptFile(file, random), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (e *episode) corruptFile(file *os.File, random *rand.Rand) error {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	offset := random.Int64N(info.Size())
	action := []string{"flip", "flip", "truncate", "delete"}[random.IntN(4)]
	e.options.Logger.Info("corrupting a file", "action", action, "path", file.Name(), "offset", offset)
	switch action {
	case "truncate":
		return file.Truncate(offset)
	case "delete":
		return os.Remove(file.Name())
	}
	value := make([]byte, 1)
	if _, err := file.ReadAt(value, offset); err != nil {
		return err
	}
	value[0] ^= 1 << random.IntN(8)
	_, err = file.WriteAt(value, offset)
	return err
}

// planRegistryOutage kills or pauses any number of registry nodes. While one has
// not caught up after a loss, that could leave no quorum without an operator.
func (e *episode) planRegistryOutage(client.ChainStatus) injectFunc {
	if e.isRegistryAtRisk {
		return nil
	}
	registry := e.listNodes(localcluster.KindRegistry)
	names := e.claimNodes(registry, 1+e.random.IntN(len(registry)))
	if names == nil {
		return nil
	}
	stop := []func(...string) (undoFunc, error){e.Kill, e.Pause}[e.random.IntN(2)]
	return func() (undoFunc, error) { return stop(names...) }
}

// planRegistryLoss empties or rolls back one registry node, while the others run.
func (e *episode) planRegistryLoss(client.ChainStatus) injectFunc {
	if e.isRegistryAtRisk {
		return nil
	}
	registry := e.listNodes(localcluster.KindRegistry)
	names := e.claimNodes(registry, len(registry))
	if names == nil {
		return nil
	}
	e.isRegistryAtRisk = true
	return e.prepareDamage(names[:1], []func(string) error{e.EmptyDisks, e.copyOrRollBack}[e.random.IntN(2)])
}

func (e *episode) planClusterKill(client.ChainStatus) injectFunc {
	if e.isRegistryAtRisk {
		return nil
	}
	return func() (undoFunc, error) { return e.Kill(e.ListAllNodes()...) }
}

// isLastIdentity protects one copy of a disk's identity, without which the disk needs an operator.
func isLastIdentity(path string) bool { return filepath.Base(path) == "identity.copy" }
