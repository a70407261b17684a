//go:build long

package registry_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func requestVersion(address string, tlsConfig *tls.Config) (statusCode int, err error) {
	client := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	response, err := client.Get("https://" + address + "/version")
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

func TestEveryRegistryListenerRequiresMemberCertificate(t *testing.T) {
	t.Parallel()
	local := clustertest.Start(t, localcluster.Config{Chains: 1, Secure: true})
	foreign := issueCredentials(t, t.TempDir(), "foreign").ClientTLS()
	foreign.RootCAs = local.ClientConfig().TLS.RootCAs
	refusedConfigs := map[string]*tls.Config{"no": local.ClientConfig().TLS, "a foreign": foreign}
	checkListener := func(address string, expectedStatus int) {
		t.Helper()
		testutil.WaitUntil(t, "the listener answers a member", func() error {
			if actual, err := requestVersion(address, local.RegistryConfig().TLS); actual != expectedStatus {
				return fmt.Errorf("%s answered a member with status %d, error %w; expected %d", address, actual, err, expectedStatus)
			}
			return nil
		})
		for name, tlsConfig := range refusedConfigs {
			if actual, err := requestVersion(address, tlsConfig); err == nil {
				t.Errorf("%s answered %s certificate with status %d, expected a failed handshake", address, name, actual)
			}
		}
	}
	node := local.Nodes()[3]
	checkListener(node.PeerAddress, http.StatusOK)
	readMapVersion := func(tlsConfig *tls.Config, timeout time.Duration) error {
		config := etcdregistry.Config{Endpoints: []string{node.Address}, ClusterID: local.RegistryConfig().ClusterID, TLS: tlsConfig}
		_, err := openRegistry(t, config).LatestNumber(registry.MapStream, timeout)
		return err
	}
	testutil.RequireNoError(t, readMapVersion(local.RegistryConfig().TLS, callTimeout))
	for name, tlsConfig := range refusedConfigs {
		if err := readMapVersion(tlsConfig, time.Second); status.Code(err) != codes.Unavailable {
			t.Errorf("%s answered %s certificate with error %v, expected a failed handshake", node.Address, name, err)
		}
	}

	// Without the others, the node answers probes and does not start etcd.
	for _, name := range registryNames {
		testutil.RequireNoError(t, local.Kill(name))
	}
	testutil.RequireNoError(t, local.Restart(node.Name))
	checkListener(node.PeerAddress, http.StatusServiceUnavailable)
}
