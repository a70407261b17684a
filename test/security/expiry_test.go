//go:build linux && long

package security_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// reissueCertificate replaces the certificate of the server called name with an edited one for the same key.
func reissueCertificate(t *testing.T, c *deploymenttest.Cluster, name string, edit func(*x509.Certificate)) {
	t.Helper()
	authorityDirectory := filepath.Join(string(c.Directory), "authority")
	authority, err := tls.LoadX509KeyPair(filepath.Join(authorityDirectory, security.CAFileName), filepath.Join(authorityDirectory, "ca.key"))
	testutil.RequireNoError(t, err)
	path := filepath.Join(c.Directory.NodeDirectory(c.FindNode(name)), security.NodeFileName)
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	block, key := pem.Decode(content)
	template, err := x509.ParseCertificate(block.Bytes)
	testutil.RequireNoError(t, err)
	template.SerialNumber = nil
	edit(template)
	block.Bytes, err = x509.CreateCertificate(rand.Reader, template, authority.Leaf, template.PublicKey, authority.PrivateKey)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, security.WriteSecretFile(path, append(pem.EncodeToMemory(block), key...)))
}

// installCertificate returns once the server called name presents a certificate that clients refuse.
func installCertificate(t *testing.T, c *deploymenttest.Cluster, name string, edit func(*x509.Certificate)) {
	t.Helper()
	config, err := security.LoadClientTLS(c.CAFile())
	testutil.RequireNoError(t, err)
	var deadline time.Time
	c.WaitUntil(func() error {
		conn, err := tls.Dial("tcp", c.FindNode(name).FormatAddress(), config)
		if err != nil {
			return nil //nolint:nilerr // The refusal is the expected result.
		}
		// A server ignores a certificate that has expired before it is loaded, so a slow machine needs another.
		if time.Now().After(deadline) {
			reissueCertificate(t, c, name, edit)
			deadline = time.Now().Add(2 * shortLifetime)
		}
		_ = conn.Close()
		return fmt.Errorf("the certificate of %s is accepted", name)
	})
}

const shortLifetime = 3 * time.Second

func appendThroughGateway(t *testing.T, c *deploymenttest.Cluster, name string) {
	t.Helper()
	config, err := security.LoadClientTLS(c.CAFile())
	testutil.RequireNoError(t, err)
	token, err := security.ReadTokenFile(c.Directory.AdminTokenFile())
	testutil.RequireNoError(t, err)
	url := fmt.Sprintf("https://127.0.0.1:%d/v1/append/lab1/http", c.FindNode(name).Port+1)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader("data"))
	testutil.RequireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}).Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusCreated {
		t.Errorf("response = %d %s, expected %d", response.StatusCode, body, http.StatusCreated)
	}
}

func TestChainGoesOnWithoutAServerWhoseCertificateIsUnusable(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		memberIndex  int
		edit         func(*x509.Certificate)
		expectedText string
		// removalTimeout is 0 if no append succeeds before the removal, and else the limit of P5.
		removalTimeout time.Duration
	}{
		"expired head":         {0, func(c *x509.Certificate) { c.NotAfter = time.Now().Add(shortLifetime) }, "certificate has expired", 0},
		"tail of another host": {2, func(c *x509.Certificate) { c.IPAddresses, c.DNSNames = nil, []string{"other.invalid"} }, "127.0.0.1", 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := deploymenttest.Start(t, deploymenttest.Config{})
			status, err := c.Client.Status(t.Context())
			testutil.RequireNoError(t, err)
			members := status.Chains[0].Members
			failed := members[testCase.memberIndex].Name
			path := filepath.Join(c.Directory.NodeDirectory(c.FindNode(failed)), security.NodeFileName)
			validPair, err := os.ReadFile(path)
			testutil.RequireNoError(t, err)
			installCertificate(t, c, failed, testCase.edit)
			removalDeadline := time.Now().Add(testCase.removalTimeout)

			// A new client has no connection from before the failure.
			store := c.NewClient(c.Directory.AdminTokenFile())
			receipt, err := store.Append(t.Context(), "lab1/run", []byte("data"))
			testutil.RequireNoError(t, err)
			actual, err := store.Read(t.Context(), receipt.File, receipt.Offset, receipt.Length)
			if err != nil || string(actual) != "data" {
				t.Errorf("Read = %q, %v; expected %q", actual, err, "data")
			}
			appendThroughGateway(t, c, members[1].Name)
			// The requests above can succeed before the tail is removed, because the other members answer them.
			testutil.RequireNoError(t, platform.PollUntil(t.Context(), time.Until(removalDeadline), func() error {
				status, err := store.Status(t.Context())
				testutil.RequireNoError(t, err)
				if slices.ContainsFunc(status.Chains[0].Members, func(member client.MemberStatus) bool { return member.Name == failed }) {
					return fmt.Errorf("status = %+v, expected a chain without %s", status.Chains, failed)
				}
				return nil
			}))
			output, _ := c.TryProgram("chainstore", "status")
			_, problem, _ := strings.Cut(output, "the certificate of "+failed+" is unusable")
			if !strings.Contains(problem, testCase.expectedText) || !strings.Contains(problem, "renew-certificates "+failed) {
				t.Errorf("status = %q, expected %q and the command that renews the certificate", output, testCase.expectedText)
			}

			testutil.RequireNoError(t, security.WriteSecretFile(path, validPair))
			c.WaitUntilHealthy()
		})
	}
}

func TestExpiryOfARegistryCertificateIsReported(t *testing.T) {
	t.Parallel()
	c := deploymenttest.Start(t, deploymenttest.Config{})
	name := c.Inventory.Registry.Nodes[0].Name
	token := createToken(t, c, "monitor.token", "--role=read")
	waitForMetric := func(metric string, expected float64) {
		t.Helper()
		line := fmt.Sprintf("\nchainstore_registry_%s{node=%q} %g\n", metric, name, expected)
		testutil.WaitUntilTrue(t, "the metrics have"+line, func() bool { return strings.Contains(fetchPage(t, c, 0, token, "GET /metrics"), line) })
	}
	expiry := time.Now().Add(time.Hour)
	reissueCertificate(t, c, name, func(certificate *x509.Certificate) { certificate.NotAfter = expiry })
	waitForMetric("certificate_expiry_timestamp_seconds", float64(expiry.Unix()))
	waitForMetric("node_up", 1)

	installCertificate(t, c, name, func(certificate *x509.Certificate) { certificate.NotAfter = time.Now().Add(shortLifetime) })
	waitForMetric("node_up", 0)
	testutil.WaitUntilTrue(t, "the status advises a renewal", func() bool {
		status := c.Run("status")
		return strings.Contains(status, "renew-certificates "+name) && strings.Contains(status, "degraded")
	})
}
