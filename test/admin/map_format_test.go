//go:build linux && long

package admin_test

import (
	"fmt"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// A server of v0.5 that gets the change ignores the new field, and refuses only that minimum_format.
func TestChangeWithANewFieldStatesItsFormat(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HasUnfinishedUpgrade: true})
	for _, testCase := range []struct {
		mirror   *cluster.Mirror
		expected int
	}{{nil, 0}, {&cluster.Mirror{Generation: 1}, cluster.MirrorFormat}} {
		next := c.FetchClusterMap().Next()
		next.Mirror = testCase.mirror
		testutil.RequireNoError(t, c.Client.ChangeClusterMap(t.Context(), next))
		var committed *cluster.Map
		c.WaitUntil(func() (err error) {
			if committed, err = c.NewClient(c.Directory.AdminTokenFile()).ClusterMap(t.Context()); err == nil && committed.Version < next.Version {
				return fmt.Errorf("map version = %d, expected %d", committed.Version, next.Version)
			}
			return err
		})
		if committed.MinimumFormat != testCase.expected {
			t.Errorf("mirror=%v: minimum_format = %d, expected %d", testCase.mirror, committed.MinimumFormat, testCase.expected)
		}
	}
}

func TestFinishUpgradeNeedsEveryServer(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HasUnfinishedUpgrade: true})
	c.Kill("h2-s0")
	c.ExpectFailure("h2-s0 must show that it reads format", "admin", "finish-upgrade")
	c.Restart("h2-s0")
	c.WaitUntilHealthy()
	for range 2 {
		c.Run("admin", "finish-upgrade")
	}
	actual, err := c.NewClient(c.Directory.AdminTokenFile()).ClusterMap(t.Context())
	testutil.RequireNoError(t, err)
	if actual.MinimumFormat != cluster.LatestFormat || actual.Version != 2 {
		t.Errorf("minimum_format=%d version=%d, expected %d and 2", actual.MinimumFormat, actual.Version, cluster.LatestFormat)
	}
}

func TestNewClusterHasTheLatestFormat(t *testing.T) {
	t.Parallel()
	if actual := deploymenttest.Start(t, deploymenttest.Config{}).FetchClusterMap().MinimumFormat; actual != cluster.LatestFormat {
		t.Errorf("minimum_format = %d, expected %d", actual, cluster.LatestFormat)
	}
}
