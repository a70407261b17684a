package streamwriter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/spooltest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	spoolPath      = "/spool"
	testSpoolBytes = 256 << 10
	marksBytes     = 136
)

func (c *fakeCluster) newSpoolConfig(disk *memoryfilesystem.FileSystem) Config {
	config := c.newConfig()
	config.Spool = &SpoolConfig{Directory: spooltest.Directory{FileSystem: disk, Path: spoolPath}, Path: spoolPath, ClusterID: "cluster", LimitBytes: testSpoolBytes, FullDiskTimeout: time.Minute}
	return config
}

func waitForOutage(ctx context.Context, _ *record.Record) error {
	<-ctx.Done()
	return ctx.Err()
}

// runUntilStep continues frames with a new writer, whose disk fails every operation from number lastStep on. If
// isSingleError, only that one fails. It reports whether the writer has reached that step.
func (c *fakeCluster) runUntilStep(disk *memoryfilesystem.FileSystem, frames [][]byte, lastStep int, isSingleError bool) (isStopped bool) {
	var mutex sync.Mutex
	stepCount := 0
	disk.Hook = func(memoryfilesystem.Operation, string) error {
		time.Sleep(100 * time.Nanosecond)
		mutex.Lock()
		defer mutex.Unlock()
		stepCount++
		if stepCount == lastStep || stepCount > lastStep && !isSingleError {
			return syscall.EIO
		}
		return nil
	}
	w, err := Open(c.t.Context(), c.newSpoolConfig(disk))
	if err == nil {
		err = errors.Join(writeFrames(w, frames[w.NextFrame():]), w.Close())
	}
	if err != nil && !errors.Is(err, syscall.EIO) {
		c.t.Fatalf("error = %v, expected only the injected one", err)
	}
	return stepCount >= lastStep
}

// TestEveryFrameIsStoredOnceAfterACrashAtEachStep stops a writer at each operation of its spool, and the next two at random ones.
// The caller continues with NextFrame, so a frame that was sent before it was durable would be stored twice.
func TestEveryFrameIsStoredOnceAfterACrashAtEachStep(t *testing.T) {
	frames := drawFrames(rand.New(rand.NewPCG(1, 0)), 30)
	for _, fault := range []string{"kill", "power loss", "I/O error"} {
		for step, isStopped := 1, true; isStopped && !t.Failed(); step++ {
			synctest.Test(t, func(t *testing.T) {
				defer func() {
					if t.Failed() {
						t.Logf("fault=%q step=%d", fault, step)
					}
				}()
				random := rand.New(rand.NewPCG(uint64(step), 1))
				c, disk := newFakeCluster(t), memoryfilesystem.New()
				c.beforeStore = delayRandomly
				isStopped = c.runUntilStep(disk, frames, step, fault == "I/O error")
				for restart := range 3 {
					if fault == "power loss" || restart > 0 && random.IntN(2) == 0 {
						disk.Crash(random)
					}
					disk.Restart()
					if visible := c.readFrames(); len(visible) > len(frames) {
						t.Fatalf("%d frames are visible, expected at most %d", len(visible), len(frames))
					} else {
						c.expectFrames(frames[:len(visible)])
					}
					c.runUntilStep(disk, frames, [...]int{1 + random.IntN(40), 1 + random.IntN(200), 1 << 30}[restart], false)
				}
				c.expectFrames(frames)
				if files := disk.ListFiles(spoolPath); len(c.acknowledged) != len(frames) || len(files) != 3 || disk.UsedBytes(spoolPath) > 100+marksBytes {
					t.Errorf("%d frames are acknowledged and the spool has %q, expected all, the marks, the tombstone and one empty segment", len(c.acknowledged), files)
				}
			})
		}
	}
}

// fillSpool leaves frames in the spool, none of which is stored.
func (c *fakeCluster) fillSpool(disk *memoryfilesystem.FileSystem, frames [][]byte) {
	c.beforeStore = waitForOutage
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	w := c.openWriter(ctx, c.newSpoolConfig(disk))
	for _, frame := range frames {
		requireSuccess(c.t, w.WriteFrame(frame))
		synctest.Wait()
	}
	cancel()
	<-w.Done()
	c.beforeStore = delayRandomly
}

