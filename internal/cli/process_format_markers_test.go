//go:build linux

package cli

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/ops/daemon"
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
