package platform

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// The tests in this file open no socket: lookups and connections are mocks.

const testDialTimeout = 2 * time.Second

var firstAddress, secondAddress = netip.MustParseAddr("127.0.1.1"), netip.MustParseAddr("127.0.1.2")

// newMockDialer returns a dialer for a host with two addresses. A connection takes the time that selectDelay returns.
func newMockDialer(totalTimeout, lookupDelay time.Duration, selectDelay func(address string) time.Duration) dialer {
	return dialer{
		timeout: testDialTimeout, totalTimeout: totalTimeout,
		hosts: &hostCache{lookUp: func(context.Context, string, string) ([]netip.Addr, error) {
			time.Sleep(lookupDelay)
			return []netip.Addr{firstAddress, secondAddress}, nil
		}},
		connect: func(ctx context.Context, _, address string) (net.Conn, error) {
			if err := SleepContext(ctx, selectDelay(address)); err != nil {
				return nil, err
			}
			conn, _ := net.Pipe()
			return conn, nil
		},
	}
}

func expectDial(t *testing.T, d dialer, expected time.Duration) {
	t.Helper()
	start := time.Now()
	if result := d.dial(t.Context(), "store.test:1"); result.err != nil || time.Since(start) != expected {
		t.Errorf("dial: error=%v after %v, expected a connection after %v", result.err, time.Since(start), expected)
	}
}

func TestDialOutlastsARoundTripAboveItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 6500 * time.Millisecond
		expectDial(t, newMockDialer(MaxLinkDelay, 0, func(string) time.Duration { return roundTrip }), roundTrip)
	})
}

func TestDialSucceedsWithinItsTimeoutAfterAPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		partitionEnd := time.Now().Add(9 * time.Second)
		expectDial(t, newMockDialer(MaxLinkDelay, 0, func(string) time.Duration {
			if time.Now().Before(partitionEnd) {
				return time.Hour
			}
			return 0
		}), 10*time.Second)
	})
}

func TestDialStartsNoRetryThatItsCallerRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 6500 * time.Millisecond
		var attemptCount atomic.Int64
		d := newMockDialer(MaxLinkDelay, 0, func(address string) time.Duration {
			if strings.HasPrefix(address, firstAddress.String()) {
				attemptCount.Add(1)
			}
			return roundTrip
		})
		d.hooks.AdmitRetry = func() bool { return false }
		expectDial(t, d, roundTrip)
		if actual := attemptCount.Load(); actual != 1 {
			t.Errorf("%d attempts, expected 1", actual)
		}
	})
}

func TestDialSkipsASilentAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expectDial(t, newMockDialer(testDialTimeout, 0, func(address string) time.Duration {
			if address == firstAddress.String()+":1" {
				return time.Hour
			}
			return 0
		}), nextAddressDelay)
	})
}

func TestOnlyTheFirstDialWaitsForASlowNameServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupDelay = 5 * time.Second
		d := newMockDialer(testDialTimeout, lookupDelay, func(string) time.Duration { return 0 })
		expectDial(t, d, lookupDelay)
		expectDial(t, d, 0)
		time.Sleep(lookupDelay)
	})
}

func TestHostCacheFollowsChangesAndOutlastsFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := &hostCache{}
		for _, step := range []struct {
			name             string
			answer, expected []netip.Addr
			err              error
		}{
			{"first answer", []netip.Addr{firstAddress}, []netip.Addr{firstAddress}, nil},
			{"failure", nil, []netip.Addr{firstAddress}, &net.DNSError{IsTimeout: true}},
			{"changed address", []netip.Addr{secondAddress}, []netip.Addr{secondAddress}, nil},
			{"removed name", nil, nil, &net.DNSError{IsNotFound: true}},
		} {
			cache.lookUp = func(context.Context, string, string) ([]netip.Addr, error) { return step.answer, step.err }
			if actual, err := cache.resolveHost(t.Context(), "store.test"); !slices.Equal(actual, step.expected) || (err == nil) != (step.expected != nil) {
				t.Errorf("%s: addresses=%v error=%v, expected %v", step.name, actual, err, step.expected)
			}
		}
	})
}

func TestResolverAnswersFromTheCacheWhileALookupHangs(t *testing.T) {
	var lookupCount atomic.Int32
	expected := []netip.Addr{firstAddress, netip.IPv6Loopback()}
	cache := &hostCache{lookUp: func(context.Context, string, string) ([]netip.Addr, error) {
		if lookupCount.Add(1) > 1 {
			<-t.Context().Done()
		}
		return slices.Clone(expected), nil
	}}
	if _, err := cache.resolveHost(t.Context(), "store.lab.test"); err != nil {
		t.Fatal(err)
	}
	for index, network := range []string{"ip4", "ip6"} {
		actual, err := cache.newResolver().LookupNetIP(t.Context(), network, "store.lab.test.")
		if err != nil || len(actual) != 1 || actual[0].Unmap() != expected[index] {
			t.Errorf("%s: addresses=%v error=%v, expected %v", network, actual, err, expected[index])
		}
	}
}
