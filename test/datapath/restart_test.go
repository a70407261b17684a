package datapath

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestKillingEveryProcessLosesNoAcknowledgedAppend(t *testing.T) {
	const writerCount, killCount, appendsPerPhase = 16, 3, 500
	cluster := clustertest.Start(t, localcluster.Config{Chains: 2})
	seed := rand.Uint64()
	t.Logf("seed=%d", seed)
	generateBlob := func(writer, index int) []byte {
		random := rand.New(rand.NewPCG(seed, uint64(writer<<32|index)))
		return generateData(random.Uint64(), 1+random.IntN(1<<random.IntN(18)))
	}

	// The writers keep running through the outages, so retries cross each restart.
	ctx, stopWriters := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer stopWriters()
	var appendCount atomic.Int64
	receipts := make([][]client.Receipt, writerCount)
	for writer := range writerCount {
		store := clustertest.OpenClient(t, cluster.ClientConfig())
		group.Go(func() {
			for ctx.Err() == nil {
				if receipt, err := store.Append(ctx, fmt.Sprint("instrument-", writer), generateBlob(writer, len(receipts[writer]))); err == nil {
					receipts[writer] = append(receipts[writer], receipt)
					appendCount.Add(1)
				}
			}
		})
	}
	waitForAppends := func() {
		expected := appendCount.Load() + appendsPerPhase
		testutil.WaitUntilTrue(t, "appends succeed", func() bool { return appendCount.Load() >= expected })
	}
	for range killCount {
		waitForAppends()
		for _, node := range cluster.Nodes() {
			testutil.RequireNoError(t, cluster.Signal(node.Name, syscall.SIGKILL))
		}
		for _, node := range cluster.Nodes() {
			testutil.RequireNoError(t, cluster.Restart(node.Name))
		}
	}
	waitForAppends()
	stopWriters()
	group.Wait()

	reader := clustertest.OpenClient(t, cluster.ClientConfig())
	for writer := range writerCount {
		group.Go(func() {
			for index := 0; index < len(receipts[writer]) && !t.Failed(); index++ {
				checkRead(t, reader, receipts[writer][index].File, receipts[writer][index].Offset, generateBlob(writer, index))
			}
		})
	}
	group.Wait()
	t.Logf("read back %d appends", appendCount.Load())
}
