package spool_test

import (
	"bytes"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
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
	legacyFixturePath = "testdata/version-1.spool"
	fixturePath       = "testdata/version-2.spool"
	marksFixturePath  = "testdata/version-2.marks"
	firstSegment      = "0000000000000001.spool"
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

// readParts returns the intact parts, and the ranges of the damaged frames.
func readParts(s *spool.Spool) (parts []storedPart, damage []spool.DamageError, err error) {
	reader := s.NewReader()
	defer reader.Close()
	for reader.NextFrame() < s.End().NextFrame {
		entry, err := reader.ReadEntry(s.End().NextFrame)
		payload := make([]byte, entry.Length)
		if err == nil {
			err = reader.ReadPayload(&entry, payload)
		}
		if frames, isDamaged := errors.AsType[*spool.DamageError](err); isDamaged {
			damage = append(damage, *frames)
		} else if err != nil {
			return nil, nil, err
		} else {
			parts = append(parts, storedPart{entry.Request, entry.Part, string(payload)})
		}
	}
	return parts, damage, nil
}

var fixtureParts = []storedPart{
	{record.RequestID{Writer: record.Digest{1}, Sequence: 1}, record.Part{Continues: true, StartsFrame: true}, "first "},
	{record.RequestID{Writer: record.Digest{1}, Sequence: 2}, record.Part{}, "frame"},
	{record.RequestID{Writer: record.Digest{1}, Sequence: 3}, record.Part{Frames: []record.FrameRun{{Length: 2, Count: 3}}}, "aabbcc"},
}

// copyFixtures returns a disk whose spool has the fixture at each path, by name.
func copyFixtures(t *testing.T, paths map[string]string) *memoryfilesystem.FileSystem {
	disk := memoryfilesystem.New()
	requireSuccess(t, disk.MakeDirectory("/spool"))
	for name, path := range paths {
		content, err := os.ReadFile(path)
		requireSuccess(t, err, filesystem.WriteFileAtomically(disk, "/spool/"+name, content))
	}
	return disk
}

func openSpool(disk *memoryfilesystem.FileSystem, writer byte) (*spool.Spool, error) {
	return spool.Open(newConfig(spooltest.Directory{FileSystem: disk, Path: "/spool"}, writer))
}

var (
	legacyFixtures = map[string]string{firstSegment: legacyFixturePath}
	fixtures       = map[string]string{firstSegment: fixturePath, "marks": marksFixturePath}
)

type fixedIdentityDirectory struct{ spool.Directory }

func (fixedIdentityDirectory) ReadIdentity() (uint64, error) { return 0, nil }

func (fixedIdentityDirectory) ReadModificationTime(string) (int64, error) { return 1, nil }

func TestWriterMatchesTheFixtures(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "spool")
	directory := fixedIdentityDirectory{spool.SelectDirectory(t.Context(), path)}
	s, err := spool.Open(newConfig(directory, 1))
	requireSuccess(t, err)
	if _, err := spool.Open(newConfig(directory, 2)); !errors.Is(err, filelock.ErrLocked) {
		t.Errorf("error of a second writer = %v, expected %v", err, filelock.ErrLocked)
	}
	for _, part := range fixtureParts {
		requireSuccess(t, appendPart(s, part), s.Sync())
	}
	s.RecordStored(1)
	requireSuccess(t, s.Close())
	for name, fixturePath := range fixtures {
		written, err := os.ReadFile(filepath.Join(path, name))
		requireSuccess(t, err)
		if *writesFixture {
			requireSuccess(t, os.WriteFile(fixturePath, written, 0o644))
		}
		if fixture, err := os.ReadFile(fixturePath); err != nil || !bytes.Equal(written, fixture) {
			t.Errorf("%s = %x, expected %x, %v; a change needs a new version", name, written, fixture, err)
		}
	}
}

func TestFixturesOfEachVersionOpenAndContinue(t *testing.T) {
	added := storedPart{record.RequestID{Writer: record.Digest{2}, Sequence: 1}, record.Part{StartsFrame: true}, "added"}
	for _, paths := range []map[string]string{legacyFixtures, fixtures} {
		disk := copyFixtures(t, paths)
		s, err := openSpool(disk, 2)
		requireSuccess(t, err)
		if expected := (spool.Position{Next: added.request, NextFrame: 4, Predecessor: fixtureParts[2].request}); s.End() != expected {
			t.Errorf("%v: end = %+v, expected %+v", paths, s.End(), expected)
		}
		requireSuccess(t, appendPart(s, added), s.Sync(), s.Close())
		s, err = openSpool(disk, 3)
		requireSuccess(t, err)
		actual, damage, err := readParts(s)
		if expected := append(slices.Clip(fixtureParts), added); err != nil || damage != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%v: parts = %+v, %v, %v; expected %+v", paths, actual, damage, err, expected)
		}
	}
}

