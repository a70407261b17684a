//go:build linux

package cli

import (
	"context"
	"errors"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/admin"
	"github.com/rivenmoor/chainstore/internal/ops/deployment"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// registryProbeTimeout is short because the registry of a new cluster does not run yet.
const registryProbeTimeout = time.Second

// probeInitialization reports whether the registry or a server of firstMap has a cluster
// map. A directory that was restored from a backup may lack its own record of that.
func probeInitialization(ctx context.Context, directory deployment.Directory, firstMap *cluster.Map) (isInitialized bool, err error) {
	config, err := directory.LoadRegistryConfig()
	// The files for an existing etcd need not be on this machine.
	if err == nil && hasClusterMap(config) {
		return true, nil
	}
	clientConfig := client.Config{Endpoints: []string{firstMap.Chains[0].Servers[0].Address}, ClusterID: firstMap.ClusterID}
	if clientConfig.TLS, err = directory.LoadOperatorTLS(); err != nil {
		return false, err
	}
	// The operator may keep the token elsewhere. The servers then reveal nothing, as if they were down.
	if token, err := security.ReadTokenFile(directory.AdminTokenFile()); err == nil {
		clientConfig.Token = token
	}
	session, err := admin.NewSession(clientConfig)
	if err != nil {
		return false, err
	}
	defer session.Close()
	isInitialized, err = session.HasServerWithMap(ctx, firstMap)
	if errors.Is(err, client.ErrUnauthenticated) {
		return false, nil
	}
	return isInitialized, err
}

func hasClusterMap(config etcdregistry.Config) bool {
	store, err := etcdregistry.New(config)
	if err != nil {
		return false
	}
	defer store.Close()
	version, err := store.LatestNumber(registry.MapStream, registryProbeTimeout)
	return err == nil && version > 0
}
