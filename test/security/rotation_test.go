//go:build linux && long

package security_test

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/deployment"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// waitUntilLoaded repeats a step of the rotation until every node has loaded its files.
func waitUntilLoaded(c *deploymenttest.Cluster, arguments ...string) {
	c.WaitUntil(func() error {
		if output := c.Run(append([]string{"admin", "rotate-authority"}, arguments...)...); !strings.Contains(output, "every node has loaded") {
			return errors.New(output)
		}
		return nil
	})
}

// expectCertificateAccepted checks both ports of every node with the certificate of config.
func expectCertificateAccepted(t *testing.T, c *deploymenttest.Cluster, config *tls.Config, expected bool) {
	t.Helper()
	roots, err := security.LoadClientTLS(c.CAFile())
	testutil.RequireNoError(t, err)
	config.RootCAs = roots.RootCAs
	for _, node := range append(c.Inventory.Servers, c.Inventory.Registry.Nodes...) {
		for _, listener := range []deployment.Node{node, {Address: node.Address, Port: node.Port + 1}} {
			conn, err := tls.Dial("tcp", listener.FormatAddress(), config)
			testutil.RequireNoError(t, err)
			// In TLS 1.3 a refusal is an alert that follows the handshake.
			_ = conn.SetDeadline(time.Now().Add(testutil.WaitTimeout))
			_ = conn.CloseWrite()
			_, err = io.Copy(io.Discard, conn)
			if actual := err == nil || !strings.Contains(err.Error(), "remote error: tls:"); actual != expected {
				t.Errorf("port %d of %s: accepted = %t with error %v, expected %t", listener.Port, node.Name, actual, err, expected)
			}
			_ = conn.Close()
		}
	}
}

func TestRotationRevokesCertificateUnderLoad(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{RegistryCount: 3})
	c.WaitForVoters()
	testutil.RequireNoError(t, os.CopyFS(c.JoinPath("old"), os.DirFS(c.Directory.NodeDirectory(c.FindNode("h0-s0")))))
	testutil.RequireNoError(t, os.Chmod(c.JoinPath("old", security.NodeFileName), 0o600))
	oldCertificate := loadNodeTLS(t, c.JoinPath("old"))

	c.ExpectFailure(`the next one is "start"`, "admin", "rotate-authority", "switch")
	c.Run("admin", "rotate-authority", "start", "--keep-tokens")
	c.Client = c.NewClient(c.Directory.AdminTokenFile())
	load := c.StartLoad()
	c.ExpectFailure("have not loaded", "admin", "rotate-authority", "switch")
	c.RestartHosts(load)
	waitUntilLoaded(c, "start", "--keep-tokens")
	waitUntilLoaded(c, "switch")
	expectCertificateAccepted(t, c, oldCertificate, true)
	c.Run("admin", "rotate-authority", "finish")
	c.RestartHosts(load)
	waitUntilLoaded(c, "finish")

	expectCertificateAccepted(t, c, oldCertificate, false)
	expectCertificateAccepted(t, c, loadNodeTLS(t, c.Directory.OperatorDirectory()), true)
	deploymenttest.ExpectNoFailedAppend(t, load.Finish())
	expectNoSecretInLogs(t, c)
}

func TestRepeatedRotationEndsOldTokens(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	expectAppend := func(tokenFile string, expected error) {
		t.Helper()
		if _, err := c.NewClient(tokenFile).Append(t.Context(), "run", []byte("data")); !errors.Is(err, expected) {
			t.Errorf("append with %s = %v, expected %v", tokenFile, err, expected)
		}
	}
	restartNodes := func(step string) {
		c.Client = c.NewClient(c.Directory.AdminTokenFile())
		c.RestartHosts(nil)
		waitUntilLoaded(c, step)
	}
	for _, tokenFile := range []string{"first", "second"} {
		createToken(t, c, tokenFile, "--role=append", "--all-names")
		c.Run("admin", "rotate-authority", "start")
		restartNodes("start")
		waitUntilLoaded(c, "switch")
		expectAppend(c.JoinPath(tokenFile), nil)
		expectAppend(c.Directory.AdminTokenFile(), nil)
		c.Run("admin", "rotate-authority", "finish")
		c.ExpectFailure("have not loaded", "admin", "rotate-authority", "start")
		restartNodes("finish")
		expectAppend(c.JoinPath(tokenFile), client.ErrUnauthenticated)
	}
	// Two authority keys, five key pairs and three tokens.
	if actual, expected := len(findSecrets(t, c)), 10; actual != expected {
		t.Errorf("%d files have a secret, expected %d", actual, expected)
	}

	c.Config.HostCount++
	c.Init()
	c.FormatAndRestart("h3-s0")
	waitUntilLoaded(c, "finish")
	c.Run("admin", "add-spare", "h3")
}