func TestDamageToTheLastSyncOfVersion1IsNoTornEnd(t *testing.T) {
	disk := copyFixtures(t, legacyFixtures)
	disk.FlipBit("/spool/"+firstSegment, int64(len(disk.Content("/spool/"+firstSegment))-1))
	s, err := openSpool(disk, 2)
	requireSuccess(t, err)
	actual, damage, err := readParts(s)
	if err != nil || !reflect.DeepEqual(actual, fixtureParts[:2]) || !slices.Equal(damage, []spool.DamageError{{1, 4}}) {
		t.Errorf("parts = %+v, %v, %v; expected the first frame, and damage to frames 1 to 3", actual, damage, err)
	}
}

// TestCopyWithLaterMarksEndsWithItsLastWholeFrame also requires that the same bytes are damage in the original.
func TestCopyWithLaterMarksEndsWithItsLastWholeFrame(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "spool")
		s, err := spool.Open(newConfig(spool.SelectDirectory(t.Context(), path), 1))
		requireSuccess(t, err)
		for _, part := range fixtureParts {
			requireSuccess(t, appendPart(s, part), s.Sync())
		}
		info, err := os.Stat(filepath.Join(path, firstSegment))
		requireSuccess(t, err, s.Close(), os.Truncate(filepath.Join(path, firstSegment), info.Size()-1))
		expectedEnd, expectedDamage := spool.Position{NextFrame: 4, Predecessor: fixtureParts[2].request}, []spool.DamageError{{1, 4}}
		if isCopy {
			requireSuccess(t, os.CopyFS(path+"-copy", os.DirFS(path)))
			path += "-copy"
			expectedEnd, expectedDamage = spool.Position{NextFrame: 1, Predecessor: fixtureParts[1].request}, nil
		}
		for writer := byte(2); writer <= 3; writer++ {
			s, err = spool.Open(newConfig(spool.SelectDirectory(t.Context(), path), writer))
			requireSuccess(t, err)
			expectedEnd.Next = record.RequestID{Writer: record.Digest{writer}, Sequence: 1}
			actual, damage, err := readParts(s)
			if err != nil || s.End() != expectedEnd || !reflect.DeepEqual(actual, fixtureParts[:2]) || !slices.Equal(damage, expectedDamage) {
				t.Errorf("is_copy=%t: end = %+v with %d parts, %v, %v; expected %+v with 2 and %v", isCopy, s.End(), len(actual), damage, err, expectedEnd, expectedDamage)
			}
			requireSuccess(t, s.Close())
		}
	}
}

func TestCopyWithDamageKeepsTheMarkedEnd(t *testing.T) {
	for _, isTruncated := range []bool{false, true} {
		disk, s := writeLargeFrames(t)
		newest := disk.ListFiles("/spool")[2]
		content := disk.Content(newest)
		expectedEnd := s.End()
		if isTruncated {
			s.RecordStored(3)
			content = content[:len(content)-1]
		} else {
			content[bytes.LastIndex(content, []byte("CSP2"))+6] ^= 1
		}
		requireSuccess(t, s.Close(), filesystem.WriteFileAtomically(disk, newest, content))
		s, err := spool.Open(newConfig(spooltest.Directory{FileSystem: disk, Path: "/spool", Identity: 1}, 2))
		requireSuccess(t, err)
		parts, damage, err := readParts(s)
		if err != nil || s.End().NextFrame != 3 || s.End().Predecessor.Sequence != expectedEnd.Next.Sequence-1 || len(parts) != 2 || !slices.Equal(damage, []spool.DamageError{{2, 3}}) {
			t.Errorf("is_truncated=%t: end = %+v with %d parts, %v, %v; expected frame 3 and damage to frame 2", isTruncated, s.End(), len(parts), damage, err)
		}
	}
}

// writeLargeFrames returns a disk whose spool has one segment for each of three frames.
func writeLargeFrames(t *testing.T) (*memoryfilesystem.FileSystem, *spool.Spool) {
	disk := memoryfilesystem.New()
	s, err := openSpool(disk, 1)
	requireSuccess(t, err)
	for range 3 {
		requireSuccess(t, appendPart(s, storedPart{s.End().Next, record.Part{StartsFrame: true}, string(make([]byte, 4000))}), s.Sync())
	}
	return disk, s
}

func TestFinalTrimLeavesNoAcknowledgedFrameToResend(t *testing.T) {
	disk := copyFixtures(t, fixtures)
	s, err := openSpool(disk, 2)
	requireSuccess(t, err, s.Trim(1, true, true), s.Close())
	s, err = openSpool(disk, 3)
	requireSuccess(t, err)
	if parts, damage, err := readParts(s); err != nil || damage != nil || !reflect.DeepEqual(parts, fixtureParts[2:]) {
		t.Errorf("parts = %+v, %v, %v; expected only the last", parts, damage, err)
	}
}

func TestCopyWithEarlierMarksStartsWithItsFirstSegment(t *testing.T) {
	disk, s := writeLargeFrames(t)
	marks := disk.Content("/spool/marks")
	requireSuccess(t, s.Trim(2, false, false), s.Close(), filesystem.WriteFileAtomically(disk, "/spool/marks", marks))
	s, err := spool.Open(newConfig(spooltest.Directory{FileSystem: disk, Path: "/spool", Identity: 1}, 2))
	requireSuccess(t, err)
	if parts, damage, err := readParts(s); err != nil || len(parts) != 1 || damage != nil {
		t.Errorf("%d parts, %v, %v; expected the last one", len(parts), damage, err)
	}
}

