package daemon

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Format formats the data directories that are empty or absent, without serving. Unless
// config.FormatEmpty is set, it refuses to replace a disk that is not declared lost.
func Format(config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	if !config.FormatEmpty {
		if err := checkNoDiskIsMissing(config); err != nil {
			return err
		}
	}
	config.FormatEmpty = true
	store, err := openStore(config)
	if err != nil {
		return err
	}
	return store.Close()
}

// checkNoDiskIsMissing fails if the disks that are present list one that belongs in an
// empty data directory, which usually means that it is not mounted.
func checkNoDiskIsMissing(config Config) error {
	config.Logger = nil
	store, err := openStore(config)
	if err != nil {
		return nil // No disk is formatted yet, or formatting reports the same error.
	}
	disks := store.Health().Disks
	if err := store.Close(); err != nil {
		return err
	}
	for _, disk := range disks {
		isConfigured := slices.ContainsFunc(config.Directories, func(directory string) bool { return filepath.Clean(directory) == disk.Path })
		if disk.State == protocol.DiskMissing && disk.ID != "" && isConfigured {
			return fmt.Errorf("disk %s is missing from data directory %q, and formatting would declare it lost: mount it, run `chainstore admin declare-lost disk` while the server runs, or add --format-empty", disk.ID, disk.Path)
		}
	}
	return nil
}
