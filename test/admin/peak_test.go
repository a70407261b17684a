//go:build linux && long

package admin_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/server/stats"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func formatRatesPath(c *deploymenttest.Cluster, name string) string {
	return filepath.Join(c.FindNode(name).ListDataDirectories()[0], "rates")
}

func hasPeak(status protocol.ServerStatus) bool { return len(status.PeakRates) > 0 }

func TestPeakOutlastsARestartOfTheChain(t *testing.T) {
	t.Parallel()
	names := []string{"h0-s0", "h1-s0", "h2-s0"}
	c := deploymenttest.Start(t, deploymenttest.Config{})
	c.WaitUntil(func() error {
		_, err := c.Client.Append(t.Context(), "lab/camera", []byte("frame"))
		if err == nil {
			_, err = os.Stat(formatRatesPath(c, names[0]))
		}
		return err
	})
	c.Kill(names...)
	c.Restart(names[0])
	c.WaitForStatus(names[0], "the earlier peak", hasPeak)
}

func TestCapacityWarningAddsOnlySimultaneousRates(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{HostCount: 6})
	start := time.Now().Add(-48 * time.Hour).Truncate(24 * time.Hour)
	// The highest sum is in a window in which neither chain has its peak.
	for chainID, rates := range [][]uint64{{90e6, 60e6, 0}, {0, 70e6, 80e6}} {
		var meter stats.PeakMeter
		var watermark uint64
		for index, rate := range append([]uint64{0}, rates...) {
			watermark += rate * uint64(protocol.RateWindow/time.Second)
			meter.Observe(start.Add(time.Duration(index)*protocol.RateWindow), 1, watermark)
		}
		name := c.FetchClusterMap().Chains[chainID].Servers[1].Name
		c.Kill(name)
		testutil.RequireNoError(t, os.WriteFile(formatRatesPath(c, name), disk.EncodeMetadata(1, meter.EncodeCheckpoint()), 0o600))
		c.Restart(name)
		c.WaitForStatus(name, "the stored peak", hasPeak)
	}
	c.Run("admin", "set-weight", "1", "0")
	testutil.WaitUntilTrue(t, "status warns of 130 MB/s", func() bool { return strings.Contains(c.Run("status"), "peak of 130 MB/s needs 2 chains") })
}