func TestClonedSpoolReusesNoNumber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, disk := newFakeCluster(t), memoryfilesystem.New()
		c.fillSpool(disk, [][]byte{{1}, {2}})
		clone := disk.Snapshot(spoolPath)
		for _, frame := range []byte{3, 4} {
			disk.Restore(spoolPath, clone)
			w := c.openWriter(t.Context(), c.newSpoolConfig(disk))
			if actual := w.NextFrame(); actual != 2 {
				t.Errorf("next frame = %d, expected 2", actual)
			}
			requireSuccess(t, w.WriteFrame([]byte{frame}), w.Close())
		}
		clear(c.acknowledged)
		c.expectFrames([][]byte{{1}, {2}, {3}, {4}})
	})
}

func TestSpoolIsLockedAndBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, disk := newFakeCluster(t), memoryfilesystem.New()
		w := c.openWriter(t.Context(), c.newSpoolConfig(disk))
		if _, err := Open(t.Context(), c.newSpoolConfig(disk)); !errors.Is(err, protocol.Unavailable) || !strings.Contains(err.Error(), "another writer") {
			t.Errorf("error of a second writer = %v, expected one about the first", err)
		}
		requireSuccess(t, w.WriteFrame([]byte{1}), w.Close())
		otherPrefix, otherCluster := c.newSpoolConfig(disk), c.newSpoolConfig(disk)
		otherPrefix.Prefix = "other"
		otherCluster.Spool.ClusterID = "other"
		for _, config := range []Config{otherPrefix, otherCluster} {
			if _, err := Open(t.Context(), config); !errors.Is(err, protocol.InvalidArgument) {
				t.Errorf("error of a foreign writer = %v, expected invalid argument", err)
			}
		}
	})
}

func TestFullSpoolBlocksAndDropsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, disk := newFakeCluster(t), memoryfilesystem.New()
		release := make(chan error)
		c.beforeStore = holdPart(1, release)
		w := c.openWriter(t.Context(), c.newSpoolConfig(disk))
		if err := w.WriteFrame(make([]byte, testSpoolBytes+1)); !errors.Is(err, protocol.TooLarge) {
			t.Errorf("error of a frame above the limit = %v, expected too large", err)
		}
		frames := append(drawFrames(rand.New(rand.NewPCG(2, 0)), 200), make([]byte, testSpoolBytes))
		result := make(chan error, 1)
		go func() { result <- writeFrames(w, frames) }()
		synctest.Wait()
		if usedBytes := disk.UsedBytes(spoolPath); len(result) > 0 || usedBytes > testSpoolBytes*17/16 || len(c.warnings) != 1 {
			t.Errorf("the spool has %d bytes with the warnings %v, expected a blocked write at %d", usedBytes, c.warnings, testSpoolBytes)
		}
		close(release)
		requireSuccess(t, <-result, w.Close())
		c.expectFrames(frames)
	})
}

func TestFullDiskFailsTheStreamAndKeepsItsFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, disk := newFakeCluster(t), memoryfilesystem.New()
		frames := [][]byte{make([]byte, 30_000), {1}}
		c.fillSpool(disk, frames)
		disk.SetCapacity(spoolPath, 40_000)
		c.beforeStore = waitForOutage
		w := c.openWriter(t.Context(), c.newSpoolConfig(disk))
		if err := errors.Join(w.WriteFrame(make([]byte, 30_000)), w.Close()); !errors.Is(err, protocol.NoSpace) {
			t.Errorf("error = %v, expected no space", err)
		}
		c.beforeStore = nil
		requireSuccess(t, c.openWriter(t.Context(), c.newSpoolConfig(disk)).Close())
		c.expectFrames(frames)
	})
}

