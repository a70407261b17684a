//go:build linux && long

package security_test

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// findSecrets returns a distinctive part of each token and private key, by path.
func findSecrets(t *testing.T, c *deploymenttest.Cluster) map[string]string {
	t.Helper()
	secrets := map[string]string{}
	testutil.RequireNoError(t, filepath.WalkDir(c.JoinPath(), func(path string, entry fs.DirEntry, err error) error {
		if name := filepath.Base(path); entry.IsDir() && slices.Contains([]string{"disk1", "registry", "logs"}, name) {
			return filepath.SkipDir
		}
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		if token := strings.TrimSpace(string(content)); strings.HasPrefix(token, "cst1.") {
			secrets[path] = token[strings.LastIndexByte(token, '.'):]
		} else if _, key, hasKey := strings.Cut(token, "BEGIN PRIVATE KEY-----\n"); hasKey {
			secrets[path] = key[48:64] // The first 48 characters are mostly the header.
		}
		return err
	}))
	return secrets
}

func expectNoSecretInLogs(t *testing.T, c *deploymenttest.Cluster) {
	t.Helper()
	logs, err := filepath.Glob(c.JoinPath("logs", "*.log"))
	testutil.RequireNoError(t, err)
	secrets := findSecrets(t, c)
	for _, path := range logs {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		for secretPath, secret := range secrets {
			if strings.Contains(string(content), secret) {
				t.Errorf("%s contains the secret of %s", path, secretPath)
			}
		}
	}
}

func TestSecretsArePrivateAndTokensEnd(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	for _, server := range c.Inventory.Servers {
		c.Restart(server.Name, "--log-level", "debug")
	}
	c.WaitUntilHealthy()
	createToken(t, c, "revoked", "--role=append", "--scope=lab1")

	// Both tokens end while their connections are open.
	revoked := c.NewClient(c.JoinPath("revoked"))
	_, err := revoked.Append(t.Context(), "lab1/run", []byte("data"))
	testutil.RequireNoError(t, err)
	var expiring *client.Client
	for lifetime := time.Second; expiring == nil || errors.Is(err, client.ErrUnauthenticated); lifetime *= 2 {
		// A slow machine may need a longer lifetime for the first append.
		testutil.RequireNoError(t, os.RemoveAll(c.JoinPath("expiring")))
		createToken(t, c, "expiring", "--role=append", "--all-names", "--lifetime", lifetime.String())
		expiring = c.NewClient(c.JoinPath("expiring"))
		_, err = expiring.Append(t.Context(), "lab1/run", []byte("data"))
	}
	testutil.RequireNoError(t, err)
	tokens := strings.Split(c.Run("admin", "token", "list"), "\n")
	c.ExpectFailure("permission denied", "admin", "token", "revoke", strings.Fields(tokens[0])[0], "--token-file", "revoked")
	if actual := c.Run("admin", "token", "revoke", "0123456789abcdef", "--dry-run"); !strings.Contains(actual, "no record of token") {
		t.Errorf("output = %q, expected a warning about the unknown ID", actual)
	}
	c.Run("admin", "token", "revoke", strings.Fields(tokens[1])[0])
	if _, err := revoked.Append(t.Context(), "lab1/run", []byte("data")); !errors.Is(err, client.ErrUnauthenticated) {
		t.Errorf("error after revocation = %v, expected %v", err, client.ErrUnauthenticated)
	}
	c.WaitUntil(func() error {
		if _, err := expiring.Append(t.Context(), "lab1/run", []byte("data")); !errors.Is(err, client.ErrUnauthenticated) {
			return fmt.Errorf("error after expiry = %w, expected %w", err, client.ErrUnauthenticated)
		}
		return nil
	})

	secrets := findSecrets(t, c)
	// Two authority keys, five key pairs and three tokens.
	if expected := 10; len(secrets) != expected {
		t.Errorf("%d files have a secret, expected %d", len(secrets), expected)
	}
	for path := range secrets {
		expectedModes := map[string]fs.FileMode{path: 0o600}
		if strings.HasPrefix(path, string(c.Directory)) {
			expectedModes[filepath.Dir(path)] = 0o700
		}
		for path, expected := range expectedModes {
			info, err := os.Stat(path)
			testutil.RequireNoError(t, err)
			if info.Mode().Perm() != expected {
				t.Errorf("mode of %s = %04o, expected %04o", path, info.Mode().Perm(), expected)
			}
		}
	}
	expectNoSecretInLogs(t, c)
}

