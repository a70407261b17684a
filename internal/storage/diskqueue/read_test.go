package diskqueue_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/testing/timeddisk"
)

func (f *fixture) loadRanges(file filesystem.File, readAheadEnd uint64, ranges ...rangeset.Range) {
	f.Helper()
	if isLoaded, err := f.queue.Load(newRequester(diskqueue.Scan), file, ranges, readAheadEnd); !isLoaded || err != nil {
		f.Errorf("Load(%v) = %t, %v, expected success", ranges, isLoaded, err)
	}
}

func (f *fixture) expectRequests(expectedCount int, expectedBytes uint64) {
	f.Helper()
	if actual := f.disk.Counters; actual.RequestCount != expectedCount || actual.TransferredBytes != expectedBytes {
		f.Errorf("device counters = %+v, expected %d requests for %d bytes", actual, expectedCount, expectedBytes)
	}
	f.disk.Counters = timeddisk.Counters{}
}

func TestCachedReadDoesNotQueue(t *testing.T) {
	runFixture(t, timeddisk.HardDisk, func(f *fixture) {
		file := f.openFile("/cached", 0)
		f.loadRanges(file, 0, rangeset.Range{End: mebibyte})
		f.disk.IsHung = true
		f.startReaders(diskqueue.Requester{Class: diskqueue.Scan}, 10, mebibyte)
		f.scheduler.Sleep(time.Minute)
		latency := f.measureTime(func() {
			f.loadRanges(file, 0, rangeset.Range{End: 10}, rangeset.Range{Start: 5000, End: 6000})
			_, err := f.queue.ReadAt(newRequester(diskqueue.SmallRead), file, scratch[:pageBytes], 0)
			f.expectNoError(err)
		})
		if latency > time.Microsecond {
			t.Errorf("latency = %v, expected no wait", latency)
		}
	})
}

func TestLoadJoinsGapsThatCostLessThanARequest(t *testing.T) {
	for _, testCase := range []struct {
		model    timeddisk.Model
		gapBytes uint64
	}{{timeddisk.HardDisk, mebibyte}, {timeddisk.SSD, 16 << 10}} {
		runFixture(t, testCase.model, func(f *fixture) {
			file, gap := f.openFile("/segment", 0), testCase.gapBytes
			for range 20 {
				f.expectNoError(f.readRandom(newRequester(diskqueue.SmallRead), file, pageBytes))
			}
			f.expectRequests(20, 20*pageBytes)
			f.loadRanges(file, 0, rangeset.Range{Start: 2*gap + 21, End: 2*gap + 31}, rangeset.Range{End: 10}, rangeset.Range{Start: gap + 10, End: gap + 20})
			f.expectRequests(2, gap+30)
		})
	}
}

func TestAdjacentReadsOfSeveralClientsAreOneRequest(t *testing.T) {
	runFixture(t, timeddisk.HardDisk, func(f *fixture) {
		file := f.openFile("/pack", 0)
		f.process.Go(func() { f.loadRanges(f.openFile("/other", 0), 0, rangeset.Range{End: 8 * mebibyte}) })
		f.scheduler.Sleep(time.Millisecond)
		f.runParallel(16, func(index int) {
			start := uint64(index/2) * mebibyte
			f.loadRanges(file, 0, rangeset.Range{Start: start, End: start + mebibyte})
		})
		f.expectRequests(2, 16*mebibyte)
	})
}

func TestSequentialLoadsOverlapInTheDevice(t *testing.T) {
	runFixture(t, timeddisk.HardDisk, func(f *fixture) {
		const pieceCount, pieceBytes = 12, 4 * mebibyte
		file, requester := f.openFile("/pack", 0), newRequester(diskqueue.Scan)
		f.runParallel(pieceCount, func(index int) {
			f.scheduler.Sleep(time.Duration(index) * time.Millisecond)
			start := uint64(index) * pieceBytes
			_, err := f.queue.Load(requester, file, []rangeset.Range{{Start: start, End: start + pieceBytes}}, pieceCount*pieceBytes)
			f.expectNoError(err)
		})
		if f.disk.MaxDepth != 2 || f.disk.RequestCount != pieceCount/2 {
			t.Errorf("device counters = %+v, expected %d requests at depth 2", f.disk.Counters, pieceCount/2)
		}
	})
}

