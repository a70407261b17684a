//go:build long

package s3_test

import (
	"fmt"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestUploadPastItsQuotaIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, false)
	content := []byte("ACGT")
	c.send(t, "PUT", "lab/stored", content).expect(t, "200")
	testutil.WaitUntil(t, "the quota is set", func() error {
		current, err := c.cluster.Client.ClusterMap(t.Context())
		testutil.RequireNoError(t, err)
		next := current.Next()
		testutil.RequireNoError(t, next.SetQuota(cluster.Quota{Name: "lab", Bytes: 1}))
		return c.cluster.Client.ChangeClusterMap(t.Context(), next)
	})
	attemptCount := 0
	testutil.WaitUntilTrue(t, "an upload is refused", func() bool {
		attemptCount++
		return c.send(t, "PUT", fmt.Sprint("lab/new", attemptCount), content).formatOutcome() == "403 QuotaExceeded"
	})
	c.expectContent(t, "lab/stored", content)
	c.send(t, "PUT", "other/new", content).expect(t, "200")
}
