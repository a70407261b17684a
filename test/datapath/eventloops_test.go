//go:build long

package datapath

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
)

func TestEventLoopsServeAppendsAndReadsAcrossTheLossOfAHead(t *testing.T) {
	t.Parallel()
	const clientCount, tasksPerClient, appendCount = 8, 4, 100
	cluster := clustertest.StartHTTP(t, localcluster.Config{Chains: 1, RegistryNodes: 1, Secure: true, ServerArguments: []string{"--event-loops"}})
	killHead := sync.OnceValue(func() error { return cluster.Kill(cluster.ServerName) })
	appendAndRead := func(store *client.Client, prefix string) error {
		for index := range appendCount {
			if index == appendCount/2 {
				if err := killHead(); err != nil {
					return err
				}
			}
			expected := bytes.Repeat(fmt.Append(nil, prefix, index), 1+index*index/2)
			receipt, err := store.Append(t.Context(), prefix, expected)
			if err != nil {
				return err
			}
			if actual, err := store.ReadReceipt(t.Context(), receipt); err != nil || !bytes.Equal(actual, expected) {
				return fmt.Errorf("read of %+v has %d bytes and the error %w, expected the appended bytes", receipt, len(actual), err)
			}
		}
		return nil
	}
	var group sync.WaitGroup
	for clientIndex := range clientCount {
		store := clustertest.OpenClient(t, cluster.ClientConfig())
		for taskIndex := range tasksPerClient {
			group.Go(func() {
				if err := appendAndRead(store, fmt.Sprintf("lab/%d-%d", clientIndex, taskIndex)); err != nil {
					t.Error(err)
				}
			})
		}
	}
	group.Wait()
}
