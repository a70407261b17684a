// Package testutil holds the assertions and fakes that the tests of several packages share.
package testutil

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// WaitTimeout bounds every wait of a test. It is not an assertion about speed.
const WaitTimeout = 90 * time.Second

// RequireNoError ends the test unless err is nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// WaitUntil polls check until it returns nil, and ends the test after WaitTimeout.
func WaitUntil(t testing.TB, description string, check func() error) {
	t.Helper()
	// t.Context has already ended when a cleanup function waits.
	if err := platform.PollUntil(context.Background(), WaitTimeout, check); err != nil {
		t.Fatalf("wait until %s: %v", description, err)
	}
}

// WaitUntilTrue is WaitUntil for a condition that has no error to report.
func WaitUntilTrue(t testing.TB, description string, isTrue func() bool) {
	t.Helper()
	WaitUntil(t, description, func() error {
		if !isTrue() {
			return errors.New("the condition is false")
		}
		return nil
	})
}

// MeasureHeapBytes returns the size of the live heap.
func MeasureHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools of buffers.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// GenerateBytes returns incompressible bytes that depend only on seed.
func GenerateBytes(seed byte, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // It never fails.
	return data
}
