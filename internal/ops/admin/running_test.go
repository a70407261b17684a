package admin

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"log"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestServerWithAnExpiredCertificateIsNotDeclaredLost(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	testutil.RequireNoError(t, err)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "a", Organization: []string{"test"}}}
	expired, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	testutil.RequireNoError(t, err)
	server := httptest.NewUnstartedServer(nil)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{expired}, PrivateKey: privateKey}}}
	server.StartTLS()
	defer server.Close()

	m := buildSnapshot().Map
	address := server.Listener.Addr().String()
	m.Chains[0].Servers[0].Address = address
	session, err := NewSession(client.Config{Endpoints: []string{address}, TLS: &tls.Config{RootCAs: x509.NewCertPool()}})
	testutil.RequireNoError(t, err)
	defer session.Close()
	// On a saturated machine a handshake can exceed callTimeout.
	testutil.WaitUntil(t, "the plan is refused", func() error {
		snapshot, err := session.takeSnapshot(t.Context(), m, func(m *cluster.Map) []cluster.Server { return m.Chains[0].Servers[:1] })
		testutil.RequireNoError(t, err)
		if _, err := PlanDeclareServersLost(snapshot, []string{"a"}, true); !strings.Contains(fmt.Sprint(err), "still answers") {
			return fmt.Errorf("error = %q, expected a refusal", fmt.Sprint(err))
		}
		return nil
	})
}
