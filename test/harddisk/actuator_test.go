//go:build linux

package harddisk

import (
	"testing"
	"time"
)

func TestActuatorChargesSeeksTransfersAndFlushes(t *testing.T) {
	const megabyte = 1_000_000
	disk, start := startActuator(), time.Now()
	<-disk.submit(flush, 0, 0)                   // Nothing is dirty: 0 ms.
	<-disk.submit(write, 100*megabyte, megabyte) // A seek and a transfer: 13 ms.
	<-disk.submit(write, 101*megabyte, megabyte) // A transfer: 5 ms.
	<-disk.submit(read, 103*megabyte, megabyte)  // A short skip and a transfer: 10 ms.
	<-disk.submit(read, 100*megabyte, megabyte)  // A backward seek and a transfer: 13 ms.
	<-disk.submit(flush, 0, 0)                   // 8 ms.
	elapsed, actual := time.Since(start), disk.copyCounters()

	busyTime := time.Duration(actual.BusySeconds * float64(time.Second)).Round(time.Millisecond)
	if busyTime != 49*time.Millisecond || elapsed < busyTime-cacheTime {
		t.Errorf("busy time = %s and elapsed time = %s, expected 49ms and at least 44ms", busyTime, elapsed)
	}
	actual.BusySeconds = 0
	expected := Counters{ReadBytes: 2 * megabyte, WrittenBytes: 2 * megabyte, SeekCount: 2, FlushCount: 2}
	if actual != expected {
		t.Errorf("counters = %+v, expected %+v", actual, expected)
	}
}