// TestFullDiskDrainsWhileFramesArrive restarts a writer with its producer on a disk that an outage has filled.
func TestFullDiskDrainsWhileFramesArrive(t *testing.T) {
	for _, capacityBytes := range []uint64{9000, 20_000, 100_000} {
		synctest.Test(t, func(t *testing.T) {
			c, disk := newFakeCluster(t), memoryfilesystem.New()
			var frames [][]byte
			for number := range 100 {
				frames = append(frames, bytes.Repeat([]byte{byte(number)}, 3000))
			}
			disk.SetCapacity(spoolPath, capacityBytes)
			c.beforeStore = waitForOutage
			w := c.openWriter(t.Context(), c.newSpoolConfig(disk))
			if err := errors.Join(writeFrames(w, frames), w.Close()); !errors.Is(err, protocol.NoSpace) {
				t.Fatalf("error during the outage = %v, expected no space", err)
			}
			c.beforeStore = delayRandomly
			w = c.openWriter(t.Context(), c.newSpoolConfig(disk))
			requireSuccess(t, writeFrames(w, frames[w.NextFrame():]), w.Close())
			c.expectFrames(frames)
		})
	}
}

// TestDiskThatFillsInsideAFrameDrains has room for less than a segment and a frame, and loses power at each operation.
func TestDiskThatFillsInsideAFrameDrains(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	var frames [][]byte
	for _, sizeBytes := range []int{1, 13_000, 12_000, 3000, 13_000} {
		frames = append(frames, make([]byte, sizeBytes))
		_, _ = rand.NewChaCha8([32]byte{byte(len(frames))}).Read(frames[len(frames)-1])
	}
	for step, isStopped := 1, true; isStopped && !t.Failed(); step++ {
		synctest.Test(t, func(t *testing.T) {
			c, disk := newFakeCluster(t), memoryfilesystem.New()
			disk.SetCapacity(spoolPath, 20_000)
			isStopped = c.runUntilStep(disk, frames, step, false)
			disk.Crash(random)
			disk.Restart()
			c.runUntilStep(disk, frames, 1<<30, false)
			c.expectFrames(frames)
		})
	}
}

func TestBacklogOfASpoolStaysWithinTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, disk := newFakeCluster(t), memoryfilesystem.New()
		c.beforeStore = waitForOutage
		const frameCount = 500
		for range 2 {
			ctx, cancel := context.WithCancel(t.Context())
			config := c.newSpoolConfig(disk)
			config.Spool.LimitBytes = 1 << 30
			w := c.openWriter(ctx, config)
			for range frameCount - w.NextFrame() {
				requireSuccess(t, w.WriteFrame([]byte{1}))
				synctest.Wait()
			}
			synctest.Wait()
			if actual, limit := len(w.ledger.parts), MinWindowBytes/partOverheadBytes; actual == 0 || actual > limit {
				t.Errorf("%d parts are in memory, expected 1 to %d", actual, limit)
			}
			cancel()
			<-w.Done()
		}
	})
}

// damageSpool calls check after a flip in each byte but the zeros of large frames, and after truncations and the deletion of each file.
func damageSpool(disk *memoryfilesystem.FileSystem, check func(description string, isFlip bool)) {
	intact := disk.Snapshot(spoolPath)
	for _, path := range disk.ListFiles(spoolPath) {
		content := disk.Content(path)
		for offset := range content {
			if offset%1000 != 0 && bytes.HasPrefix(content[offset:], make([]byte, 100)) {
				continue
			}
			disk.FlipBit(path, int64(offset))
			check(fmt.Sprintf("flip at offset %d of %s", offset, path), true)
			disk.Restore(spoolPath, intact)
			if offset%7 != 0 {
				continue
			}
			disk.Truncate(path, int64(offset))
			check(fmt.Sprintf("truncation at offset %d of %s", offset, path), false)
			disk.Restore(spoolPath, intact)
		}
		disk.Delete(path)
		check("deletion of "+path, false)
		disk.Restore(spoolPath, intact)
	}
}

// The frame of zeros has two parts.
var damagedFrames = [][]byte{[]byte("first"), make([]byte, 9000), []byte("third"), []byte("fourth"), []byte("last")}

