//go:build linux && long

package admin_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestCopiesIncludeTheEarlierOwnerOfAName(t *testing.T) {
	t.Parallel()
	const name = "run/object"
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 6})
	_, err := c.Client.PutObject(t.Context(), name, strings.NewReader("content"))
	testutil.RequireNoError(t, err)
	slot := cluster.ComputeSlot([]byte(name))
	holder := c.FetchClusterMap().SlotOwner(slot)
	c.Run("admin", "set-weight", fmt.Sprint(holder), "0")
	c.WaitUntil(func() error {
		if c.FetchClusterMap().SlotOwner(slot) == holder {
			return fmt.Errorf("chain %d still owns slot %d", holder, slot)
		}
		return nil
	})
	c.Run("admin", "drain", c.FetchClusterMap().Chains[holder].Servers[0].Name)

	// A new client learns the projection of a random chain, so the comparison is repeated.
	for range 10 {
		store := c.NewClient(c.Directory.AdminTokenFile())
		var actual int
		_, err = store.CompareObject(t.Context(), name, strings.NewReader("content"), client.ReportCopies(&actual))
		if err != nil || actual != 2 {
			t.Fatalf("copies = %d, %v; expected 2", actual, err)
		}
	}
}
