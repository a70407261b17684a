//go:build linux

// Package handoverbench times objects and keyed appends on real processes, by the number of earlier
// owners of their slots:
//
//	go test ./benchmarks/handoverbench -bench . -benchtime 1x
package handoverbench

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

const (
	// namesPerOwner objects and keys are stored before each handover.
	namesPerOwner = 10_000
	roundCount    = 7
	roundDuration = 250 * time.Millisecond
)

var payload = make([]byte, 4<<10)

type operation func(b *testing.B, store *client.Client, number int64) error

func putObject(namePrefix string) operation {
	return func(b *testing.B, store *client.Client, number int64) error {
		_, err := store.PutObject(b.Context(), fmt.Sprint(namePrefix, number), bytes.NewReader(payload))
		return err
	}
}

func getObject(directory string) operation {
	return func(b *testing.B, store *client.Client, number int64) error {
		_, err := store.OpenObject(b.Context(), fmt.Sprint(directory, "/", number%namesPerOwner))
		return err
	}
}

func appendKeyed(prefix string) operation {
	return func(b *testing.B, store *client.Client, number int64) error {
		_, err := store.Append(b.Context(), prefix, payload, client.WithIdempotencyKey(fmt.Sprint(number)))
		return err
	}
}

// runOperations numbers the calls from counter, until isDone.
func runOperations(b *testing.B, store *client.Client, run operation, concurrency int, counter *atomic.Int64, isDone func(number int64) bool) {
	var group errgroup.Group
	for range concurrency {
		group.Go(func() (err error) {
			for number := counter.Add(1) - 1; err == nil && !isDone(number); number = counter.Add(1) - 1 {
				err = run(b, store, number)
			}
			return err
		})
	}
	testutil.RequireNoError(b, group.Wait())
}

// startCluster returns a client of a cluster whose last chain owns every slot. The objects
// "first" are on its first chain, and "last" on its last.
func startCluster(b *testing.B, handoverCount int) *client.Client {
	processes := clustertest.Start(b, localcluster.Config{Chains: 1, Spares: handoverCount * cluster.ReplicaCount, RegistryNodes: 1})
	store, err := client.New(processes.ClientConfig())
	testutil.RequireNoError(b, err)
	b.Cleanup(func() { store.Close() })
	storeNames := func(name string) {
		for _, run := range []operation{putObject(name + "/"), appendKeyed(name)} {
			runOperations(b, store, run, 64, new(atomic.Int64), func(number int64) bool { return number >= namesPerOwner })
		}
	}
	storeNames("first")
	for chain := range handoverCount {
		testutil.WaitUntil(b, "the slots move", func() error {
			m, err := store.ClusterMap(b.Context())
			if err != nil || len(m.Handovers) > chain {
				return err
			}
			if len(m.Chains) == chain+1 {
				next := m.Next()
				next.Chains[chain].Weight = cluster.ZeroWeight
				next.AddChain(slices.Clone(m.Spares[:cluster.ReplicaCount]))
				err = store.ChangeClusterMap(b.Context(), next)
			}
			return fmt.Errorf("chain %d has its slots: %w", chain, err)
		})
		storeNames(fmt.Sprint("owner-", chain+1))
	}
	storeNames("last")
	return store
}

// BenchmarkHandover alternates between the clusters, and prints the median, lowest and highest rate of each.
func BenchmarkHandover(b *testing.B) {
	handoverCounts := []int{0, 1, 4}
	var stores []*client.Client
	for _, count := range handoverCounts {
		stores = append(stores, startCluster(b, count))
	}
	var counter atomic.Int64
	counter.Store(namesPerOwner)
	for _, concurrency := range []int{1, 64} {
		for _, workload := range []struct {
			name string
			run  operation
		}{
			{"put, new directory", putObject("new/")}, {"put, old directory", putObject("first/new-")}, {"keyed append", appendKeyed("first")},
			{"get, last owner", getObject("last")}, {"get, first owner", getObject("first")},
		} {
			rates := make([][]float64, len(stores))
			for range roundCount {
				for index, store := range stores {
					start, firstNumber := time.Now(), counter.Load()
					runOperations(b, store, workload.run, concurrency, &counter, func(int64) bool { return time.Since(start) > roundDuration })
					rates[index] = append(rates[index], float64(counter.Load()-firstNumber-int64(concurrency))/time.Since(start).Seconds())
				}
			}
			fmt.Printf("%-18s concurrency=%-3d", workload.name, concurrency)
			for index, count := range handoverCounts {
				slices.Sort(rates[index])
				fmt.Printf(" | %d handovers: %.0f/s (%.0f to %.0f)", count, rates[index][roundCount/2], rates[index][0], rates[index][roundCount-1])
			}
			fmt.Println()
		}
	}
}
