//go:build linux && long

package admin_test

import (
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestRebuildSealsEveryServerBeforeItStoresAnEpoch(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	replaceRegistry(t, c)

	// A foreign entry stops the rebuild at its first projection.
	config, err := c.Directory.LoadRegistryConfig()
	testutil.RequireNoError(t, err)
	store, err := etcdregistry.New(config)
	testutil.RequireNoError(t, err)
	defer store.Close()
	_, err = store.Append(registry.ChainStream(0), registry.Entry{Number: 1, Value: []byte("foreign")}, time.Minute)
	testutil.RequireNoError(t, err)

	c.ExpectFailure("frozen servers refuse requests", "admin", "rebuild-registry")
	for _, name := range firstServers {
		if c.WaitForStatus(name, "an answer", func(protocol.ServerStatus) bool { return true }).IsServing {
			t.Errorf("%s is serving, expected it to be sealed", name)
		}
	}
}
