package diskqueue_test

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/timeddisk"
)

func TestLiveLogIsAtMostTwiceAsSlowBesideAnyLoad(t *testing.T) {
	for _, sizeBytes := range []int{pageBytes, 16 * mebibyte} {
		runFixture(t, timeddisk.HardDisk, func(f *fixture) {
			syncs := f.startLiveLog()
			f.scheduler.Sleep(time.Second)
			unloaded := syncs.computeMedian()
			syncs.values = nil
			for class := diskqueue.SmallRead; class < diskqueue.ClassCount; class++ {
				f.startReaders(diskqueue.Requester{Class: class}, 50, sizeBytes)
			}
			f.scheduler.Sleep(10 * time.Second)
			if median, worst := syncs.computeMedian(), slices.Max(syncs.values); median > 2*unloaded || worst > 5*unloaded/2 {
				t.Errorf("reads of %d bytes: sync median=%v worst=%v, unloaded=%v", sizeBytes, median, worst, unloaded)
			}
			if busyTimes := f.queue.Status().BusyTimes; busyTimes[diskqueue.Live] > 8*time.Second || slices.Min(busyTimes[:]) == 0 {
				t.Errorf("reads of %d bytes: busy times = %v, expected 3s beside the live log and some for every class", sizeBytes, busyTimes)
			}
		})
	}
}

func TestEachClassGetsItsShareOfDiskTime(t *testing.T) {
	runFixture(t, timeddisk.HardDisk, func(f *fixture) {
		const duration = 60 * time.Second
		f.startReaders(newRequester(diskqueue.SmallRead), 100, pageBytes)
		f.startReaders(newRequester(diskqueue.Scan), 30, 4*mebibyte)
		for _, class := range []diskqueue.Class{diskqueue.Archive, diskqueue.Repair, diskqueue.Scrub} {
			f.startReaders(diskqueue.Requester{Class: class}, 1, 8*mebibyte)
		}
		f.scheduler.Sleep(duration)
		for class, expected := range []float64{0, 0.30, 0.25, 0.25, 0.15, 0.05} {
			actual := float64(f.queue.Status().BusyTimes[class]) / float64(duration)
			if math.Abs(actual-expected) > 0.01 {
				t.Errorf("share of %v = %.3f, expected %.2f", diskqueue.Class(class), actual, expected)
			}
		}
	})
}

func TestUrgentArchiverGetsMostOfTheDiskTime(t *testing.T) {
	runFixture(t, timeddisk.HardDisk, func(f *fixture) {
		const duration = 60 * time.Second
		f.queue.SetArchiveUrgent(true)
		f.startReaders(newRequester(diskqueue.SmallRead), 100, pageBytes)
		f.startReaders(newRequester(diskqueue.Scan), 30, 4*mebibyte)
		for _, class := range []diskqueue.Class{diskqueue.Archive, diskqueue.Repair, diskqueue.Scrub} {
			f.startReaders(diskqueue.Requester{Class: class}, 2, 8*mebibyte)
		}
		f.scheduler.Sleep(duration)
		for class, expected := range []float64{0, 0.15, 0.08, 0.70, 0.06, 0.01} {
			actual := float64(f.queue.Status().BusyTimes[class]) / float64(duration)
			if math.Abs(actual-expected) > 0.01 {
				t.Errorf("share of %v = %.3f, expected %.2f", diskqueue.Class(class), actual, expected)
			}
		}
	})
}

func TestSmallReadPassesScans(t *testing.T) {
	runFixture(t, timeddisk.HardDisk, func(f *fixture) {
		for range 64 {
			f.startReaders(newRequester(diskqueue.Scan), 1, 16*mebibyte)
		}
		reads := f.startReaders(newRequester(diskqueue.SmallRead), 1, pageBytes)
		f.scheduler.Sleep(10 * time.Second)
		if actual, expected := slices.Max(reads.values), 70*time.Millisecond; actual > expected {
			t.Errorf("worst latency = %v, expected at most %v", actual, expected)
		}
	})
}

func TestClientsGetEqualTurns(t *testing.T) {
	runFixture(t, timeddisk.HardDisk, func(f *fixture) {
		many := f.startReaders(newRequester(diskqueue.SmallRead), 200, pageBytes)
		few := f.startReaders(newRequester(diskqueue.SmallRead), 3, pageBytes)
		f.scheduler.Sleep(10 * time.Second)
		if len(few.values) < len(many.values)*9/10 {
			t.Errorf("clients with 3 and 200 tasks completed %d and %d reads, expected equal counts", len(few.values), len(many.values))
		}
	})
}

