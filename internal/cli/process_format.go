//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/ops/daemon"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
)

const (
	// formatRegistryTimeout is short because a new cluster is formatted before its registry runs.
	formatRegistryTimeout = 2 * time.Second
	formatCheckInterval   = 500 * time.Millisecond
)

var errRegistryUnavailable = errors.New("the registry does not answer, or is empty")

// formatDisks implements `server --format-only`. The disks that are present reveal an
// unmounted one to daemon.Format. Without a log disk the server cannot run to declare that one lost,
// so the cluster decides instead. Without the registry's map that check and the format are deferred to waitForFormatCheck.
func formatDisks(ctx context.Context, config daemon.Config) error {
	if config.FormatEmpty {
		return replaceDisks(config)
	}
	missing, err := daemon.ListMissingDisks(config)
	if err != nil {
		return err
	}
	var lostDiskIDs []string
	if len(missing) > 0 {
		lostDiskIDs = fetchLostDiskIDs(config)
	}
	// Data directories that become archive disks leave a new log disk empty, and no disk missing.
	isReclassified := len(missing) == 0 && slices.ContainsFunc(config.ArchiveDirectories, hasContent)
	if isReclassified || slices.ContainsFunc(config.Directories, hasContent) {
		return daemon.Format(config, false, lostDiskIDs...)
	}
	store, err := config.OpenRegistry()
	if err != nil {
		return err
	}
	defer store.Close()
	err = checkServerIsReplaceable(ctx, config, store)
	if errors.Is(err, errRegistryUnavailable) {
		config.Logger.Info("the registry does not answer or is empty, so the server formats the empty data directories at its start, after the last-copy check")
		return daemon.DeferFormat(config)
	} else if err != nil {
		return err
	}
	return replaceDisks(config, lostDiskIDs...)
}

// fetchLostDiskIDs returns the server's LostDisks in the registry's map, or nil if that cannot be read.
func fetchLostDiskIDs(config daemon.Config) []string {
	store, err := config.OpenRegistry()
	if err != nil {
		return nil
	}
	defer store.Close()
	clusterMap, err := store.ReadClusterMap(formatRegistryTimeout)
	if err != nil || clusterMap.FindServer(config.Name) == nil {
		return nil
	}
	return clusterMap.FindServer(config.Name).LostDisks
}

// replaceDisks formats the empty directories, also if that declares log disks lost.
func replaceDisks(config daemon.Config, lostDiskIDs ...string) error {
	if err := daemon.Format(config, true, lostDiskIDs...); err != nil {
		return err
	}
	return inspectDirectories(config).removeMarkers()
}

// completeDeferredFormat formats the marked directories. Any other empty one has lost its mount since.
func completeDeferredFormat(config daemon.Config, states directoryStates) error {
	isUnmounted := func(directory string) bool { return states[directory] == directoryState{} }
	config.Directories = slices.DeleteFunc(slices.Clone(config.Directories), isUnmounted)
	config.ArchiveDirectories = slices.DeleteFunc(slices.Clone(config.ArchiveDirectories), isUnmounted)
	if len(config.Directories) == 0 {
		return nil // The start fails, and names the directories.
	}
	return replaceDisks(config)
}

// waitForFormatCheck returns once no format is deferred, or ctx ends.
// Until the server answers, its chain cannot count its previous disks as lost.
func waitForFormatCheck(ctx context.Context, config daemon.Config) error {
	if states := inspectDirectories(config); config.FormatEmpty {
		return states.removeMarkers()
	} else if !states.isFormatDeferred(config) {
		return states.removeCanceledMarkers()
	}
	store, err := config.OpenRegistry()
	if err != nil {
		return err
	}
	defer store.Close()
	for loggedMessage := ""; ; {
		err := checkServerIsReplaceable(ctx, config, store)
		states := inspectDirectories(config)
		if !states.isFormatDeferred(config) {
			return states.removeCanceledMarkers()
		}
		if err == nil {
			return completeDeferredFormat(config, states)
		}
		if err.Error() != loggedMessage {
			loggedMessage = err.Error()
			config.Logger.Warn("--format-only ran without a cluster map, so the server formats its directories and starts once the last-copy check passes", "error", err)
		}
		if platform.SleepContext(ctx, formatCheckInterval) != nil {
			return nil
		}
	}
}

func hasContent(directory string) bool { return readDirectoryState(directory).hasContent }

// checkServerIsReplaceable fails if the server's previous disks may hold the last copy of something.
func checkServerIsReplaceable(ctx context.Context, config daemon.Config, store *etcdregistry.Client) error {
	clusterMap, err := store.ReadClusterMap(formatRegistryTimeout)
	// A registry that was emptied for a rebuild looks like that of a new cluster.
	if err != nil {
		return fmt.Errorf("%w: %w", errRegistryUnavailable, err)
	}
	chain := clusterMap.FindChain(config.Name)
	if chain == nil {
		return nil
	}
	if epoch, err := store.LatestNumber(registry.ChainStream(chain.ID), formatRegistryTimeout); err == nil && epoch == 0 {
		return nil
	}
	clientConfig := client.Config{Endpoints: []string{chain.FindServer(config.Name).Address}, ClusterID: config.ClusterID}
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
