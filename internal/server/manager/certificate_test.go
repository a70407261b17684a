package manager

import (
	"crypto/tls"
	"crypto/x509"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// scriptedNetwork fails each dial with err, unless that is nil.
type scriptedNetwork struct {
	platform.Network
	err       error
	dialCount int
	// timeout is that of the last dial.
	timeout time.Duration
}

type idleConn struct{ platform.Conn }

func (idleConn) Close() error { return nil }

func (n *scriptedNetwork) Dial(_ string, timeout time.Duration) (platform.Conn, error) {
	n.timeout = timeout
	n.dialCount++
	return idleConn{}, n.err
}

func TestPeerVerifiesEachNewCertificate(t *testing.T) {
	notYetValid := &tls.CertificateVerificationError{Err: x509.CertificateInvalidError{Reason: x509.Expired}}
	network := &scriptedNetwork{}
	verifier := &certificateVerifier{network: network}
	for _, step := range []struct {
		name, id          string
		dialError         error
		expectedDialCount int
		expectsFailure    bool
	}{
		{"no TLS", "", nil, 0, false},
		{"first certificate", "1", nil, 1, false},
		{"same certificate", "1", nil, 1, false},
		{"lost handshake", "2", syscall.ETIMEDOUT, 2, false},
		{"not yet valid on this clock", "2", notYetValid, 3, true},
		{"valid by now", "2", nil, 4, false},
	} {
		network.err = step.dialError
		err := verifier.verifyIfChanged(step.id, 0)
		if (err != nil) != step.expectsFailure || network.dialCount != step.expectedDialCount {
			t.Errorf("%s: error = %v after %d dials, expected failure=%t after %d", step.name, err, network.dialCount, step.expectsFailure, step.expectedDialCount)
		}
	}
}

func TestVerificationTimeoutCoversTwoRoundTrips(t *testing.T) {
	const roundTrip = 500 * time.Millisecond
	network := &scriptedNetwork{}
	verifier := &certificateVerifier{network: network}
	if err := verifier.verifyIfChanged("1", roundTrip); err != nil || network.timeout <= 2*roundTrip {
		t.Errorf("error = %v with timeout %v, expected none with more than %v", err, network.timeout, 2*roundTrip)
	}
}