func TestDepthFollowsTheDevice(t *testing.T) {
	array := timeddisk.HardDisk
	array.ChannelCount = 12
	for _, testCase := range []struct {
		name                        string
		model                       timeddisk.Model
		minReadsPerSecond, maxDepth int
	}{{"hard disk", timeddisk.HardDisk, 120, 2}, {"array", array, 1400, 40}, {"SSD", timeddisk.SSD, 270_000, 256}} {
		runFixture(t, testCase.model, func(f *fixture) {
			reads := f.startReaders(newRequester(diskqueue.SmallRead), 256, pageBytes)
			f.scheduler.Sleep(300 * time.Millisecond)
			reads.values = nil
			f.scheduler.Sleep(time.Second / 4)
			if rate := 4 * len(reads.values); rate < testCase.minReadsPerSecond || f.disk.MaxDepth > testCase.maxDepth {
				t.Errorf("%d reads/s at depth %d, expected %+v", rate, f.disk.MaxDepth, testCase)
			}
		})
	}
}

func TestDepthFallsWhenTheDeviceBecomesSlow(t *testing.T) {
	model := timeddisk.Model{SeekTime: 50 * time.Microsecond, BytesPerSecond: 1e9, ChannelCount: 1}
	runFixture(t, model, func(f *fixture) {
		f.startReaders(newRequester(diskqueue.SmallRead), 100, pageBytes)
		f.scheduler.Sleep(200 * time.Millisecond)
		f.disk.Model = timeddisk.HardDisk
		f.scheduler.Sleep(time.Second)
		f.disk.MaxDepth = 0
		f.scheduler.Sleep(time.Second)
		if f.disk.MaxDepth > 2 || !f.queue.Status().IsSeekLimited {
			t.Errorf("depth=%d status=%+v, expected a seek-limited disk at depth 2", f.disk.MaxDepth, f.queue.Status())
		}
	})
}

func TestSequentialSmallReadsDoNotWidenTheWindow(t *testing.T) {
	runFixture(t, timeddisk.HardDisk, func(f *fixture) {
		file := f.openFile("/pack", filesystem.Direct)
		for index := range int64(10_000) {
			_, err := f.queue.ReadAt(newRequester(diskqueue.SmallRead), file, scratch[:pageBytes], index*pageBytes)
			f.expectNoError(err)
		}
		f.startReaders(newRequester(diskqueue.SmallRead), 100, pageBytes)
		f.scheduler.Sleep(time.Second)
		if f.disk.MaxDepth > 2 {
			t.Errorf("depth = %d, expected at most 2", f.disk.MaxDepth)
		}
	})
}

func TestLongQueueRefusesOnlyTheClientThatFillsIt(t *testing.T) {
	runFixture(t, timeddisk.HardDisk, func(f *fixture) {
		const readCount = 2000
		file, greedy, refusalCount := f.openFile("/pack", 0), newRequester(diskqueue.SmallRead), 0
		f.process.Go(func() {
			f.scheduler.Sleep(time.Millisecond)
			if refusalCount < readCount/2 {
				t.Errorf("%d of %d reads were refused at once, expected most", refusalCount, readCount)
			}
			f.expectNoError(f.readRandom(newRequester(diskqueue.SmallRead), file, pageBytes))
			f.expectNoError(f.readRandom(diskqueue.Requester{Class: diskqueue.SmallRead}, file, pageBytes))
		})
		// The accepted reads wait for longer than the stall timeout, and none fails.
		duration := f.measureTime(func() {
			f.runParallel(readCount, func(int) {
				if err := f.readRandom(greedy, file, pageBytes); errors.Is(err, diskqueue.ErrOverloaded) {
					refusalCount++
				} else {
					f.expectNoError(err)
				}
			})
		})
		if duration < 3*time.Second || duration > 5*time.Second {
			t.Errorf("the accepted reads took %v, expected about 4s", duration)
		}
	})
}

func TestCanceledWorkIsDropped(t *testing.T) {
	for _, flags := range []filesystem.Flags{0, filesystem.Direct} {
		runFixture(t, timeddisk.HardDisk, func(f *fixture) {
			const readCount = 40
			file, connection, droppedCount := f.openFile("/pack", flags), newRequester(diskqueue.Scan), 0
			f.scheduler.After(time.Millisecond, connection.Caller.Cancel)
			f.runParallel(readCount, func(int) {
				if errors.Is(f.readRandom(connection, file, 16*mebibyte), diskqueue.ErrCanceled) {
					droppedCount++
				}
			})
			if droppedCount != readCount || f.disk.RequestCount != 1 || f.queue.Status().WaitingCount != 0 {
				t.Errorf("flags=%d: dropped %d of %d reads after %d device requests, expected all after 1", flags, droppedCount, readCount, f.disk.RequestCount)
			}
		})
	}
}

