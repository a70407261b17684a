package manager

import (
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// Open connections outlive a certificate, so heartbeats alone would keep a member that no
// new client can reach. A server therefore checks its own certificate, and its peers check
// each new one with their clock and their authorities.

const (
	certificateCheckInterval = time.Second
	// handshakeTimeout is short, because a handshake delays the heartbeat that caused it.
	// It excludes the two round trips of TCP and TLS.
	handshakeTimeout    = 300 * time.Millisecond
	maxHandshakeTimeout = 2 * time.Second
)

// certificateState is the result of the last check of this server's certificate.
type certificateState struct {
	id string
	// failure is empty if the certificate is usable.
	failure string
}

// runCertificateChecks returns when Runtime stops.
func (m *Manager) runCertificateChecks(network platform.CertifiedNetwork) {
	for ; !m.Runtime.IsStopped(); m.Runtime.Sleep(certificateCheckInterval) {
		chain := m.Topology.Snapshot().Chain
		if chain == nil || chain.FindServer(m.Name) == nil {
			continue
		}
		id, err := network.CheckCertificate(chain.FindServer(m.Name).Address)
		state := &certificateState{id: id}
		if err != nil {
			state.failure = err.Error()
		}
		previous := m.certificate.Swap(state)
		if err != nil && (previous == nil || previous.failure == "") {
			m.Logger.Error("the certificate is unusable, so this server leaves its chain; renew it with `chainstore admin renew-certificates`", "error", err)
		}
	}
}

// certificateVerifier makes a handshake with one peer whenever that presents a new certificate.
type certificateVerifier struct {
	network    platform.Network
	address    string
	verifiedID string
}

// verifyIfChanged fails only if the certificate is refused. After another failure, the next call tries again.
func (v *certificateVerifier) verifyIfChanged(id string, roundTrip time.Duration) error {
	if id == v.verifiedID {
		return nil
	}
	conn, err := v.network.Dial(v.address, min(handshakeTimeout+2*roundTrip, maxHandshakeTimeout))
	if platform.IsCertificateError(err) {
		return err
	}
	if err == nil {
		v.verifiedID = id
		_ = conn.Close() // Nothing was sent.
	}
	return nil
}
