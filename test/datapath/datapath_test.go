// Package datapath tests appends, writes and reads through the Go client against
// clusters of real processes.
package datapath

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func startCluster(t *testing.T, chainCount int) *localcluster.Cluster {
	t.Helper()
	return clustertest.Start(t, localcluster.Config{Chains: chainCount, RegistryNodes: 1})
}

func generateData(seed uint64, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte(codec.AppendUint64(make([]byte, 24), seed))).Read(data)
	return data
}

func checkError(t *testing.T, operation string, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Errorf("%s: error = %v, expected %v", operation, actual, expected)
	}
}

func appendBlob(t *testing.T, store *client.Client, prefix string, data []byte) client.Receipt {
	t.Helper()
	receipt, err := store.Append(t.Context(), prefix, data, client.Pinned())
	testutil.RequireNoError(t, err)
	return receipt
}

func checkRead(t *testing.T, store *client.Client, file string, offset int64, expected []byte) {
	t.Helper()
	actual, err := store.Read(t.Context(), file, offset, int64(len(expected)))
	if err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("Read(%q, %d, %d) = %d bytes with %v, %v; expected %v",
			file, offset, len(expected), len(actual), client.ComputeChecksum(actual), err, client.ComputeChecksum(expected))
	}
}

// getProjection returns the latest epoch of chain 0.
func getProjection(t *testing.T, store *client.Client) *client.Projection {
	t.Helper()
	projections, err := store.Epochs(t.Context(), 0)
	testutil.RequireNoError(t, err)
	return projections[len(projections)-1]
}
