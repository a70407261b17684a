package platform

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"time"
)

// peerProtocol is the ALPN name that a server offers to another. It only lets the handshake pass
// the queue, so a caller that offers it without a certificate gains no access.
const peerProtocol = "chainstore-peer"

// A slot computes for handshakeQuantum, and then rests for handshakeRest. Otherwise each handshake would pass its
// processor straight to the next, and the runtime would poll the network only every 10 ms.
const (
	handshakeQuantum = time.Millisecond
	handshakeRest    = time.Millisecond
)

var errAbandonedHandshake = fmt.Errorf("the client gave up before its handshake: %w", net.ErrClosed)

// handshakeQueue bounds the share of the processors that clients' handshakes take, and admits the oldest first. Thousands
// of runnable handshakes would otherwise precede each step of a heartbeat or an epoch change. A handshake holds its slot from
// the ClientHello until its first write, so never while it waits for the client. See journal/recovery-storm.md.
//
// The channel holds the free slots, each as the time that it has computed since its last rest.
type handshakeQueue chan time.Duration

// handshakeSlot is a held slot. The zero value is none.
type handshakeSlot struct {
	queue handshakeQueue
	// quantumStart is earlier than the admission by the time that the slot had computed before.
	quantumStart time.Time
}

func newHandshakeQueue(slotCount int) handshakeQueue {
	queue := make(handshakeQueue, slotCount)
	for range slotCount {
		queue <- 0
	}
	return queue
}

// admit implements tls.Config.GetConfigForClient for a recordConn, and keeps the listener's configuration.
func (q handshakeQueue) admit(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if slices.Contains(hello.SupportedProtos, peerProtocol) {
		return nil, nil
	}
	conn, _ := hello.Conn.(*recordConn)
	conn.handshakeSlot = q.acquire()
	if (Socket{conn.Conn}).isClosedByPeer() {
		return nil, errAbandonedHandshake
	}
	return nil, nil
}

func (q handshakeQueue) acquire() handshakeSlot {
	computeTime := <-q
	return handshakeSlot{q, time.Now().Add(-computeTime)}
}

// release may be repeated.
func (s *handshakeSlot) release() {
	queue := s.queue
	if queue == nil {
		return
	}
	s.queue = nil
	if computeTime := time.Since(s.quantumStart); computeTime < handshakeQuantum {
		queue <- computeTime
	} else {
		time.AfterFunc(handshakeRest, func() { queue <- 0 })
	}
}
