package spool_test

import (
	"bytes"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/filelock"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/client/spool"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/spooltest"
)

const (
	fixturePath  = "testdata/version-1.spool"
	firstSegment = "0000000000000001.spool"
)

var writesFixture = flag.Bool("write-fixture", false, "write "+fixturePath)

func newConfig(directory spool.Directory, writer byte) spool.Config {
	return spool.Config{Directory: directory, ClusterID: "cluster", Prefix: "lab/camera", Writer: record.Digest{writer}, SegmentBytes: 4000}
}

func requireSuccess(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// storedPart is a part with its payload.
type storedPart struct {
	request record.RequestID
	layout  record.Part
	payload string
}

func appendPart(s *spool.Spool, part storedPart) error {
	payload := []byte(part.payload)
	return s.Append(&spool.Entry{Request: part.request, Part: part.layout, Length: uint64(len(payload)), Checksum: checksum.Compute(payload)}, payload)
}

func readParts(s *spool.Spool, entries []spool.Entry) (parts []storedPart, err error) {
	for _, entry := range entries {
		payload := make([]byte, entry.Length)
		if err := s.Read(&entry, payload); err != nil {
			return nil, err
		}
		parts = append(parts, storedPart{entry.Request, entry.Part, string(payload)})
	}
	return parts, nil
}

var fixtureParts = []storedPart{
	{record.RequestID{Writer: record.Digest{1}, Sequence: 1}, record.Part{Continues: true}, "first "},
	{record.RequestID{Writer: record.Digest{1}, Sequence: 2}, record.Part{}, "frame"},
	{record.RequestID{Writer: record.Digest{1}, Sequence: 3}, record.Part{Frames: []record.FrameRun{{Length: 2, Count: 3}}}, "aabbcc"},
}

func TestFixtureOfVersion1Opens(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "spool")
	directory := spool.SelectDirectory(t.Context(), path)
	s, _, _, err := spool.Open(newConfig(directory, 1))
	requireSuccess(t, err)
	if _, _, _, err := spool.Open(newConfig(directory, 2)); !errors.Is(err, filelock.ErrLocked) {
		t.Errorf("error of a second writer = %v, expected %v", err, filelock.ErrLocked)
	}
	for _, part := range fixtureParts {
		requireSuccess(t, appendPart(s, part), s.Sync())
	}
	written, err := os.ReadFile(filepath.Join(path, firstSegment))
	requireSuccess(t, err, s.Close())
	if *writesFixture {
		requireSuccess(t, os.WriteFile(fixturePath, written, 0o644))
	}
	if fixture, err := os.ReadFile(fixturePath); err != nil || !bytes.Equal(written, fixture) {
		t.Fatalf("segment = %x, expected %x, %v; a change needs a new version", written, fixture, err)
	}
	s, entries, firstFrame, err := spool.Open(newConfig(directory, 2))
	requireSuccess(t, err)
	defer s.Close()
	actual, err := readParts(s, entries)
	expectedEnd := spool.Position{Next: record.RequestID{Writer: record.Digest{2}, Sequence: 1}, NextFrame: 4, Predecessor: fixtureParts[2].request}
	if err != nil || !reflect.DeepEqual(actual, fixtureParts) || firstFrame != 0 || s.End() != expectedEnd {
		t.Errorf("parts = %+v, %v from frame %d to %+v; expected %+v from 0 to %+v", actual, err, firstFrame, s.End(), fixtureParts, expectedEnd)
	}
}

// TestPowerLossKeepsAPrefixOfWholeFrames requires every synced frame, and no part of an incomplete one.
func TestPowerLossKeepsAPrefixOfWholeFrames(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk := memoryfilesystem.New()
		var written []storedPart
		syncedCount := 0
		for writer := range byte(4) {
			s, entries, _, err := spool.Open(newConfig(spooltest.Directory{FileSystem: disk, Path: "/spool"}, writer+1))
			if err != nil {
				t.Fatalf("seed=%d: %v", seed, err)
			}
			actual, err := readParts(s, entries)
			count := len(actual)
			if err != nil || count < syncedCount || count > len(written) || count > 0 && (!reflect.DeepEqual(actual, written[:count]) || actual[count-1].layout.Continues) {
				t.Fatalf("seed=%d: %d parts, %v; expected whole frames with %d to %d of the written parts", seed, count, err, syncedCount, len(written))
			}
			written, syncedCount = actual, count
			wholeCount := count
			for sequence := range random.Uint64N(12) {
				payload := bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(2000))
				part := storedPart{record.RequestID{Writer: record.Digest{writer + 1}, Sequence: sequence + 1}, record.Part{Continues: random.IntN(3) == 0}, string(payload)}
				requireSuccess(t, appendPart(s, part))
				written = append(written, part)
				if !part.layout.Continues {
					wholeCount = len(written)
				}
				if random.IntN(4) == 0 {
					requireSuccess(t, s.Sync())
					syncedCount = wholeCount
				}
			}
			if random.IntN(3) > 0 {
				disk.Crash(random)
			}
			disk.Restart()
		}
	}
}

func TestRecoveredFramesAreDurableAfterAFailedSync(t *testing.T) {
	disk := memoryfilesystem.New()
	directory := spooltest.Directory{FileSystem: disk, Path: "/spool"}
	s, _, _, err := spool.Open(newConfig(directory, 1))
	requireSuccess(t, err, appendPart(s, fixtureParts[0]), appendPart(s, fixtureParts[1]))
	disk.Hook = func(memoryfilesystem.Operation, string) error { return syscall.EIO }
	if err := s.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Sync = %v, expected the injected error", err)
	}
	disk.Hook = nil
	disk.Restart()
	for writer := range byte(2) {
		if _, entries, _, err := spool.Open(newConfig(directory, writer+2)); err != nil || len(entries) != 2 {
			t.Fatalf("start %d has %d parts, %v; expected 2", writer, len(entries), err)
		}
		disk.Crash(nil)
	}
}

func FuzzOpen(f *testing.F) {
	fixture, err := os.ReadFile(fixturePath)
	requireSuccess(f, err)
	f.Add(fixture)
	f.Fuzz(func(t *testing.T, segment []byte) {
		disk := memoryfilesystem.New()
		requireSuccess(t, disk.MakeDirectory("/spool"), filesystem.WriteFileAtomically(disk, "/spool/"+firstSegment, segment))
		s, entries, _, err := spool.Open(newConfig(spooltest.Directory{FileSystem: disk, Path: "/spool"}, 9))
		if errors.Is(err, spool.ErrCorrupt) || errors.Is(err, spool.ErrForeign) {
			return
		}
		requireSuccess(t, err)
		_, err = readParts(s, entries)
		requireSuccess(t, err)
	})
}
