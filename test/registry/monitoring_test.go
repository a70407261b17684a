//go:build long

package registry_test

import (
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func scrapeMetrics(address string) ([]byte, error) {
	response, err := http.Get("http://" + address + "/metrics")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func TestStatusAndMetricsShowTheQuotaAndTheQuorum(t *testing.T) {
	t.Parallel()
	local := clustertest.Start(t, localcluster.Config{Chains: 1})
	server := local.Nodes()[0]
	registryNode := local.Nodes()[3]
	waitForReports := func(expectedStatus, expectedMetric string) {
		t.Helper()
		testutil.WaitUntil(t, "status and metrics show the registry's state", func() error {
			actual, err := exec.Command(clustertest.BuildExecutable(t), "status", "--endpoints", server.Address).CombinedOutput()
			if !strings.Contains(string(actual), expectedStatus) {
				return fmt.Errorf("status = %q, error %w; expected %q", actual, err, expectedStatus)
			}
			actual, err = scrapeMetrics(server.HTTPAddress)
			if !strings.Contains(string(actual), "\n"+expectedMetric+"\n") {
				return fmt.Errorf("the scrape lacks %q, error %w", expectedMetric, err)
			}
			return nil
		})
	}
	waitForReports("1 healthy", "chainstore_registry_quorum 1")
	waitForReports("1 healthy", "chainstore_registry_full 0")

	conn, err := etcdregistry.Dial(registryNode.Address, nil)
	testutil.RequireNoError(t, err)
	defer conn.Close()
	alarm := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: etcdserverpb.AlarmType_NOSPACE}
	_, err = etcdserverpb.NewMaintenanceClient(conn).Alarm(t.Context(), alarm)
	testutil.RequireNoError(t, err)
	waitForReports("the registry has reached its quota", "chainstore_registry_full 1")

	for _, name := range registryNames[1:] {
		testutil.RequireNoError(t, local.Kill(name))
	}
	waitForReports("no registry quorum", "chainstore_registry_quorum 0")

	// The survivor cannot seal itself without the registry.
	for _, peer := range local.Nodes()[1:3] {
		testutil.RequireNoError(t, local.Kill(peer.Name))
	}
	waitForReports("1 unavailable", fmt.Sprintf(`chainstore_serving{chain="0",server=%q} 0`, server.Name))
}
