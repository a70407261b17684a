package localcluster_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestReservedPortsAreDisjoint(t *testing.T) {
	owners := map[int]int{}
	for index := range 40 {
		ports, err := localcluster.ReservePorts(50)
		testutil.RequireNoError(t, err)
		defer ports.Release()
		for port := ports.Base; port < ports.Base+50; port++ {
			if owner, isReserved := owners[port]; isReserved {
				t.Fatalf("port %d is in reservations %d and %d", port, owner, index)
			}
			owners[port] = index
		}
	}
}

func TestReopenFollowsChangedMap(t *testing.T) {
	t.Parallel()
	local := clustertest.Start(t, localcluster.Config{Chains: 1, Spares: 1, RegistryNodes: 1})
	store, err := client.New(local.ClientConfig())
	testutil.RequireNoError(t, err)
	defer store.Close()
	receipt, err := store.Append(t.Context(), "prefix", []byte("data"))
	testutil.RequireNoError(t, err)

	// The spare replaces a lost server, and a chain is added whose servers never run.
	testutil.RequireNoError(t, local.Kill("server-1"))
	current, err := store.ClusterMap(t.Context())
	testutil.RequireNoError(t, err)
	next := current.Next()
	next.Chains[0].FindServer("server-1").State = cluster.ServerLost
	testutil.RequireNoError(t, next.ReplaceServer("server-1", next.Spares[0]))
	ports, err := localcluster.ReservePorts(3)
	testutil.RequireNoError(t, err)
	defer ports.Release()
	var added []cluster.Server
	for index := range 3 {
		added = append(added, cluster.Server{Name: fmt.Sprint("added-", index), Address: fmt.Sprint("127.0.0.1:", ports.Base+index)})
	}
	next.AddChain(added)
	testutil.RequireNoError(t, store.ChangeClusterMap(t.Context(), next))
	local.Stop()

	reopened := clustertest.Start(t, localcluster.Config{Directory: local.Directory()})
	if reopened.IsRunning("server-1") || !reopened.IsRunning("server-3") {
		t.Errorf("nodes = %+v, expected server-3 to run and server-1 not to", reopened.Nodes())
	}
	if actual, err := store.ReadReceipt(t.Context(), receipt); err != nil || string(actual) != "data" {
		t.Errorf("ReadReceipt = %q, %v; expected \"data\"", actual, err)
	}
}

// cancelWriter cancels a context when it is written to.
type cancelWriter context.CancelFunc

func (w cancelWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

func TestReopenDoesNotInitializeEmptiedRegistry(t *testing.T) {
	t.Parallel()
	local := clustertest.Start(t, localcluster.Config{Chains: 1, RegistryNodes: 1})
	local.Stop()
	testutil.RequireNoError(t, os.RemoveAll(local.Nodes()[3].DataDirectories[0]))

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := localcluster.Start(ctx, localcluster.Config{
		Executable: clustertest.BuildExecutable(t), Directory: local.Directory(), Progress: cancelWriter(cancel),
	})
	if !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "admin rebuild-registry") {
		t.Errorf("Start error = %v, expected it to wait for admin rebuild-registry", err)
	}
}

func TestStartReportsExitedNode(t *testing.T) {
	t.Parallel()
	_, err := localcluster.Start(t.Context(), localcluster.Config{
		Executable: clustertest.BuildExecutable(t), Directory: t.TempDir(), Chains: 1, RegistryNodes: 1, ServerArguments: []string{"--no-such-flag"},
	})
	if err == nil || !strings.Contains(err.Error(), "--no-such-flag") {
		t.Errorf("Start error = %v, expected the server's message", err)
	}
}
