package security

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func createTestAuthority(t testing.TB) *Authority {
	t.Helper()
	authority, err := CreateAuthority(filepath.Join(t.TempDir(), "authority"), "test")
	testutil.RequireNoError(t, err)
	return authority
}

func issueTestNode(t testing.TB, authority *Authority, kind NodeKind) *Credentials {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "node")
	testutil.RequireNoError(t, authority.IssueNode(directory, "node", []string{"127.0.0.1"}, kind))
	credentials, err := LoadCredentials(directory)
	testutil.RequireNoError(t, err)
	return credentials
}

func readTestFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return content
}

func TestCreateAuthorityNeverOverwrites(t *testing.T) {
	authority := createTestAuthority(t)
	if _, err := CreateAuthority(authority.directory, "other"); !errors.Is(err, fs.ErrExist) {
		t.Errorf("error = %v, expected %v", err, fs.ErrExist)
	}
	reopened, err := OpenAuthority(authority.directory)
	if err != nil || !reopened.certificate.Equal(authority.certificate) {
		t.Errorf("OpenAuthority returned another certificate or error %v", err)
	}
}

func TestLoadCredentialsRefusesPublicKeyFile(t *testing.T) {
	credentials := issueTestNode(t, createTestAuthority(t), KindServer)
	testutil.RequireNoError(t, os.Chmod(credentials.KeyFile(), 0o644))
	if _, err := LoadCredentials(credentials.directory); err == nil || !strings.Contains(err.Error(), "mode 0644") {
		t.Errorf("error = %v, expected one that names the mode", err)
	}
}

func TestVerifyToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := createTestAuthority(t)
		credentials := issueTestNode(t, authority, KindServer)
		token, id, err := authority.IssueToken(access.RoleAppend, []string{"lab 1/é"}, time.Hour)
		testutil.RequireNoError(t, err)
		actual, err := credentials.VerifyToken(token)
		if err != nil || actual.Role != access.RoleAppend || !slices.Equal(actual.Scopes, []string{"lab 1/é"}) || actual.TokenID != id || !IsTokenID(id) {
			t.Errorf("principal = %+v, %v; expected role append, the scope and ID %s", actual, err, id)
		}

		// The other authority has the same cluster ID, so only the signature differs.
		foreignToken, _, _ := createTestAuthority(t).IssueToken(access.RoleAdmin, nil, 0)
		otherClusterToken, _ := signClaims(Claims{ID: id, ClusterID: "other", Role: access.RoleAdmin}, authority.tokenKey)
		memberToken, _ := signClaims(Claims{ID: id, ClusterID: "test", Role: access.RoleMember}, authority.tokenKey)
		lastingToken, _, _ := authority.IssueToken(access.RoleRead, nil, 0)
		time.Sleep(time.Hour)
		for name, invalid := range map[string]string{
			"expired":         token,
			"other authority": foreignToken,
			"other cluster":   otherClusterToken,
			"member role":     memberToken,
			"swapped claims":  foreignToken[:strings.LastIndexByte(foreignToken, '.')] + lastingToken[strings.LastIndexByte(lastingToken, '.'):],
			"other version":   strings.Replace(lastingToken, "cst1", "cst2", 1),
			"truncated":       lastingToken[:len(lastingToken)-1],
		} {
			actual, err := credentials.VerifyToken(invalid)
			expected := map[string]access.Principal{"expired": {TokenID: id}}[name]
			if !errors.Is(err, protocol.Unauthenticated) || !reflect.DeepEqual(actual, expected) || strings.Contains(err.Error(), invalid[len(invalid)-20:]) {
				t.Errorf("%s: result = %+v, %v; expected unauthenticated without the token's text", name, actual, err)
			}
		}
		if _, err := credentials.VerifyToken(lastingToken); err != nil {
			t.Errorf("token without expiry: %v", err)
		}
	})
}

