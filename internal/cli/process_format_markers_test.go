//go:build linux

package cli

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/ops/daemon"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
)

func TestMarkerOfAnEmptyLogDiskNeedsThoseOfAllArchiveDisks(t *testing.T) {
	config := daemon.Config{Directories: []string{"log"}, ArchiveDirectories: []string{"archive"}}
	for _, archive := range []directoryState{{}, {hasContent: true}, {hasMarker: true}, {hasContent: true, hasMarker: true}} {
		states := directoryStates{"log": {hasMarker: true}, "archive": archive}
		if actual := states.isFormatDeferred(config); actual != archive.hasMarker {
			t.Errorf("archive=%+v: isFormatDeferred = %t, expected %t", archive, actual, archive.hasMarker)
		}
	}
}

func TestStartWithAnUnmountedDiskKeepsTheMarkersOfTheOthers(t *testing.T) {
	for _, isCanceled := range []bool{false, true} {
		for unmountedIndex := range 3 {
			config := daemon.Config{Directories: []string{t.TempDir()}, ArchiveDirectories: []string{t.TempDir(), t.TempDir()}}
			marked := slices.Delete(config.ListDirectories(), unmountedIndex, unmountedIndex+1)
			paths := []string{filepath.Join(marked[0], disk.UncheckedMarkerName), filepath.Join(marked[1], disk.UncheckedMarkerName)}
			if isCanceled {
				paths = append(paths, filepath.Join(config.ListDirectories()[unmountedIndex], "identity"))
			}
			for _, path := range paths {
				if err := os.WriteFile(path, nil, 0o600); err != nil {
					t.Fatal(err)
				}
			}
			if err := waitForFormatCheck(t.Context(), config); err != nil {
				t.Fatal(err)
			}
			for _, directory := range marked {
				if actual := readDirectoryState(directory).hasMarker; actual == isCanceled {
					t.Errorf("unmounted_index=%d is_canceled=%t: has_marker = %t", unmountedIndex, isCanceled, actual)
				}
			}
		}
	}
}
