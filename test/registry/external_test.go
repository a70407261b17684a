//go:build long

package registry_test

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

func issueCredentials(t *testing.T, directory, clusterID string) *security.Credentials {
	t.Helper()
	authority, err := security.CreateAuthority(t.TempDir(), clusterID)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, authority.IssueNode(directory, "node", []string{"127.0.0.1"}, security.KindRegistry))
	credentials, err := security.LoadCredentials(directory)
	testutil.RequireNoError(t, err)
	return credentials
}

// startStockEtcd runs etcd with its default settings, and requires client certificates.
func startStockEtcd(t *testing.T, basePort int, credentials *security.Credentials) *clientv3.Client {
	t.Helper()
	config := embed.NewConfig()
	config.Dir = t.TempDir()
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	config.ListenClientUrls = []url.URL{{Scheme: "https", Host: formatAddress(basePort)}}
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: formatAddress(basePort + 1)}}
	config.AdvertiseClientUrls = config.ListenClientUrls
	config.AdvertisePeerUrls = config.ListenPeerUrls
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	config.ClientTLSInfo = transport.TLSInfo{
		CertFile: credentials.CertificateFile(), KeyFile: credentials.KeyFile(), TrustedCAFile: credentials.CAFile(), ClientCertAuth: true,
	}
	etcd, err := embed.StartEtcd(config)
	testutil.RequireNoError(t, err)
	t.Cleanup(etcd.Close)
	<-etcd.Server.ReadyNotify()
	return v3client.New(etcd.Server)
}

func TestServersUseExistingEtcd(t *testing.T) {
	t.Parallel()
	directory := newLoggedDirectory(t)
	basePort := reservePorts(t, 5)
	credentials := issueCredentials(t, filepath.Join(directory, "etcd"), "etcd")
	etcd := startStockEtcd(t, basePort, credentials)
	_, err := etcd.Put(t.Context(), "/other/key", "other value")
	testutil.RequireNoError(t, err)

	// The file has a byte order mark, CRLF line ends and relative paths.
	configPath := filepath.Join(directory, "server.toml")
	testutil.RequireNoError(t, os.WriteFile(configPath, []byte("\ufeff"+strings.ReplaceAll(fmt.Sprintf(`
cluster-id = "external"
name = "overridden"
registry = ["https://%s"]
registry-ca-file = "etcd/ca.crt"
registry-cert-file = "etcd/node.pem"
registry-key-file = "etcd/node.pem"
reserve = "8MiB"
`, formatAddress(basePort)), "\n", "\r\n")), 0o600))
	var servers []cluster.Server
	var processes []*exec.Cmd
	for index := range 3 {
		server := cluster.Server{Name: fmt.Sprint("server-", index), Address: formatAddress(basePort + 2 + index)}
		command := []string{
			clustertest.BuildExecutable(t), "server", "--config", configPath,
			"--name", server.Name, "--listen", server.Address, "--data-dir", filepath.Join(directory, server.Name),
		}
		if output, err := exec.Command(command[0], append(command[1:], "--format-only")...).CombinedOutput(); err != nil {
			t.Fatalf("--format-only: %v: %s", err, output)
		}
		servers = append(servers, server)
		processes = append(processes, startCommand(t, command, filepath.Join(directory, "logs", server.Name+".log")))
	}
	registry := openRegistry(t, etcdregistry.Config{ClusterID: "external", Endpoints: []string{formatAddress(basePort)}, TLS: credentials.ClientTLS()})
	_, err = registry.Initialize(cluster.NewMap("external", [][]cluster.Server{servers}), callTimeout)
	testutil.RequireNoError(t, err)

	store := clustertest.OpenClient(t, client.Config{Endpoints: []string{servers[2].Address}})
	testutil.WaitUntil(t, "an append has 3 copies", func() error {
		receipt, err := store.Append(context.Background(), "probe", []byte("probe"))
		if err == nil && receipt.Copies != 3 {
			return fmt.Errorf("receipt has %d copies", receipt.Copies)
		}
		return err
	})
	receipt := checkAppendAndRead(t, store)
	killCommand(processes[0])
	checkAppendAndRead(t, store)
	checkRead(t, store, receipt)

	response, err := etcd.Get(t.Context(), "/", clientv3.WithPrefix())
	testutil.RequireNoError(t, err)
	for _, pair := range response.Kvs {
		if key := string(pair.Key); !strings.HasPrefix(key, "/chainstore/v1/external/") && (key != "/other/key" || pair.Version != 1) {
			t.Errorf("key %q was written outside the cluster's prefix", key)
		}
	}
}
