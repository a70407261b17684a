package pebblecatalog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/storage/catalog"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// faultyDisk fails every write after the first remainingWrites, and loses unsynced data in a crash.
type faultyDisk struct {
	memory          *vfs.MemFS
	fault           error
	remainingWrites atomic.Int64
}

const unlimitedWrites = 1 << 40

func newFaultyDisk(fault error) *faultyDisk {
	d := &faultyDisk{memory: vfs.NewCrashableMem(), fault: fault}
	d.remainingWrites.Store(unlimitedWrites)
	return d
}

func (d *faultyDisk) injectError(operation errorfs.Op) error {
	needsSpace := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite
	isAffected := needsSpace || d.fault != syscall.ENOSPC && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite //nolint:errorlint // fault is not wrapped.
	if isAffected && d.remainingWrites.Add(-1) < 0 {
		return d.fault
	}
	return nil
}

func (d *faultyDisk) open() (catalog.Catalog, error) {
	return openOn(errorfs.Wrap(d.memory, errorfs.InjectorFunc(d.injectError)), "/catalog", func(error) {})
}

func insertAndSync(c catalog.Catalog, key string) error {
	if err := c.Insert(func(yield func(key, value []byte) bool) { yield([]byte(key), []byte{}) }); err != nil {
		return err
	}
	return c.Sync()
}

func readKeys(c catalog.Catalog) (keys string, err error) {
	rows, err := c.NewIterator()
	if err != nil {
		return "", err
	}
	for isValid := rows.SeekGE(nil); isValid; isValid = rows.Next() {
		keys += string(rows.Key())
	}
	return keys, rows.Close()
}

