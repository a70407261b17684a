//go:build long

package rules

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/timeddisk"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// hardDisks maps a machine to its devices.
type hardDisks map[*machine][]*timeddisk.Disk

// addHardDisks puts each directory on its own seek-limited device, for the next process of m.
func (s *script) addHardDisks(m *machine, directories []string, isCacheDisabled bool) (devices []*timeddisk.Disk) {
	for _, directory := range directories {
		device := timeddisk.New(s.scheduler, m.fileSystem, directory, timeddisk.HardDisk)
		device.IsCacheDisabled = isCacheDisabled
		m.fileSystem = device
		devices = append(devices, device)
	}
	return devices
}

func (s *script) restartOnHardDisks(isCacheDisabled bool) hardDisks {
	devices := hardDisks{}
	for _, m := range s.machines {
		devices[m] = s.addHardDisks(m, diskDirectories, isCacheDisabled)
	}
	s.restartAll()
	s.sleep(time.Second)
	return devices
}

// findDevice returns the device of m that holds payload.
func (d hardDisks) findDevice(m *machine, payload string) *timeddisk.Disk {
	path, _ := m.findPayload(payload)
	return d[m][slices.IndexFunc(diskDirectories, func(directory string) bool { return strings.HasPrefix(path, directory) })]
}

// startReads sends readCount reads of receipt to the tail, each on its own connection.
func (s *script) startReads(receipt protocol.Receipt, readCount int) (calls []*call) {
	tail, epoch := s.findTail(), s.readLatestProjection().ID()
	for range readCount {
		calls = append(calls, s.sendReadTo(tail, epoch, receipt))
	}
	return calls
}

func (s *script) measureAppend() time.Duration {
	start := s.scheduler.Now()
	s.sendWrite(s.newAppend("live")).expectReceipt()
	return s.scheduler.Now() - start
}

// expectAppendsWithin appends until isDone, and fails if one takes longer than limit or the epoch changes.
func (s *script) expectAppendsWithin(limit time.Duration, isDone func() bool) {
	s.Helper()
	epoch := s.readLatestProjection().Epoch
	for !isDone() {
		if latency := s.measureAppend(); latency > limit {
			s.Fatalf("append latency = %v, expected at most %v", latency, limit)
		}
	}
	expectEqual(s, "epoch", s.readLatestProjection().Epoch, epoch)
}

func areDone(calls []*call) func() bool {
	return func() bool { return !slices.ContainsFunc(calls, func(c *call) bool { return !c.pending.IsDone() }) }
}

func (s *script) expectHealthyDisks(m *machine) {
	s.Helper()
	status := m.getStatus()
	expectEqual(s, "checksum_errors", status.Counters.ChecksumErrors, 0)
	for _, disk := range status.Disks {
		expectEqual(s, "state of "+disk.Path, disk.State, protocol.DiskHealthy)
	}
}

// The reads need more disk time than any timeout of the servers allows.
func TestR18ReadsDelayNoAppendAndABusyDiskIsNotHung(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.restartOnHardDisks(true)
		receipt := s.appendBlob("cold")
		unloaded := s.measureAppend()
		start := s.scheduler.Now()
		reads := s.startReads(receipt, 800)
		s.expectAppendsWithin(4*unloaded, areDone(reads))
		if duration := s.scheduler.Now() - start; duration < 12*time.Second {
			s.Fatalf("the reads took %v, expected them to outlast the timeout of a hung disk", duration)
		}
		for _, read := range reads {
			read.expectData("cold")
		}
		s.expectHealthyDisks(s.findTail())
	})
}

func TestR18VerificationAndRepairSourcesDelayNoAppend(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		s.restartOnHardDisks(true)
		s.appendBlob(strings.Repeat("x", 256<<10))
		unloaded := s.measureAppend()
		fetch := protocol.FetchRequest{LogRange: protocol.LogRange{Log: s.readLatestProjection().ID()}, Mode: protocol.FetchRaw}
		fetch.Range.End = 256 << 10
		var calls []*call
		for range 50 {
			calls = append(calls, s.sendJSON(s.b, protocol.TypeVerify, protocol.VerifyRequest{}), s.sendJSON(s.b, protocol.TypeFetch, fetch))
		}
		s.expectAppendsWithin(4*unloaded, areDone(calls))
		for _, c := range calls {
			c.expectReply()
		}
		s.expectHealthyDisks(s.b)
	})
}

