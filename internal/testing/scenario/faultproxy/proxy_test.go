package faultproxy

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

// link is a connection from "a" to "b" through b's proxy.
type link struct {
	network        *Network
	proxyAddress   string
	caller, callee net.Conn
}

func openLink(t *testing.T) link {
	t.Helper()
	backend, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { backend.Close() })
	l := link{network: New(func(caller, proxy *net.TCPAddr) string {
		name, err := FindSocketOwner(map[string]int{"a": os.Getpid(), "exited": 0}, caller, proxy)
		if name != "a" {
			t.Errorf("FindSocketOwner = %q, %v; expected a", name, err)
		}
		return name
	})}
	t.Cleanup(l.network.Close)
	if err := l.network.Listen("b", "127.0.0.1:0", backend.Addr().String()); err != nil {
		t.Fatal(err)
	}
	l.proxyAddress = l.network.listeners["b"].Addr().String()
	if l.caller, err = net.Dial("tcp4", l.proxyAddress); err != nil {
		t.Fatal(err)
	}
	if l.callee, err = backend.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.caller.Close(); l.callee.Close() })
	return l
}

// receiveByte waits briefly if the byte is expected to be held, and long otherwise.
func receiveByte(conn net.Conn, isExpected bool) error {
	timeout := 100 * time.Millisecond
	if isExpected {
		timeout = 30 * time.Second
	}
	_ = conn.SetReadDeadline(time.Now().Add(timeout))
	_, err := conn.Read(make([]byte, 1))
	return err
}

func TestRuleHoldsBytesUntilItIsRemoved(t *testing.T) {
	a, b := []string{"a"}, []string{"b"}
	testCases := []struct {
		name                          string
		rule                          Rule
		passesRequest, passesResponse bool
	}{
		{"bytes to the callee", Rule{From: a, To: b}, false, true},
		{"bytes to the caller", Rule{From: b, To: a}, true, false},
		{"this connection", Rule{From: a, To: b, Effect: BlockConnections}, false, false},
		{"opposite connections", Rule{From: b, To: a, Effect: BlockConnections}, true, true},
		{"another caller", Rule{From: []string{"c"}, To: b}, true, true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			l := openLink(t)
			for receiver, isExpected := range map[net.Conn]bool{l.callee: testCase.passesRequest, l.caller: testCase.passesResponse} {
				remove := l.network.Apply(testCase.rule)
				sender := map[net.Conn]net.Conn{l.callee: l.caller, l.caller: l.callee}[receiver]
				_, _ = sender.Write([]byte{1})
				if err := receiveByte(receiver, isExpected); (err == nil) != isExpected {
					t.Fatalf("read error = %v, expected delivery = %t", err, isExpected)
				}
				remove()
				if !isExpected {
					if err := receiveByte(receiver, true); err != nil {
						t.Fatalf("read after the rule was removed: %v", err)
					}
				}
			}
		})
	}
}

func TestPartitionHidesAClosedConnection(t *testing.T) {
	l := openLink(t)
	remove := l.network.Apply(Partition([]string{"a"}, []string{"b"})...)
	l.callee.Close()
	if err := receiveByte(l.caller, false); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("read error during the partition = %v, expected a timeout", err)
	}
	remove()
	if err := receiveByte(l.caller, true); !errors.Is(err, io.EOF) {
		t.Errorf("read error after the partition = %v, expected EOF", err)
	}
}

func TestStoppedProxyRefusesConnections(t *testing.T) {
	l := openLink(t)
	l.network.StopListening("b")
	if _, err := net.Dial("tcp4", l.proxyAddress); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("dial error = %v, expected ECONNREFUSED", err)
	}
}

// A loaded machine only slows a transfer, so the test checks lower bounds.
func TestLinkLimitsRateAndDelaysBytesInOrder(t *testing.T) {
	const bytesPerSecond, delay = 1e6, 100 * time.Millisecond
	l := openLink(t)
	uplink := NewLink(bytesPerSecond, delay)
	l.network.Apply(Rule{From: []string{"a"}, To: []string{"b"}, Effect: LimitBytes, Link: uplink})
	expected := make([]byte, 300_000)
	_, _ = rand.Read(expected) // It never fails.
	start := time.Now()
	go func() { _, _ = l.caller.Write(expected) }() // The comparison detects missing bytes.
	actual, err := io.ReadAll(io.LimitReader(l.callee, int64(len(expected))))
	if err != nil || !bytes.Equal(actual, expected) || uplink.SentBytes() != uint64(len(expected)) {
		t.Fatalf("received %d bytes and error %v, SentBytes = %d; expected the %d sent bytes", len(actual), err, uplink.SentBytes(), len(expected))
	}
	minimum := delay + time.Duration(len(expected))*time.Second/bytesPerSecond - burstTurnCount*turnTime
	if elapsed := time.Since(start); elapsed < minimum {
		t.Errorf("the transfer took %v, expected at least %v", elapsed, minimum)
	}
}
