package daemon

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/disk"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Format formats the data directories that are empty or absent, without serving. Unless
// config.FormatEmpty is set, it refuses to replace a disk that is not declared lost. With
// replacesLogDisks that applies only to archive disks: a server without a log disk cannot run to declare one lost.
// lostDiskIDs are declared lost in the cluster map, which the server may not have stored yet.
func Format(config Config, replacesLogDisks bool, lostDiskIDs ...string) error {
	if err := config.Validate(); err != nil {
		return err
	}
	if !config.FormatEmpty {
		if err := checkNoDiskIsMissing(config, replacesLogDisks, lostDiskIDs); err != nil {
			return err
		}
	}
	config.FormatEmpty = true
	store, err := openStore(config, storage.Chain{})
	if err != nil {
		return err
	}
	return store.Close()
}

// DeferFormat applies the checks of a Format that replaces log disks, but only marks the directories.
func DeferFormat(config Config) error {
	if err := checkNoDiskIsMissing(config, true, nil); err != nil {
		return err
	}
	return disk.MarkUnchecked(config.buildDiskConfig())
}

func (c *Config) buildDiskConfig() disk.Config {
	return disk.Config{
		ClusterID: c.ClusterID, ServerName: c.Name, Directories: c.Directories, ArchiveDirectories: c.ArchiveDirectories,
		Runtime: platform.System{}, FileSystem: filesystem.OS{}, Logger: slog.New(slog.DiscardHandler), ChecksumErrors: &atomic.Uint64{},
	}
}

// ListMissingDisks returns the disks that belong in an empty data directory according to those
// that are present, which usually means that they are not mounted.
func ListMissingDisks(config Config) ([]protocol.DiskStatus, error) {
	disks, err := disk.Inspect(config.buildDiskConfig())
	return slices.DeleteFunc(disks, func(found protocol.DiskStatus) bool {
		isConfigured := slices.ContainsFunc(config.ListDirectories(), func(directory string) bool { return filepath.Clean(directory) == found.Path })
		return found.State != protocol.DiskMissing || found.ID == "" || !isConfigured
	}), err
}

// ListDirectories returns the directories of both classes of disk.
func (c *Config) ListDirectories() []string {
	return slices.Concat(c.Directories, c.ArchiveDirectories)
}

func checkNoDiskIsMissing(config Config, replacesLogDisks bool, lostDiskIDs []string) error {
	missing, err := ListMissingDisks(config)
	if err != nil {
		return err
	}
	for _, found := range missing {
		if (found.IsArchive || !replacesLogDisks) && !slices.Contains(lostDiskIDs, found.ID) {
			return fmt.Errorf("disk %s is missing from data directory %q, and formatting would declare it lost: mount it, run `chainstore admin declare-lost disk` while the server runs, or add --format-empty", found.ID, found.Path)
		}
	}
	return nil
}