// fetchExpiry returns the end of the certificate that the listener on port presents.
func fetchExpiry(t *testing.T, config *tls.Config, port int) time.Time {
	t.Helper()
	conn, err := tls.Dial("tcp", fmt.Sprint("127.0.0.1:", port), config)
	testutil.RequireNoError(t, err)
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0].NotAfter
}

func TestCertificatesAreRenewedUnderLoad(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{RegistryCount: 3})
	c.WaitForVoters()
	load := c.StartLoad()
	startTime := time.Now()
	config := loadNodeTLS(t, c.Directory.OperatorDirectory())
	server := c.FindNode("h0-s0")
	path := filepath.Join(c.Directory.NodeDirectory(server), security.NodeFileName)
	oldPair, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	renewAndWait := func(lifetime time.Duration) {
		start := time.Now()
		c.Run("admin", "renew-certificates", "--lifetime", lifetime.String())
		for _, node := range slices.Concat(c.Inventory.Servers, c.Inventory.Registry.Nodes) {
			for _, port := range []int{node.Port, node.Port + 1} {
				c.WaitUntil(func() error {
					if actual := fetchExpiry(t, config, port); actual.Sub(start.Add(lifetime)).Abs() > time.Hour {
						return fmt.Errorf("certificate on port %d of %s ends at %s, expected a lifetime of %s", port, node.Name, actual, lifetime)
					}
					return nil
				})
			}
		}
	}
	renewAndWait(100 * time.Hour)

	// A server keeps its key pair while the file has a certificate without its key.
	expected := fetchExpiry(t, config, server.Port)
	newPair, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	oldCertificate, _ := pem.Decode(oldPair)
	_, newKey := pem.Decode(newPair)
	testutil.RequireNoError(t, os.WriteFile(path, append(pem.EncodeToMemory(oldCertificate), newKey...), 0o600))
	c.WaitUntil(func() error {
		if actual := fetchExpiry(t, config, server.Port); !actual.Equal(expected) {
			t.Fatalf("expiry = %s, expected %s", actual, expected)
		}
		if log, err := os.ReadFile(c.JoinPath("logs", server.Name+".log")); err != nil || !strings.Contains(string(log), "keeping the previous one") {
			return errors.Join(errors.New("the log has no warning"), err)
		}
		return nil
	})
	renewAndWait(200 * time.Hour)
	if epochs, err := c.Client.Epochs(t.Context(), 0); err != nil || epochs[len(epochs)-1].Time.After(startTime) {
		t.Errorf("epochs = %v, %v; expected none since the load started", epochs, err)
	}

	// An epoch change opens new connections between all nodes.
	c.Run("admin", "drain", "h1")
	c.Restart("h1-s0")
	c.Run("admin", "undrain", "h1")
	deploymenttest.ExpectNoFailedAppend(t, load.Finish())
	expectNoSecretInLogs(t, c)
}

func TestNothingListensBeyondLoopbackWithoutCredentials(t *testing.T) {
	t.Parallel()
	// This test holds the port, so a process that tried to bind it would report
	// that instead, and none can ever listen on the wildcard address.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	loopback := listener.Addr().String()
	_, port, _ := net.SplitHostPort(loopback)
	directory := filepath.Join(t.TempDir(), "data")
	server := []string{"server", "--cluster-id=test", "--name=s", "--format-empty", "--data-dir=" + directory, "--registry=" + loopback}
	registry := []string{"registry", "--name=r", "--bootstrap", "--data-dir=" + directory}
	for _, host := range []string{"", "0.0.0.0", "::"} {
		wildcard := net.JoinHostPort(host, port)
		for _, arguments := range [][]string{
			slices.Concat(server, []string{"--listen=" + wildcard}),
			slices.Concat(server, []string{"--listen=" + loopback, "--http=" + wildcard}),
			slices.Concat(server, []string{"--listen=" + loopback, "--pprof=" + wildcard, "--insecure"}),
			slices.Concat(registry, []string{"--listen=" + wildcard, "--peers=r=" + loopback}),
			slices.Concat(registry, []string{"--listen=" + loopback, "--peers=r=" + loopback, "--peer-listen=" + wildcard}),
		} {
			output, err := exec.CommandContext(t.Context(), clustertest.BuildExecutable(t), arguments...).CombinedOutput()
			if err == nil || !strings.Contains(string(output), "loopback") || !strings.Contains(string(output), wildcard) {
				t.Errorf("%q = %q, %v; expected a refusal of %s", arguments, output, err, wildcard)
			}
			if _, err := os.Stat(directory); err == nil {
				t.Fatalf("%q created its data directory", arguments)
			}
		}
	}
}
