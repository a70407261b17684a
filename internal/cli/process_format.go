package cli

import (
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/admin"
	"github.com/rivenmoor/chainstore/internal/daemon"
	"github.com/rivenmoor/chainstore/internal/registry"
)

// formatRegistryTimeout is short because a new cluster is formatted before its registry runs.
const formatRegistryTimeout = 2 * time.Second

// formatDisks implements `server --format-only`. The disks that are present reveal an
// unmounted one to daemon.Format. If there is none, only the cluster can.
func formatDisks(env *environment, config daemon.Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	if !config.FormatEmpty && !slices.ContainsFunc(config.Directories, hasContent) {
		if err := checkServerIsReplaceable(env, config); err != nil {
			return err
		}
	}
	return daemon.Format(config)
}

func hasContent(directory string) bool {
	entries, _ := os.ReadDir(directory) // daemon.Format reports an unreadable directory.
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() != "lost+found" })
}

func checkServerIsReplaceable(env *environment, config daemon.Config) error {
	store, err := config.OpenRegistry()
	if err != nil {
		return err
	}
	defer store.Close()
	clusterMap, err := store.ReadClusterMap(formatRegistryTimeout)
	if err != nil || clusterMap.FindChain(config.Name) == nil {
		return nil
	}
	chain := clusterMap.FindChain(config.Name)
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
	return session.CheckFormat(env.ctx, clusterMap, config.Name)
}
