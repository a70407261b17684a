//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/registry/etcdregistry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/security"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	callTimeout = 10 * time.Second
	// concurrency is the number of requests in flight.
	concurrency = 64
	// fixtureCount objects and blobs are stored in the first epoch of both clusters.
	fixtureCount = 1000
)

var payload = []byte(strings.Repeat("ACGT", 256))

// subject is a running cluster with TLS. It starts with one chain, and has spares for another and for a replacement.
type subject struct {
	cluster  *localcluster.Cluster
	store    *client.Client
	registry *etcdregistry.Client
	// peers holds connections with a server's credentials, by address.
	peers map[string]*transport.Client
	// writableChain takes the new data.
	writableChain uint32
}

func startSubject(ctx context.Context, clusterDirectory string, isAged bool) (*subject, error) {
	running, err := localcluster.Start(ctx, localcluster.Config{Executable: *binary, Directory: clusterDirectory, Chains: 1, Spares: 4, Secure: true})
	if err != nil {
		return nil, err
	}
	s := &subject{cluster: running, peers: map[string]*transport.Client{}}
	if isAged {
		s.writableChain = 1
	}
	var storeErr, registryErr error
	s.store, storeErr = client.New(running.ClientConfig())
	s.registry, registryErr = etcdregistry.New(running.RegistryConfig())
	credentials, credentialsErr := security.LoadCredentials(running.CredentialsDirectory("server-0"))
	if err := errors.Join(storeErr, registryErr, credentialsErr, running.WaitUntilHealthy(ctx)); err != nil {
		running.Stop()
		return nil, err
	}
	for _, address := range running.Endpoints() {
		s.peers[address] = transport.NewClient(platform.System{}, credentials.Network(), address, "")
	}
	return s, nil
}

func (s *subject) close() {
	for _, peer := range s.peers {
		peer.Disconnect()
	}
	s.store.Close()
	s.registry.Close()
	s.cluster.Stop()
}

// runCommand runs the binary against the cluster, with payload as its input.
func (s *subject) runCommand(ctx context.Context, arguments ...string) error {
	command := exec.CommandContext(ctx, *binary, arguments...)
	command.Env = append(os.Environ(), "CHAINSTORE_ENDPOINTS="+strings.Join(s.cluster.Endpoints(), ","),
		"CHAINSTORE_CA_FILE="+s.cluster.CAFile(), "CHAINSTORE_TOKEN_FILE="+s.cluster.TokenFile())
	command.Stdin = strings.NewReader(string(payload))
	var output strings.Builder
	command.Stderr = &output
	if err := command.Run(); err != nil {
		return fmt.Errorf("%q: %w: %s", arguments, err, output.String())
	}
	return nil
}

func (s *subject) fetchStatus(ctx context.Context, address string) (status protocol.ServerStatus, err error) {
	err = s.peers[address].CallJSON(ctx, protocol.TypeStatus, struct{}{}, &status, callTimeout)
	return status, err
}

func (s *subject) putObject(ctx context.Context, name string) error {
	_, err := s.store.PutObject(ctx, name, strings.NewReader(string(payload)))
	return err
}

func formatFixtureName(index int) string { return fmt.Sprintf("fixture/%04d", index%fixtureCount) }

func (s *subject) storeFixture(ctx context.Context) error {
	return runConcurrently(fixtureCount, func(index int) error {
		_, err := s.store.Append(ctx, "fixture", payload)
		return errors.Join(err, s.putObject(ctx, formatFixtureName(index)))
	})
}

// runConcurrently calls run with each index below count, until one call fails.
func runConcurrently(count int, run func(index int) error) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(concurrency)
	for index := 0; index < count && ctx.Err() == nil; index++ {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}