func TestHungDiskRefusesClientsUntilItRecovers(t *testing.T) {
	runFixture(t, timeddisk.HardDisk, func(f *fixture) {
		file := f.openFile("/pack", 0)
		f.disk.IsHung = true
		expectRefusal := func(int) {
			if err := f.readRandom(newRequester(diskqueue.SmallRead), file, pageBytes); !errors.Is(err, diskqueue.ErrStalled) {
				t.Errorf("error = %v, expected %v", err, diskqueue.ErrStalled)
			}
		}
		scrubs := f.startReaders(diskqueue.Requester{Class: diskqueue.Scrub}, 3, mebibyte)
		first := f.measureTime(func() { f.runParallel(10, expectRefusal) })
		later := f.measureTime(func() { expectRefusal(0) })
		if first > 3*time.Second || later > time.Microsecond {
			t.Errorf("refusals took %v and then %v, expected under 3s and then no time", first, later)
		}
		f.disk.IsHung = false
		f.scheduler.Sleep(time.Second)
		f.expectNoError(f.readRandom(newRequester(diskqueue.SmallRead), file, pageBytes))
		if len(scrubs.values) == 0 {
			t.Error("the server's own reads did not resume")
		}
	})
}

func TestSlowDiskTakesOneClientAtATime(t *testing.T) {
	runFixture(t, timeddisk.HardDisk, func(f *fixture) {
		file := f.openFile("/pack", 0)
		countRefusals := func() (count int) {
			f.expectNoError(f.readRandom(newRequester(diskqueue.SmallRead), file, pageBytes))
			f.expectNoError(f.readRandom(newRequester(diskqueue.SmallRead), file, pageBytes))
			f.runParallel(10, func(int) {
				if errors.Is(f.readRandom(newRequester(diskqueue.SmallRead), file, pageBytes), diskqueue.ErrStalled) {
					count++
				}
			})
			return count
		}
		f.disk.SeekTime = time.Second
		slowCount := countRefusals()
		f.disk.Model = timeddisk.HardDisk
		if recoveredCount := countRefusals(); slowCount != 9 || recoveredCount != 0 {
			t.Errorf("refused %d of 10 reads while slow and %d afterwards, expected 9 and 0", slowCount, recoveredCount)
		}
	})
}

func TestClientLeavesAHungFastLogDisk(t *testing.T) {
	runFixture(t, timeddisk.SSD, func(f *fixture) {
		file := f.openFile("/segment", 0)
		for range 200 {
			f.expectNoError(f.readRandom(newRequester(diskqueue.SmallRead), file, pageBytes))
		}
		if f.queue.Status().IsSeekLimited {
			t.Error("the disk was not measured as fast")
		}
		f.disk.IsHung = true
		f.process.Go(func() {
			f.scheduler.Sleep(3 * time.Second)
			f.disk.IsHung = false
		})
		if err := f.readRandom(newRequester(diskqueue.SmallRead), file, pageBytes); !errors.Is(err, diskqueue.ErrStalled) {
			t.Errorf("error = %v, expected %v", err, diskqueue.ErrStalled)
		}
	})
}

func TestLookupLeavesAHungArchiveDisk(t *testing.T) {
	for _, flags := range []filesystem.Flags{0, filesystem.Direct} {
		for _, model := range []timeddisk.Model{timeddisk.HardDisk, timeddisk.SSD} {
			runFixture(t, model, func(f *fixture) {
				f.queue.MarkArchive()
				file, lookup := f.openFile("/pack", flags), diskqueue.Requester{Class: diskqueue.Live}
				for range 20 {
					f.expectNoError(f.readRandom(lookup, file, pageBytes))
				}
				f.disk.IsHung = true
				if err := f.readRandom(lookup, file, pageBytes); !errors.Is(err, diskqueue.ErrStalled) {
					t.Errorf("flags=%d model=%+v: error = %v, expected %v", flags, model, err, diskqueue.ErrStalled)
				}
				f.disk.IsHung = false
				f.scheduler.Sleep(time.Second)
				f.expectNoError(f.readRandom(lookup, file, pageBytes))
			})
		}
	}
}