// A server that knows only version 1 ignores the claim "scopes", so it must never accept a token that has it.
func TestTokenWithSeveralScopesHasVersion2(t *testing.T) {
	authority := createTestAuthority(t)
	credentials := issueTestNode(t, authority, KindServer)
	for scopes, expected := range map[string]struct{ prefix, scopes string }{
		"":               {"cst1.", ""},
		"lab1 lab1":      {"cst1.", "lab1"},
		"lab2 lab1 lab2": {"cst2.", "lab1 lab2"},
	} {
		token, _, err := authority.IssueToken(access.RoleRead, strings.Fields(scopes), 0)
		testutil.RequireNoError(t, err)
		actual, err := credentials.VerifyToken(token)
		if err != nil || token[:5] != expected.prefix || strings.Join(actual.Scopes, " ") != expected.scopes || RedactTokens(token) != "[redacted token]" {
			t.Errorf("scopes=%q: prefix = %q, principal = %+v, %v; expected %+v", scopes, token[:5], actual, err, expected)
		}
		for _, prefix := range []string{"cst1.", "cst2.", "cst3.", "."} {
			if _, err := credentials.VerifyToken(prefix + token[5:]); (err == nil) != (prefix == expected.prefix) {
				t.Errorf("scopes=%q prefix=%q: error = %v", scopes, prefix, err)
			}
		}
	}
}

func TestIssueTokenValidatesArguments(t *testing.T) {
	authority := createTestAuthority(t)
	for _, testCase := range []struct {
		role     access.Role
		scopes   []string
		lifetime time.Duration
		isValid  bool
	}{
		{access.RoleRead, []string{strings.Repeat("<", record.MaxNameBytes)}, 0, true},
		{access.RoleRead, []string{strings.Repeat("<", record.MaxNameBytes), strings.Repeat(">", record.MaxNameBytes)}, 0, false},
		{access.RoleReadAppend, []string{"lab1", "lab2"}, 0, true},
		{access.RoleRead, []string{"lab1", ""}, 0, false},
		{access.RoleRead, []string{""}, 0, false},
		{access.RoleMember, nil, 0, false},
		{access.RoleRead, []string{"lab1/"}, 0, false},
		{access.RoleRead, nil, -time.Second, false},
	} {
		token, _, err := authority.IssueToken(testCase.role, testCase.scopes, testCase.lifetime)
		if err == nil {
			_, err = ParseClaims(token)
		}
		if (err == nil) != testCase.isValid {
			t.Errorf("%.60v: error = %v", testCase, err)
		}
	}
}

func TestReadTokenFileAcceptsEditedFiles(t *testing.T) {
	expected, _, _ := createTestAuthority(t).IssueToken(access.RoleRead, nil, 0)
	path := filepath.Join(t.TempDir(), "token")
	testutil.RequireNoError(t, WriteSecretFile(path, []byte("\ufeff\r\n "+expected+"\r\n\r\n")))
	if actual, err := ReadTokenFile(path); err != nil || actual != expected {
		t.Errorf("token = %q, %v; expected %q", actual, err, expected)
	}
}

func FuzzVerifyToken(f *testing.F) {
	authority := createTestAuthority(f)
	credentials := issueTestNode(f, authority, KindServer)
	token, id, _ := authority.IssueToken(access.RoleRead, []string{"lab1"}, 0)
	for _, seed := range []string{token, "", "cst1.", "cst1..", token + ".", strings.ToUpper(token)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if actual, _ := credentials.VerifyToken(text); actual.Role != "" && (actual.TokenID != id || actual.Role != access.RoleRead || !slices.Equal(actual.Scopes, []string{"lab1"})) {
			t.Errorf("principal = %+v, expected none or that of the issued token", actual)
		}
	})
}

// authenticateCaller connects to server with clientConfig and returns the caller's principal.
func authenticateCaller(t *testing.T, server *Credentials, clientConfig *tls.Config, token string) (access.Principal, error) {
	t.Helper()
	listener, err := server.Network().Listen("127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	address := listener.(interface{ Addr() net.Addr }).Addr().String()
	go func() {
		if conn, err := (platform.TLS{Client: func() *tls.Config { return clientConfig }}).Dial(address, time.Minute); err == nil {
			_ = conn.WriteBuffers([][]byte{{1}})
			_, _ = conn.Read(make([]byte, 1)) // Waits until the server closes.
			conn.Close()
		}
	}()
	conn, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer conn.Close()
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		return access.Principal{}, err
	}
	return server.Authenticate(conn, token)
}