func TestReorderedPiecesOfOneReadCostOneSeek(t *testing.T) {
	runFixture(t, timeddisk.HardDisk, func(f *fixture) {
		const pieceBytes = 4 * mebibyte
		file, requester, order := f.openFile("/pack", 0), newRequester(diskqueue.Scan), []uint64{2, 1, 3, 0}
		f.process.Go(func() { f.loadRanges(f.openFile("/other", 0), 0, rangeset.Range{End: 8 * mebibyte}) })
		f.runParallel(len(order), func(index int) {
			f.scheduler.Sleep(time.Duration(1+index) * time.Millisecond)
			start := order[index] * pieceBytes
			_, err := f.queue.Load(requester, file, []rangeset.Range{{Start: start, End: start + pieceBytes}}, 0)
			f.expectNoError(err)
		})
		if f.disk.SeekCount != 2 {
			t.Errorf("device counters = %+v, expected one seek for each file", f.disk.Counters)
		}
	})
}

func TestReadAheadFillsATurnAndStopsAtItsEnd(t *testing.T) {
	runFixture(t, timeddisk.HardDisk, func(f *fixture) {
		const runBytes = 20 * mebibyte
		file := f.openFile("/pack", 0)
		for start := uint64(0); start < runBytes; start += mebibyte / 4 {
			f.loadRanges(file, runBytes, rangeset.Range{Start: start, End: start + mebibyte/4})
		}
		f.expectRequests(3, runBytes)
	})
}

func TestBoundFileSystemTransfersTheContentInTurns(t *testing.T) {
	const sizeBytes = 20 * mebibyte
	queue, path := diskqueue.New(platform.System{}), filepath.Join(t.TempDir(), "file")
	fileSystem, content := queue.Bind(diskqueue.Requester{Class: diskqueue.Archive}, filesystem.OS{}), buffer.Get(sizeBytes).Bytes
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	writer, err := fileSystem.Open(path, filesystem.Create|filesystem.Direct)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, writer.WriteBuffers([][]byte{content[:pageBytes], content[pageBytes : 8*mebibyte], content[8*mebibyte:]}, 0))
	testutil.RequireNoError(t, errors.Join(writer.Sync(), writer.Close()))

	for _, flags := range []filesystem.Flags{0, filesystem.Direct} {
		file, err := fileSystem.Open(path, flags)
		testutil.RequireNoError(t, err)
		var readers sync.WaitGroup
		for offset := 0; offset < sizeBytes; offset += 3 * mebibyte {
			readers.Go(func() {
				actual := buffer.Get(10 * mebibyte).Bytes
				expected := content[offset:min(offset+len(actual), sizeBytes)]
				count, err := file.ReadAt(actual, int64(offset))
				if !bytes.Equal(actual[:count], expected) || errors.Is(err, io.EOF) != (count < len(actual)) {
					t.Errorf("flags=%d offset=%d: count=%d err=%v, expected the %d written bytes", flags, offset, count, err, len(expected))
				}
			})
		}
		readers.Wait()
		testutil.RequireNoError(t, file.Close())
	}
	if status := queue.Status(); status.BusyTimes[diskqueue.Archive] == 0 || status.WaitingCount != 0 {
		t.Errorf("status = %+v, expected time charged to the class and an empty queue", status)
	}
}

func TestMetadataWriteDoesNotShortenTheTurnsOfAnArchiveDisk(t *testing.T) {
	runFixture(t, timeddisk.HardDisk, func(f *fixture) {
		f.queue.MarkArchive()
		file := f.openFile("/pack", filesystem.Direct)
		f.expectNoError(f.queue.Run(diskqueue.Requester{}, 0, func() error { return nil }))
		f.expectNoError(f.readRandom(diskqueue.Requester{Class: diskqueue.Archive}, file, 8*mebibyte))
		f.expectRequests(1, 8*mebibyte)
	})
}

func TestOwnedReadIsScheduledAndLeavesAHungDisk(t *testing.T) {
	runFixture(t, timeddisk.HardDisk, func(f *fixture) {
		file, err := f.queue.Bind(newRequester(diskqueue.Repair), f.disk).Open("/pack", filesystem.Direct)
		f.expectNoError(err)
		// The second read takes several turns.
		for _, length := range []int{4 * mebibyte, 20 * mebibyte} {
			data, err := filesystem.ReadOwned(file, length, 0)
			f.expectNoError(err)
			if len(data.Bytes) != length {
				t.Errorf("length = %d, expected %d", len(data.Bytes), length)
			}
		}
		f.expectRequests(4, 24*mebibyte)
		f.disk.IsHung = true
		if data, err := filesystem.ReadOwned(file, mebibyte, 0); data != nil || !errors.Is(err, diskqueue.ErrStalled) {
			t.Errorf("error = %v, expected ErrStalled and no buffer", err)
		}
	})
}
