package mark

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
)

// A mark takes a hard disk's head away from the log and back, which triples the cost of a sync. A commit record continues the log.
const (
	speedTestName = "speed-test"
	// fastSyncDuration is less than the revolution that any hard disk needs to overwrite a block again.
	fastSyncDuration = 3500 * time.Microsecond
	// One fast sync among maxTestSyncCount suffices, because load only makes them slower.
	maxTestSyncCount = 16
	speedTestTimeout = 500 * time.Millisecond
)

// TestDiskSpeed decides the result of HasSlowDisk. It waits for at most speedTestTimeout, and the test then goes on in the background.
func (s *Set) TestDiskSpeed() {
	disks := slices.DeleteFunc(s.config.Disks.ListUsable(), func(d *disk.Disk) bool { return d.IsArchive })
	s.slowDiskCount.Store(int64(len(disks)))
	var endedCount atomic.Int64
	allEnded := s.config.Runtime.NewSignal()
	for _, d := range disks {
		s.config.Tasks.Start(func() {
			isSlow, err := s.testDisk(d)
			if isSlow {
				s.config.Logger.Info("the log disk syncs like a hard disk, so its chain logs commit records instead of marks", "path", d.Path)
			} else {
				s.slowDiskCount.Add(-1)
			}
			if err != nil {
				s.config.Logger.Warn("the speed test of a log disk failed", "path", d.Path, "error", err)
			}
			if endedCount.Add(1) == int64(len(disks)) {
				allEnded.Notify()
			}
		})
	}
	if len(disks) > 0 {
		allEnded.Wait(context.Background(), speedTestTimeout)
	}
}

// HasSlowDisk reports whether a log disk is too slow for marks, or is still being tested. It affects only speed.
func (s *Set) HasSlowDisk() bool { return s.slowDiskCount.Load() > 0 }

// testDisk takes a disk on which it fails for a fast one, as most are.
func (s *Set) testDisk(d *disk.Disk) (isSlow bool, err error) {
	path := filepath.Join(d.Path, Directory, speedTestName)
	var file filesystem.File
	err = d.CreateIn(func() (err error) {
		if err = d.FileSystem.Remove(path); err == nil {
			file, err = d.FileSystem.Open(path, filesystem.Create|filesystem.Direct)
		}
		return err
	}, Directory)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, file.Close(), d.FileSystem.Remove(path)) }()
	block := buffer.Get(SlotBytes)
	defer block.Release()
	clear(block.Bytes)
	for range maxTestSyncCount {
		start := s.config.Runtime.Now()
		err := filesystem.WriteAndSync(file, [][]byte{block.Bytes}, 0)
		if err != nil || s.config.Runtime.Now().Sub(start) < fastSyncDuration || s.config.Tasks.IsStopped() {
			return false, err
		}
	}
	return true, nil
}
