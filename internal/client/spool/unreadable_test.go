package spool_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/client/spool"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/memoryfilesystem"
	"github.com/rivenmoor/chainstore/internal/testing/spooltest"
)

// badSectorDirectory fails each read of the sector at offset of the file name, until that file is replaced.
type badSectorDirectory struct {
	spool.Directory
	name   string
	offset int64
}

func (d *badSectorDirectory) Rename(oldName, newName string) error {
	if newName == d.name {
		d.name = ""
	}
	return d.Directory.Rename(oldName, newName)
}

func (d *badSectorDirectory) Open(name string) (spool.File, error) {
	file, err := d.Directory.Open(name)
	if name == d.name {
		file = badSectorFile{file, d.offset}
	}
	return file, err
}

type badSectorFile struct {
	spool.File
	offset int64
}

func (f badSectorFile) ReadAt(data []byte, offset int64) (int, error) {
	if start := f.offset &^ 4095; offset < start+4096 && start < offset+int64(len(data)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

// openWithBadSector returns a spool with one segment of four frames, of 10,000 bytes each.
func openWithBadSector(t *testing.T, disk *memoryfilesystem.FileSystem, name string, offset int64) *spool.Spool {
	config := newConfig(spooltest.Directory{FileSystem: disk, Path: "/spool"}, 1)
	config.SegmentBytes = 1 << 20
	s, err := spool.Open(config)
	requireSuccess(t, err)
	for range 4 {
		requireSuccess(t, appendPart(s, storedPart{s.End().Next, record.Part{StartsFrame: true}, strings.Repeat("x", 10_000)}), s.Sync())
	}
	requireSuccess(t, s.Close())
	s, err = spool.Open(newConfig(&badSectorDirectory{config.Directory, name, offset}, 2))
	requireSuccess(t, err)
	return s
}

func TestBadSectorCostsOnlyItsFrames(t *testing.T) {
	testCases := []struct {
		name     string
		offset   int64
		expected []spool.DamageError
	}{
		{"marks", 0, nil},
		{firstSegment, 0, []spool.DamageError{{0, 1}}},
		{firstSegment, 15_000, []spool.DamageError{{1, 2}}},
		{firstSegment, 20_000, []spool.DamageError{{1, 2}, {2, 3}}},
		{firstSegment, 40_000, []spool.DamageError{{3, 4}}},
	}
	for _, testCase := range testCases {
		s := openWithBadSector(t, memoryfilesystem.New(), testCase.name, testCase.offset)
		parts, damage, err := readParts(s)
		if err != nil || s.End().NextFrame != 4 || len(parts)+len(damage) != 4 || !slices.Equal(damage, testCase.expected) {
			t.Errorf("%+v: next frame = %d with %d parts, %v, %v", testCase, s.End().NextFrame, len(parts), damage, err)
		}
	}
}

func TestDiskThatFailsWritesTooGivesUpNoFrame(t *testing.T) {
	disk := memoryfilesystem.New()
	s := openWithBadSector(t, disk, firstSegment, 15_000)
	disk.Hook = func(_ memoryfilesystem.Operation, path string) error {
		if path == "/spool/marks" {
			return syscall.EIO
		}
		return nil
	}
	if _, damage, err := readParts(s); !errors.Is(err, syscall.EIO) {
		t.Errorf("damage = %v, %v; expected the read's error", damage, err)
	}
}