// TestDamageToAStoredFrameIsHarmless has frames that are acknowledged, but not deleted yet.
func TestDamageToAStoredFrameIsHarmless(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stored, disk := newFakeCluster(t), memoryfilesystem.New()
		w := stored.openWriter(t.Context(), stored.newSpoolConfig(disk))
		for _, frame := range damagedFrames {
			requireSuccess(t, w.WriteFrame(frame), w.Flush())
		}
		killed := disk.Snapshot(spoolPath)
		requireSuccess(t, w.Close())
		disk.Restore(spoolPath, killed)
		damageSpool(disk, func(description string, _ bool) {
			c := newFakeCluster(t)
			c.content, c.records = slices.Clone(stored.content), slices.Clone(stored.records)
			c.writerCount, c.hasDamagedSpool = 1, true
			w := c.openWriter(t.Context(), c.newSpoolConfig(disk))
			nextFrame := w.NextFrame()
			if err := errors.Join(w.WriteFrame([]byte("new")), w.Close()); err != nil || nextFrame != uint64(len(damagedFrames)) {
				t.Fatalf("%s: next frame = %d, error = %v; expected %d and none", description, nextFrame, err, len(damagedFrames))
			}
			c.expectFrames(append(slices.Clip(damagedFrames), []byte("new")))
		})
	})
}

// TestSpoolGivesUpOnlyDamagedFrames requires that each frame is either read, or named by the error of the first run.
func TestSpoolGivesUpOnlyDamagedFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outage, disk := newFakeCluster(t), memoryfilesystem.New()
		outage.fillSpool(disk, damagedFrames[:3])
		outage.fillSpool(disk, damagedFrames[3:])
		damageSpool(disk, func(description string, isFlip bool) {
			c := newFakeCluster(t)
			c.writerCount, c.hasDamagedSpool = 2, true
			w := c.openWriter(t.Context(), c.newSpoolConfig(disk))
			var first, last int
			expected := slices.Clone(damagedFrames)
			if err := w.Close(); err != nil {
				_, frames, _ := strings.Cut(err.Error(), "frames ")
				if _, scanError := fmt.Sscanf(frames, "%d to %d are", &first, &last); scanError != nil || !errors.Is(err, protocol.DataLost) || isFlip && first != last {
					t.Fatalf("%s: error = %v, expected data lost with the damaged frames", description, err)
				}
				expected = slices.Delete(expected, first, last+1)
				if len(c.acknowledged) != first || len(c.warnings) == 0 {
					t.Fatalf("%s: %d frames are acknowledged with the warnings %v, expected %d and a warning", description, len(c.acknowledged), c.warnings, first)
				}
			}
			if actual := c.readIntactFrames(); !slices.EqualFunc(actual, expected, bytes.Equal) {
				t.Fatalf("%s: frames = %.8q, expected %.8q", description, actual, expected)
			}
			w = c.openWriter(t.Context(), c.newSpoolConfig(disk))
			nextFrame := w.NextFrame()
			if err := errors.Join(w.WriteFrame([]byte("new")), w.Close()); err != nil || nextFrame != uint64(len(damagedFrames)) {
				t.Fatalf("%s: next frame of the second run = %d, error = %v; expected %d and none", description, nextFrame, err, len(damagedFrames))
			}
			if actual := c.readIntactFrames(); !slices.EqualFunc(actual, append(expected, []byte("new")), bytes.Equal) {
				t.Fatalf("%s: frames after the second run = %.8q, expected %.8q", description, actual, expected)
			}
		})
	})
}

func TestSpoolSendsMostOfTheWindowAndStillTakesFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.beforeStore = waitForOutage
		ctx, cancel := context.WithCancel(t.Context())
		w := c.openWriter(ctx, c.newSpoolConfig(memoryfilesystem.New()))
		for range 3 {
			requireSuccess(t, w.WriteFrame(make([]byte, MinWindowBytes+1)))
		}
		synctest.Wait()
		if w.sendBytes <= MinWindowBytes/2 || w.sendBytes > MinWindowBytes*3/4 {
			t.Errorf("%d bytes are in flight, expected a half to three quarters of the window of %d", w.sendBytes, MinWindowBytes)
		}
		cancel()
		<-w.Done()
	})
}
