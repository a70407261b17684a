//go:build long

package simulation

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/internal/testing/simulation/scheduler"
)

const defaultSeedCount = 400

var (
	firstSeed = flag.Uint64("seed", 0, "first seed")
	seedCount = flag.Uint64("seeds", defaultSeedCount, "number of seeds")
	isTraced  = flag.Bool("trace-seed", false, "run only -seed and print its trace")
)

// rarePaths are counters that the default seeds must all reach.
var rarePaths = []string{
	"archive: data directories reclassified",
	"archive: new pack checked",
	"disk error: pack corrupted before its verification",
	"duplicate: first record hidden by a provisional seal",
	"handover: number 3 of a slot",
	"handover: record on a later owner",
	"handover: to an earlier owner",
	"history: periods checked for P5",
	"log: batches merged from damaged copies",
	"log: block read from a peer",
	"log: damaged segment restored",
	"log: epoch confirmed through the registry",
	"log: log repaired from several sources",
	"log: lookup answered by a peer",
	"log: rebuilding a damaged index",
	"log: rebuilding the catalog",
	"log: retry deduplicated across epochs",
	"log: seal extension copied",
	"log: server omitted from the proposal",
	"log: server wedged",
	"loss: bit flip in every copy",
	"loss: bit flip in pack",
	"loss: empty disk",
	"loss: lost disk",
	"loss: missing directory",
	"loss: old disk",
	"mark: checked on every member",
	"mark: removal checked",
	"mark: upgrade finished",
	"operation: append no_space",
	"operation: put_object written",
	"operation: read unwritten",
	"operation: write written",
	"projection: 1 members",
	"projection: log format 2",
	"projection: log format 3",
	"projection: repairing member",
	"protocol: key forwarded at hop 0",
	"protocol: request in an old epoch",
	"recovery: key repeated with a colliding payload",
	"registry: compare-and-swap lost",
	"registry: projection restored",
	"seal: includes uncommitted batches",
	"seal: provisional became final",
	"seal: provisional was extended",
	"seal: report checked against the disks",
	"storage: index coverage checked",
	"storage: mark write or sync failed",
	"storage: segment removal checked",
	"storage: segment write or sync failed",
}

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // The live heap is small, and most of a seed's time would go to collection.
	os.Exit(m.Run())
}

func TestSeeds(t *testing.T) { runSeeds(t, drawProfile, *seedCount, rarePaths) }

// runSeeds runs count seeds, which must reach expectedPaths unless -seeds is below its default.
func runSeeds(t *testing.T, createProfile func(*scheduler.Scheduler) profile, count uint64, expectedPaths []string) {
	if *isTraced {
		if err := runWithProfile(*firstSeed, os.Stdout, createProfile).Err; err != nil {
			t.Fatal(err)
		}
		return
	}
	var mutex sync.Mutex
	var virtualTime time.Duration
	totals := map[string]int{}
	seedCounts := map[string]int{}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		group.Go(func() error {
			result := runWithProfile(seed, nil, createProfile)
			mutex.Lock()
			defer mutex.Unlock()
			if result.Err != nil {
				t.Errorf("seed=%d: %v", seed, result.Err)
			}
			virtualTime += result.Duration
			for name, count := range result.Counters {
				totals[name] += count
				seedCounts[name] += min(count, 1)
			}
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.

	var table strings.Builder
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		fmt.Fprintf(&table, "\n%10d %7d  %s", totals[name], seedCounts[name], name)
	}
	t.Logf("%d seeds simulated %v; counters by total and by seeds:%s", count, virtualTime.Round(time.Second), table.String())
	for _, name := range expectedPaths {
		if totals[name] == 0 && *seedCount >= defaultSeedCount {
			t.Errorf("no seed reached %q", name)
		}
	}
}

// TestSeedsUntilAViolation is a short run for the mutants of the simulation's invariants.
func TestSeedsUntilAViolation(t *testing.T) {
	for seed := range uint64(defaultSeedCount / 5) {
		if err := Run(seed, nil).Err; err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
	}
}

// TestSeedsWithReplacedDisks checks the receipts of servers that have lost data, which few other seeds have for long.
func TestSeedsWithReplacedDisks(t *testing.T) {
	createProfile := func(s *scheduler.Scheduler) profile {
		p := drawProfile(s)
		p.diskCount = 2
		p.isLossy = true
		p.isBenign = false
		p.hasOnlyBackgroundFaults = false
		p.hasSpare = false
		p.hasRollback = false
		p.faults = []*fault{{name: "restart with an empty disk", inject: newOutage(1, (*simulation).emptyDisks)}}
		return p
	}
	for seed := range uint64(defaultSeedCount / 10) {
		if err := runWithProfile(seed, nil, createProfile).Err; err != nil {
			t.Fatalf("seed=%d: %v", seed, err)
		}
	}
}

func TestSeedDeterminesTheRun(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/20; seed++ {
		expected := Run(seed, nil)
		actual := Run(seed, io.Discard)
		if actual.TraceHash != expected.TraceHash || !maps.Equal(actual.Counters, expected.Counters) {
			t.Errorf("seed=%d: trace hash = %x, expected %x", seed, actual.TraceHash, expected.TraceHash)
		}
	}
}

func TestRunLeaksNoGoroutine(t *testing.T) {
	expected := runtime.NumGoroutine()
	Run(*firstSeed, nil)
	if actual := runtime.NumGoroutine(); actual > expected {
		t.Errorf("goroutine count = %d, expected at most %d", actual, expected)
	}
}
