package segment

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
)

// Files is what a directory listing shows of one segment.
type Files struct {
	Segment
	HasLog  bool
	Indexes []rangeset.Range
}

// List returns the segments of log on disks, in the order in which recovery adopts them.
// removesTemporary deletes temporary files, which requires that none is in use.
func List(log cluster.EpochID, disks []*disk.Disk, removesTemporary bool) (segments []*Files) {
	for _, d := range disks {
		directory := Segment{Disk: d, Log: log}.Directory()
		for _, name := range listForRecovery(d, directory) {
			if strings.HasSuffix(name, filesystem.TemporarySuffix) {
				if removesTemporary {
					_ = d.FileSystem.Remove(filepath.Join(directory, name)) // It only takes space.
				}
				continue
			}
			g, r, isValid := ParseFileName(d, log, name)
			if !isValid {
				continue
			}
			if len(segments) == 0 || segments[len(segments)-1].Segment != g {
				segments = append(segments, &Files{Segment: g})
			}
			files := segments[len(segments)-1]
			if r.IsEmpty() {
				files.HasLog = true
			} else {
				files.Indexes = append(files.Indexes, r)
			}
		}
	}
	// A replacement takes precedence over the file that it replaces.
	slices.SortStableFunc(segments, func(a, b *Files) int {
		return cmp.Or(cmp.Compare(b.Generation(), a.Generation()), cmp.Compare(a.Start, b.Start))
	})
	return segments
}

func listForRecovery(d *disk.Disk, directory string) []string {
	names, err := disk.ConfirmListing(d, func() ([]string, error) { return d.ListDurably(directory) })
	d.CheckRecoveryError(err)
	return names
}

// ListLogs returns the logs that have a directory on d. An error marks d as unread.
func ListLogs(d *disk.Disk) (logs []cluster.EpochID) {
	for _, name := range listForRecovery(d, filepath.Join(d.Path, LogsDirectory)) {
		if log, isValid := ParseLogName(name); isValid {
			logs = append(logs, log)
		}
	}
	return logs
}
