//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/ops/daemon"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/storage"
)

const (
	// formatRegistryTimeout is short because a new cluster is formatted before its registry runs.
	formatRegistryTimeout = 2 * time.Second
	formatCheckInterval   = 500 * time.Millisecond
)

var errRegistryUnavailable = errors.New("the registry does not answer")

// formatDisks implements `server --format-only`. The disks that are present reveal an
// unmounted one to daemon.Format. Without a log disk the server cannot run to declare that one lost,
// so the cluster decides instead. Without the registry that check is deferred to waitForFormatCheck.
func formatDisks(ctx context.Context, config daemon.Config) error {
	if config.FormatEmpty {
		if err := daemon.Format(config, true); err != nil {
			return err
		}
		return removeUncheckedMarkers(config)
	}
	missing, err := daemon.ListMissingDisks(config)
	if err != nil {
		return err
	}
	// Data directories that become archive disks leave a new log disk empty, and no disk missing.
	isReclassified := len(missing) == 0 && slices.ContainsFunc(config.ArchiveDirectories, hasContent)
	if isReclassified || slices.ContainsFunc(config.Directories, hasContent) {
		return daemon.Format(config, false)
	}
	store, err := config.OpenRegistry()
	if err != nil {
		return err
	}
	defer store.Close()
	err = checkServerIsReplaceable(ctx, config, store)
	if config.IsFormatUnchecked = errors.Is(err, errRegistryUnavailable); err != nil && !config.IsFormatUnchecked {
		return err
	}
	return daemon.Format(config, true)
}

// waitForFormatCheck returns once no data directory has a deferred check, or ctx ends.
// Until the server answers, its chain cannot count its previous disks as lost.
func waitForFormatCheck(ctx context.Context, config daemon.Config) error {
	if config.FormatEmpty || !slices.ContainsFunc(config.ListDirectories(), hasUncheckedMarker) {
		return removeUncheckedMarkers(config)
	}
	store, err := config.OpenRegistry()
	if err != nil {
		return err
	}
	defer store.Close()
	for loggedMessage := ""; slices.ContainsFunc(config.ListDirectories(), hasUncheckedMarker); {
		err := checkServerIsReplaceable(ctx, config, store)
		if err == nil {
			return removeUncheckedMarkers(config)
		}
		if err.Error() != loggedMessage {
			loggedMessage = err.Error()
			config.Logger.Warn("the data directories were formatted without the registry, so the server starts once the last-copy check passes", "error", err)
		}
		if platform.SleepContext(ctx, formatCheckInterval) != nil {
			break
		}
	}
	return nil
}

func hasContent(directory string) bool {
	entries, _ := os.ReadDir(directory) // daemon.Format reports an unreadable directory.
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() != "lost+found" })
}

func hasUncheckedMarker(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, storage.UncheckedMarkerName))
	return err == nil
}

func removeUncheckedMarkers(config daemon.Config) (err error) {
	for _, directory := range config.ListDirectories() {
		if hasUncheckedMarker(directory) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, storage.UncheckedMarkerName)), filesystem.OS{}.SyncDirectory(directory))
		}
	}
	return err
}

// checkServerIsReplaceable fails if the server's previous disks may hold the last copy of something.
func checkServerIsReplaceable(ctx context.Context, config daemon.Config, store *etcdregistry.Client) error {
	clusterMap, err := store.ReadClusterMap(formatRegistryTimeout)
	if errors.Is(err, etcdregistry.ErrNotInitialized) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w: %w", errRegistryUnavailable, err)
	}
	chain := clusterMap.FindChain(config.Name)
	if chain == nil {
		return nil
	}
	if epoch, err := store.LatestNumber(registry.ChainStream(chain.ID), formatRegistryTimeout); err == nil && epoch == 0 {
		return nil
	}
	clientConfig := client.Config{Endpoints: []string{chain.FindServer(config.Name).Address}}
	if config.Credentials != nil {
		clientConfig.TLS = config.Credentials.ClientTLS()
	}
	session, err := admin.NewSession(clientConfig)
	if err != nil {
		return err
	}
	defer session.Close()
	return session.CheckFormat(ctx, clusterMap, config.Name)
}
