package spool_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/client/spool"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

func openLocalSpool(t *testing.T, path string, writer byte) *spool.Spool {
	t.Helper()
	s, err := spool.Open(newConfig(spool.SelectDirectory(t.Context(), path), writer))
	requireSuccess(t, err)
	return s
}

func appendFrames(t *testing.T, s *spool.Spool, count int) {
	t.Helper()
	for range count {
		requireSuccess(t, appendPart(s, storedPart{s.End().Next, record.Part{StartsFrame: true}, "frame"}), s.Sync())
	}
}

// backUpFiles returns a function that writes the present content of each of names over its file, and sets its modification time.
func backUpFiles(t *testing.T, path string, names ...string) (restore func(time.Time)) {
	t.Helper()
	contents := map[string][]byte{}
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(path, name))
		requireSuccess(t, err)
		contents[filepath.Join(path, name)] = content
	}
	return func(modified time.Time) {
		for file, content := range contents {
			requireSuccess(t, os.WriteFile(file, content, 0o600), os.Chtimes(file, modified, modified))
		}
	}
}

func TestBackupOverItsSpoolEndsWithItsLastWholeFrame(t *testing.T) {
	testCases := []struct {
		name        string
		files       []string
		timeOffset  time.Duration
		expectedEnd uint64
	}{
		{"copy that keeps times", []string{firstSegment}, -time.Hour, 2},
		{"copy that sets times", []string{firstSegment, "lock"}, time.Hour, 2},
		{"truncation", []string{firstSegment}, time.Hour, 4},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			if len(testCase.files) > 1 && runtime.GOOS != "linux" {
				t.Skip("only Linux has the lock in its identity")
			}
			path := t.TempDir()
			s := openLocalSpool(t, path, 1)
			appendFrames(t, s, 2)
			restore := backUpFiles(t, path, testCase.files...)
			appendFrames(t, s, 2)
			requireSuccess(t, s.Close())
			restore(time.Now().Add(testCase.timeOffset))
			// This changes the ctime, as a recursive chown does.
			for _, name := range []string{firstSegment, "marks", "lock"} {
				requireSuccess(t, os.Chmod(filepath.Join(path, name), 0o660))
			}
			for writer := byte(2); writer <= 3; writer++ {
				s = openLocalSpool(t, path, writer)
				parts, damage, err := readParts(s)
				if err != nil || s.End().NextFrame != testCase.expectedEnd || len(parts) != 2 || (damage != nil) != (testCase.expectedEnd > 2) {
					t.Errorf("next frame = %d with %d parts, %v, %v; expected %d with 2", s.End().NextFrame, len(parts), damage, err, testCase.expectedEnd)
				}
				requireSuccess(t, s.Close())
			}
		})
	}
}

func TestRestoredSegmentCountsAsStoredOnlyIfItWasDeleted(t *testing.T) {
	for _, expectedCount := range []uint64{0, 4} {
		path := t.TempDir()
		s := openLocalSpool(t, path, 1)
		appendFrames(t, s, 2)
		restore := backUpFiles(t, path, firstSegment, "marks")
		appendFrames(t, s, 2)
		requireSuccess(t, s.Close())
		s = openLocalSpool(t, path, 2)
		appendFrames(t, s, 1)
		requireSuccess(t, s.Trim(expectedCount, false, false), s.Close())
		restore(time.Now().Add(-time.Hour))
		s = openLocalSpool(t, path, 3)
		if s.StoredCount() != expectedCount || s.End().NextFrame != 5 {
			t.Errorf("stored count = %d and next frame = %d, expected %d and 5", s.StoredCount(), s.End().NextFrame, expectedCount)
		}
		requireSuccess(t, s.Close())
	}
}

func TestTombstoneOfALaterSegmentCoversNoNewSegment(t *testing.T) {
	path := t.TempDir()
	requireSuccess(t, os.WriteFile(filepath.Join(path, "deleted-0000000000000001"), nil, 0o600))
	for writer := byte(1); writer <= 3; writer++ {
		s := openLocalSpool(t, path, writer)
		if s.StoredCount() != 0 {
			t.Errorf("writer %d: stored count = %d, expected 0", writer, s.StoredCount())
		}
		appendFrames(t, s, 1)
		requireSuccess(t, s.Close())
	}
}

func TestStoredCountOfTheOriginalCoversNoNewFrameOfACopy(t *testing.T) {
	path := filepath.Join(t.TempDir(), "spool")
	s := openLocalSpool(t, path, 1)
	appendFrames(t, s, 2)
	restore := backUpFiles(t, path, firstSegment)
	appendFrames(t, s, 5)
	s.RecordStored(6)
	requireSuccess(t, s.Close())
	restore(time.Now())
	requireSuccess(t, os.CopyFS(path+"-copy", os.DirFS(path)))
	for writer := byte(2); writer <= 3; writer++ {
		s = openLocalSpool(t, path+"-copy", writer)
		if s.StoredCount() != 2 {
			t.Errorf("writer %d: stored count = %d, expected 2", writer, s.StoredCount())
		}
		appendFrames(t, s, 3)
		requireSuccess(t, s.Close())
	}
}

func TestOldMarksCoverNoDeletedSegment(t *testing.T) {
	for _, isHeaderDamaged := range []bool{false, true} {
		path := t.TempDir()
		s := openLocalSpool(t, path, 1)
		appendFrames(t, s, 2)
		restore := backUpFiles(t, path, "marks")
		requireSuccess(t, s.Trim(2, true, false))
		appendFrames(t, s, 2)
		requireSuccess(t, s.Close())
		restore(time.Now())
		expectedCount := uint64(2)
		if isHeaderDamaged {
			file, err := os.OpenFile(filepath.Join(path, "0000000000000002.spool"), os.O_WRONLY, 0)
			requireSuccess(t, err)
			_, err = file.Write(make([]byte, 100))
			requireSuccess(t, err, file.Close())
			expectedCount = 0
		}
		s = openLocalSpool(t, path, 2)
		if s.StoredCount() != expectedCount {
			t.Errorf("is_header_damaged=%t: stored count = %d, expected %d", isHeaderDamaged, s.StoredCount(), expectedCount)
		}
		requireSuccess(t, s.Close())
	}
}

func TestSegmentsOfTwoHistoriesAreRefused(t *testing.T) {
	path, otherPath := t.TempDir(), t.TempDir()
	s, other := openLocalSpool(t, path, 1), openLocalSpool(t, otherPath, 2)
	appendFrames(t, s, 5)
	appendFrames(t, other, 2)
	requireSuccess(t, s.Close(), other.Trim(2, true, true), other.Close())
	const name = "0000000000000002.spool"
	requireSuccess(t, os.Rename(filepath.Join(otherPath, name), filepath.Join(path, name)))
	if _, err := spool.Open(newConfig(spool.SelectDirectory(t.Context(), path), 3)); !errors.Is(err, spool.ErrCorrupt) {
		t.Errorf("error = %v, expected %v", err, spool.ErrCorrupt)
	}
}