func TestNextFrameDoesNotGoBackWithInvalidMarksAndADeletedSegment(t *testing.T) {
	for _, remainingCount := range []int{0, 2} {
		disk, s := writeLargeFrames(t)
		s.RecordStored(3)
		requireSuccess(t, s.Close())
		disk.FlipBit("/spool/marks", 30)
		for _, path := range disk.ListFiles("/spool")[remainingCount:3] {
			disk.Delete(path)
		}
		if _, err := openSpool(disk, 2); !errors.Is(err, spool.ErrCorrupt) {
			t.Errorf("error with %d segments = %v, expected %v", remainingCount, err, spool.ErrCorrupt)
		}
	}
}

// TestSpoolOfVersion1DrainsAFullDisk loses power at each operation of the Trim, and then lets it finish.
func TestSpoolOfVersion1DrainsAFullDisk(t *testing.T) {
	for lastStep, isStopped := 1, true; isStopped; lastStep++ {
		disk := copyFixtures(t, legacyFixtures)
		fullBytes := len(disk.Content("/spool/" + firstSegment))
		s, err := openSpool(disk, 2)
		requireSuccess(t, err)
		stepCount := 0
		disk.Hook = func(_ memoryfilesystem.Operation, path string) error {
			if stepCount++; stepCount >= lastStep {
				return syscall.EIO
			}
			if filepath.Ext(path) == ".tmp" {
				return syscall.ENOSPC
			}
			return nil
		}
		_ = s.Trim(4, true, true)
		isStopped, disk.Hook = stepCount >= lastStep, nil
		if actual := len(disk.Content("/spool/" + firstSegment)); !isStopped && actual >= fullBytes/2 {
			t.Errorf("the segment has %d of %d bytes, expected only its header", actual, fullBytes)
		}
		disk.Crash(rand.New(rand.NewPCG(uint64(lastStep), 0)))
		disk.Restart()
		s, err = openSpool(disk, 3)
		requireSuccess(t, err)
		if _, damage, err := readParts(s); err != nil || damage != nil || s.End().NextFrame != 4 || s.End().Predecessor != fixtureParts[2].request {
			t.Errorf("step %d: end = %+v, %v, %v; expected frame 4 after part 3", lastStep, s.End(), damage, err)
		}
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
			s, err := openSpool(disk, writer+1)
			if err != nil {
				t.Fatalf("seed=%d: %v", seed, err)
			}
			actual, damage, err := readParts(s)
			count := len(actual)
			if err != nil || damage != nil || count < syncedCount || count > len(written) || count > 0 && (!reflect.DeepEqual(actual, written[:count]) || actual[count-1].layout.Continues) {
				t.Fatalf("seed=%d: %d parts, %v; expected whole frames with %d to %d of the written parts", seed, count, err, syncedCount, len(written))
			}
			written, syncedCount = actual, count
			wholeCount := count
			for sequence := range random.Uint64N(12) {
				payload := bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(2000))
				part := storedPart{record.RequestID{Writer: record.Digest{writer + 1}, Sequence: sequence + 1}, record.Part{Continues: random.IntN(3) == 0, StartsFrame: wholeCount == len(written)}, string(payload)}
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
	s, err := spool.Open(newConfig(directory, 1))
	requireSuccess(t, err, appendPart(s, fixtureParts[0]), appendPart(s, fixtureParts[1]))
	disk.Hook = func(memoryfilesystem.Operation, string) error { return syscall.EIO }
	if err := s.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Sync = %v, expected the injected error", err)
	}
	disk.Hook = nil
	disk.Restart()
	for writer := range byte(2) {
		s, err := spool.Open(newConfig(directory, writer+2))
		requireSuccess(t, err)
		if parts, damage, err := readParts(s); err != nil || len(parts) != 2 {
			t.Fatalf("start %d has %d parts, %v, %v; expected 2", writer, len(parts), damage, err)
		}
		disk.Crash(nil)
	}
}

func FuzzOpen(f *testing.F) {
	marks, err := os.ReadFile(marksFixturePath)
	requireSuccess(f, err)
	for _, path := range []string{legacyFixturePath, fixturePath} {
		fixture, err := os.ReadFile(path)
		requireSuccess(f, err)
		f.Add(fixture, marks)
		f.Add(fixture, []byte{})
	}
	f.Fuzz(func(t *testing.T, segment, marks []byte) {
		disk := memoryfilesystem.New()
		requireSuccess(t, disk.MakeDirectory("/spool"), filesystem.WriteFileAtomically(disk, "/spool/"+firstSegment, segment), filesystem.WriteFileAtomically(disk, "/spool/marks", marks))
		s, err := openSpool(disk, 9)
		if errors.Is(err, spool.ErrCorrupt) || errors.Is(err, spool.ErrForeign) {
			return
		}
		requireSuccess(t, err)
		_, _, err = readParts(s)
		requireSuccess(t, err)
	})
}