func TestOnlyServerCertificateIsMember(t *testing.T) {
	authority := createTestAuthority(t)
	server := issueTestNode(t, authority, KindServer)
	anonymous, err := LoadClientTLS(filepath.Join(authority.directory, CAFileName))
	testutil.RequireNoError(t, err)
	foreign := issueTestNode(t, createTestAuthority(t), KindServer).ClientTLS()
	foreign.RootCAs = anonymous.RootCAs
	readToken, _, _ := authority.IssueToken(access.RoleRead, nil, 0)
	for _, testCase := range []struct {
		name      string
		config    *tls.Config
		token     string
		expected  access.Role
		isRefused bool
	}{
		{"server", server.ClientTLS(), "", access.RoleMember, false},
		{"server with token", server.ClientTLS(), readToken, access.RoleRead, false},
		{"registry", issueTestNode(t, authority, KindRegistry).ClientTLS(), "", "", false},
		{"operator", issueTestNode(t, authority, KindOperator).ClientTLS(), "", "", false},
		{"anonymous", anonymous, "", "", false},
		{"token", anonymous, readToken, access.RoleRead, false},
		{"other cluster", foreign, "", "", true},
	} {
		actual, err := authenticateCaller(t, server, testCase.config, testCase.token)
		if actual.Role != testCase.expected || (err != nil) != testCase.isRefused {
			t.Errorf("%s: role = %q, %v; expected %q", testCase.name, actual.Role, err, testCase.expected)
		}
	}
}

func TestRenewalIgnoresUnusableKeyPairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := createTestAuthority(t)
		credentials := issueTestNode(t, authority, KindServer)
		path, expected := credentials.KeyFile(), credentials.Expiry()
		renew := func(expiry time.Time) []byte {
			staged := issueTestNode(t, authority, KindServer)
			testutil.RequireNoError(t, authority.RenewNode(staged.directory, expiry))
			return readTestFile(t, staged.KeyFile())
		}
		renewedExpiry := expected.Add(time.Hour)
		renewed := renew(renewedExpiry)
		newCertificate, _ := pem.Decode(renewed)
		_, oldKey := pem.Decode(readTestFile(t, path))
		for name, content := range map[string][]byte{
			"empty":                       nil,
			"truncated":                   renewed[:len(renewed)-40],
			"new certificate and old key": append(pem.EncodeToMemory(newCertificate), oldKey...),
			"expired":                     renew(time.Now().Add(-time.Minute)),
			"other cluster":               readTestFile(t, issueTestNode(t, createTestAuthority(t), KindServer).KeyFile()),
		} {
			previous := credentials.refreshKeyPair()
			testutil.RequireNoError(t, WriteSecretFile(path, content))
			time.Sleep(reloadInterval)
			if credentials.refreshKeyPair() != previous {
				t.Errorf("%s: the key pair was replaced", name)
			}
		}
		testutil.RequireNoError(t, WriteSecretFile(path, renewed))
		time.Sleep(reloadInterval)
		if actual := credentials.Expiry(); !actual.Equal(renewedExpiry) || !bytes.Equal(credentials.loadedBytes, renewed) {
			t.Errorf("expiry = %v, expected %v", actual, renewedExpiry)
		}
		if !HasCertificate(credentials.directory, []string{"127.0.0.1"}, credentials.directory) || HasCertificate(credentials.directory, []string{"localhost"}, credentials.directory) {
			t.Error("renewal changed the certificate's hosts")
		}
	})
}

func TestCheckListenAddress(t *testing.T) {
	for address, isLoopback := range map[string]bool{
		"127.0.0.1:1": true, "127.1.2.3:1": true, "[::1]:1": true, "localhost:1": true,
		":1": false, "0.0.0.0:1": false, "[::]:1": false, "192.0.2.1:1": false, "localhost.example.org:1": false,
	} {
		if err := CheckListenAddress(address, false, false); (err == nil) != isLoopback {
			t.Errorf("%s without credentials: error = %v", address, err)
		}
		if err := errors.Join(CheckListenAddress(address, true, false), CheckListenAddress(address, false, true)); err != nil {
			t.Errorf("%s with credentials or --insecure: %v", address, err)
		}
	}
}