func TestR18ReadsOfAHungDiskGoToAPeer(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		devices := s.restartOnHardDisks(false)
		receipt := s.appendBlob("cold")
		s.sleep(time.Second)
		tail, epoch := s.findTail(), s.readLatestProjection().Epoch
		device := devices.findDevice(tail, "cold")
		device.IsHung = true
		for _, read := range s.startReads(receipt, 10) {
			read.expectData("cold")
		}
		s.expectHealthyDisks(tail)

		hasFailedDisk := func() bool {
			return slices.ContainsFunc(tail.getStatus().Disks, func(disk protocol.DiskStatus) bool { return disk.State == protocol.DiskFailed })
		}
		s.waitUntil("the hung disk has failed", hasFailedDisk)
		s.sendRead(receipt).expectData("cold")
		s.appendBlob("on the other disk")
		device.IsHung = false
		s.waitUntil("the disk has recovered", func() bool { return !hasFailedDisk() })
		expectEqual(s, "epoch", s.readLatestProjection().Epoch, epoch)
	})
}

func TestR18ReadsOfAClosedConnectionAreDropped(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		devices := s.restartOnHardDisks(true)
		receipt := s.appendBlob("cold")
		s.sleep(time.Second)
		tail := s.findTail()
		device := devices.findDevice(tail, "cold")
		request := protocol.ReadRequest{Epoch: s.readLatestProjection().ID(), Name: receipt.File, Offset: receipt.Offset, Length: receipt.Length}
		connection, answered := transport.NewClient(s.control, s.sockets, tail.host.Address, ""), s.control.NewSignal()
		for range 200 {
			connection.Start(protocol.TypeRead, request.Append(nil), nil, answered)
		}
		answered.Wait(context.Background(), platform.NoTimeout)
		device.RequestCount = 0
		connection.Disconnect()
		s.sleep(5 * time.Second)
		if device.RequestCount > 4 {
			s.Fatalf("the device got %d requests after the connection closed, expected at most 4", device.RequestCount)
		}
		s.expectHealthyDisks(tail)
	})
}

// archiveLogs restarts every server with archive disks, and waits until the earlier epochs are
// packed. It returns the device of each server that holds the first pack.
func (s *script) archiveLogs(isCacheDisabled bool) map[*machine]*timeddisk.Disk {
	devices := hardDisks{}
	for _, m := range s.machines {
		devices[m] = s.addHardDisks(m, archiveDirectories, isCacheDisabled)
	}
	s.addArchiveDisks(testPackBytes, s.machines...)
	s.archiveEverything()
	s.sleep(time.Second)
	holders := map[*machine]*timeddisk.Disk{}
	for _, m := range s.machines {
		holdsPack := func(directory string) bool { return slices.ContainsFunc(m.disks.ListFiles(directory), isLogPath) }
		holders[m] = devices[m][slices.IndexFunc(archiveDirectories, holdsPack)]
	}
	return holders
}

func TestR18HungArchiveDiskFailsNoReadAndNoAppend(t *testing.T) {
	t.Parallel()
	for _, isCacheDisabled := range []bool{false, true} {
		runScriptPerMember(t, func(s *script, member *machine) {
			keyed := s.newKeyedAppend("key", "archived")
			receipt := s.sendWrite(keyed).expectReceipt()
			devices := s.archiveLogs(isCacheDisabled)
			epoch := s.readLatestProjection().Epoch
			devices[member].IsHung = true
			s.sendRead(receipt).expectData("archived")
			// The head finds the key in the pack's index, and every member must confirm its copy.
			// That takes the failure of the disk and a new copy, so a client repeats the write.
			s.waitUntil("the repeated write has its receipt", func() bool {
				s.appendBlob("live")
				body, err := s.sendWrite(keyed.asRetry()).waitForResponse()
				if errors.Is(err, protocol.Unavailable) {
					return false
				}
				s.requireNoError(err)
				var repeated protocol.Receipt
				s.requireNoError(repeated.Decode(body))
				expectEqual(s, "receipt", repeated, receipt)
				return true
			})
			s.sendRead(receipt).expectData("archived")
			s.sleep(observationDuration)
			expectEqual(s, "epoch", s.readLatestProjection().Epoch, epoch)
		})
	}
}

func TestReadOfAHungPackCostsAPeerOneSeek(t *testing.T) {
	t.Parallel()
	runScript(t, func(s *script) {
		const blobCount = 20
		whole := s.appendBlob("x")
		for range blobCount - 1 {
			whole.Length += s.appendBlob("x").Length
		}
		devices := s.archiveLogs(true)
		for _, m := range s.machines {
			devices[m].RequestCount = 0
		}
		devices[s.findTail()].IsHung = true
		s.sendRead(whole).expectData(strings.Repeat("x", blobCount))
		expectEqual(s, "requests to the peers' disks", devices[s.a].RequestCount+devices[s.b].RequestCount+devices[s.c].RequestCount-devices[s.findTail()].RequestCount, 1)
	})
}