func checkKeys(t *testing.T, c catalog.Catalog, expectedPrefix string) {
	t.Helper()
	if actual, err := readKeys(c); err != nil || !strings.HasPrefix(actual, expectedPrefix) {
		t.Errorf("keys = %q, %v; expected the prefix %q", actual, err, expectedPrefix)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSyncedRowsSurviveAFaultAtEachWriteAndAPowerLoss(t *testing.T) {
	for _, fault := range []error{syscall.EIO, syscall.ENOSPC} {
		for writeCount := range int64(70) {
			t.Run(fmt.Sprintf("%v/%d", fault, writeCount), func(t *testing.T) {
				t.Parallel()
				d := newFaultyDisk(fault)
				d.remainingWrites.Store(writeCount)
				var synced string
				for _, keys := range []string{"abc", "def"} {
					c, err := d.open()
					if err != nil {
						break
					}
					for _, key := range strings.Split(keys, "") {
						if err == nil {
							if err = insertAndSync(c, key); err == nil {
								synced += key
							}
						}
					}
					_ = c.Close() // It may report the fault.
					if err != nil {
						break
					}
				}
				d.memory = d.memory.CrashClone(vfs.CrashCloneCfg{})
				d.remainingWrites.Store(unlimitedWrites)
				c, err := d.open()
				requireNoError(t, err)
				checkKeys(t, c, synced)
				requireNoError(t, c.Close())
			})
		}
	}
}

func TestFullDiskIsReadableAndResumes(t *testing.T) {
	// The disk becomes full before a table, before the manifest's record, or before a restart.
	for writeCount := range int64(4) {
		d := newFaultyDisk(syscall.ENOSPC)
		c, err := d.open()
		requireNoError(t, err)
		requireNoError(t, insertAndSync(c, "a"))
		d.remainingWrites.Store(writeCount % 3)
		if writeCount == 3 {
			requireNoError(t, c.Close())
			c, err = d.open()
			requireNoError(t, err)
		}
		if err := insertAndSync(c, "b"); err == nil {
			t.Errorf("write_count=%d: insertion succeeded on a full disk", writeCount)
		}
		checkKeys(t, c, "a")
		d.remainingWrites.Store(unlimitedWrites)
		for deadline := time.Now().Add(time.Minute); insertAndSync(c, "b") != nil && time.Now().Before(deadline); {
			time.Sleep(10 * time.Millisecond)
		}
		requireNoError(t, c.Close())
		c, err = d.open()
		requireNoError(t, err)
		checkKeys(t, c, "ab")
		requireNoError(t, c.Close())
	}
}

func TestLackOfDescriptorsAtEachOpenLeavesTheCatalogUsable(t *testing.T) {
	for openCount := range int64(12) {
		t.Run(fmt.Sprint(openCount), func(t *testing.T) {
			t.Parallel()
			var remainingOpens atomic.Int64
			injectError := func(operation errorfs.Op) error {
				if (operation.Kind == errorfs.OpOpen || operation.Kind == errorfs.OpCreate) && remainingOpens.Add(-1) == 0 {
					return syscall.EMFILE
				}
				return nil
			}
			c, err := openOn(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(injectError)), "/catalog", func(err error) {
				if !filesystem.IsResourceShortage(err) {
					t.Errorf("failure = %v, expected only the injected error", err)
				}
			})
			requireNoError(t, err)
			remainingOpens.Store(openCount + 1)
			var isErrorReturned bool
			for _, key := range strings.Split("abcdefgh", "") {
				if insertAndSync(c, key) != nil {
					isErrorReturned = true
					requireNoError(t, insertAndSync(c, key))
				}
			}
			remainingOpens.Store(0)
			// A read shares the result of a background open of its table that is in progress.
			keys, err := readKeys(c)
			if isSharedError := !isErrorReturned && filesystem.IsResourceShortage(err); !isSharedError && (err != nil || keys != "abcdefgh") {
				t.Errorf("keys = %q, %v; expected every key, or the injected error if no insertion returned it", keys, err)
			}
			checkKeys(t, c, "abcdefgh")
			requireNoError(t, c.Close())
		})
	}
}

func TestCatalogDirectoryIsPrivate(t *testing.T) {
	existing, absent := t.TempDir(), filepath.Join(t.TempDir(), "catalog")
	requireNoError(t, os.Chmod(existing, 0o755))
	for _, directory := range []string{existing, absent} {
		c, err := Open(directory, diskqueue.New(platform.System{}), func(error) {})
		requireNoError(t, err)
		requireNoError(t, c.Close())
		information, err := os.Stat(directory)
		requireNoError(t, err)
		if actual := information.Mode().Perm(); actual != 0o700 {
			t.Errorf("mode of %s = %v, expected 0700", directory, actual)
		}
	}
}

func TestDamagedManifestIsRefused(t *testing.T) {
	d := newFaultyDisk(syscall.EIO)
	for _, keys := range []string{"ab", ""} {
		c, err := d.open()
		requireNoError(t, err)
		for _, key := range keys {
			requireNoError(t, insertAndSync(c, string(key)))
		}
		requireNoError(t, c.Close())
	}
	description, err := pebble.Peek("/catalog", d.memory)
	requireNoError(t, err)
	file, err := d.memory.Open(description.ManifestFilename)
	requireNoError(t, err)
	intact, err := io.ReadAll(file)
	requireNoError(t, errors.Join(err, file.Close()))

	for offset := range intact {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 1
		for name, content := range map[string][]byte{"flipped": flipped, "truncated": intact[:offset]} {
			damaged := newFaultyDisk(syscall.EIO)
			_, err := vfs.Clone(d.memory, damaged.memory, "/catalog", "/catalog")
			requireNoError(t, err)
			file, err := damaged.memory.Create(description.ManifestFilename, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = file.Write(slices.Clone(content))
			requireNoError(t, errors.Join(err, file.Close()))
			c, err := damaged.open()
			if err != nil {
				continue
			}
			// A cut between two later records leaves an earlier valid state, as a crash does.
			checkKeys(t, c, "ab")
			requireNoError(t, c.Close())
			if name == "flipped" {
				t.Errorf("open succeeded with a flipped bit at offset=%d of %d, expected an error", offset, len(intact))
			}
		}
	}
}

// createUncompactedCatalog returns a filesystem with overlapping tables in level 0, whose compaction starts with the next open.
func createUncompactedCatalog(t *testing.T) *vfs.MemFS {
	t.Helper()
	original := vfs.NewCrashableMem()
	db, err := pebble.Open("/catalog", &pebble.Options{FS: original, DisableWAL: true, FormatMajorVersion: formatVersion, DisableAutomaticCompactions: true})
	requireNoError(t, err)
	for range 6 {
		requireNoError(t, errors.Join(db.Set([]byte("key"), nil, pebble.NoSync), db.Flush()))
	}
	requireNoError(t, db.Close())
	return original
}

// A compaction that survives ends the process during one of the following attempts.
func TestNoCompactionSurvivesAFailedOpen(t *testing.T) {
	original := createUncompactedCatalog(t)
	for failingNumber := range int64(100) {
		memory := original.CrashClone(vfs.CrashCloneCfg{})
		var operationCount atomic.Int64
		inject := func(errorfs.Op) error {
			if operationCount.Add(1) == failingNumber {
				return syscall.EIO
			}
			return nil
		}
		if c, err := openOn(errorfs.Wrap(memory, errorfs.InjectorFunc(inject)), "/catalog", func(error) {}); err == nil {
			_ = c.Close() // It may report the injected error.
		}
		c, err := openOn(memory, "/catalog", func(error) {})
		requireNoError(t, err)
		checkKeys(t, c, "key")
		requireNoError(t, c.Close())
	}
}
