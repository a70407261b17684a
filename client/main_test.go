package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
)

// sharedCluster serves the examples and the tests that inject no fault.
var sharedCluster *localcluster.Cluster

func TestMain(m *testing.M) {
	m.Run()
	if sharedCluster != nil {
		sharedCluster.Stop()
		_ = os.RemoveAll(sharedCluster.Directory())
	}
}

// exampleReporter stands in for the testing.TB that an example lacks.
type exampleReporter struct{ testing.TB }

func (exampleReporter) Helper()             {}
func (exampleReporter) Fatal(values ...any) { log.Fatal(values...) }

// localEndpoints starts sharedCluster on first use.
var localEndpoints = sync.OnceValue(func() []string {
	executable := clustertest.BuildExecutable(exampleReporter{})
	directory, err := os.MkdirTemp("", "chainstore-client-test-")
	if err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	sharedCluster, err = localcluster.Start(ctx, localcluster.Config{Executable: executable, Directory: directory, Chains: 2, RegistryNodes: 1})
	if err != nil {
		log.Fatalf("start cluster in %s: %v", directory, err)
	}
	return sharedCluster.Endpoints()
})

// connect returns a new client of the shared cluster.
func connect() *client.Client {
	c, err := client.New(client.Config{Endpoints: localEndpoints()})
	if err != nil {
		log.Fatal(err)
	}
	return c
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connectTest returns a client and a prefix that no other test or repetition uses.
func connectTest(t *testing.T) (c *client.Client, prefix string) {
	c = connect()
	t.Cleanup(func() { _ = c.Close() })
	return c, fmt.Sprintf("%s-%d", t.Name(), time.Now().UnixNano())
}
