//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/registry"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	instrumentCount = 9000
	// filesPerEpoch instruments append in each epoch.
	filesPerEpoch = 10
	// remainingBytes is below the space at which a chain refuses all writes.
	remainingBytes = 16 << 20
)

func listFirstChainDirectories(clusterDirectory string) (directories []string) {
	for index := range cluster.ReplicaCount {
		directories = append(directories, filepath.Join(clusterDirectory, fmt.Sprintf("server-%d", index), "disk-0"))
	}
	return directories
}

// mountFirstChain gives the first servers disks whose size can be changed.
func mountFirstChain(clusterDirectory string) error {
	for _, path := range listFirstChainDirectories(clusterDirectory) {
		if err := os.MkdirAll(path, 0o700); err != nil {
			return err
		}
		if err := unix.Mount("tmpfs", path, "tmpfs", 0, "size=8g,mode=0700"); err != nil {
			return fmt.Errorf("mount %s: %w", path, err)
		}
	}
	return nil
}

func (s *subject) fillFirstChain(context.Context) error {
	for _, path := range listFirstChainDirectories(s.cluster.Directory()) {
		var usage unix.Statfs_t
		if err := unix.Statfs(path, &usage); err != nil {
			return err
		}
		sizeBytes := (usage.Blocks-usage.Bfree)*uint64(usage.Frsize) + remainingBytes
		if err := unix.Mount("", path, "", unix.MS_REMOUNT, fmt.Sprintf("size=%d", sizeBytes)); err != nil {
			return fmt.Errorf("shrink %s: %w", path, err)
		}
	}
	return nil
}

// addHistory leaves a full chain and a writable one, of which a server was replaced.
func (s *subject) addHistory(ctx context.Context) error {
	for _, step := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"revoke tokens", s.revokeTokens},
		{"age chain 0", func(ctx context.Context) error { return s.ageChain(ctx, 0) }},
		{"fill chain 0", s.fillFirstChain},
		{"add chain 1", s.addChain},
		{"age chain 1", func(ctx context.Context) error { return s.ageChain(ctx, 1) }},
		{"replace a server", func(ctx context.Context) error {
			return s.runCommand(ctx, "admin", "replace", "server-5", "--wait", "1h")
		}},
	} {
		start := time.Now()
		if err := step.run(ctx); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
		log.Printf("%s: %v", step.name, time.Since(start).Round(time.Millisecond))
	}
	return nil
}

func (s *subject) addChain(ctx context.Context) error {
	return s.runCommand(ctx, "admin", "add-chain", "server-3", "server-4", "server-5")
}

func (s *subject) revokeTokens(ctx context.Context) error {
	var lines strings.Builder
	for range *revocationCount {
		var id [8]byte
		rand.Read(id[:])
		fmt.Fprintf(&lines, "%x\n", id)
	}
	path := filepath.Join(s.cluster.Directory(), "revoked.txt")
	if err := os.WriteFile(path, []byte(lines.String()), 0o600); err != nil {
		return err
	}
	return s.runCommand(ctx, "admin", "token", "revoke", "--from", path)
}

func (s *subject) readLatestProjection(chain uint32) (*cluster.Projection, error) {
	stream := registry.ChainStream(chain)
	number, err := s.registry.LatestNumber(stream, callTimeout)
	if err != nil {
		return nil, err
	}
	entries, err := s.registry.Read(stream, number, 1, callTimeout)
	if err != nil || len(entries) == 0 {
		return nil, errors.Join(fmt.Errorf("read epoch %d of chain %d", number, chain), err)
	}
	return cluster.DecodeProjection(entries[0].Value)
}

// ageChain stores objects and files in each epoch, up to the configured counts.
func (s *subject) ageChain(ctx context.Context, chain uint32) error {
	objectsPerEpoch := int(uint64(*objectCount) / *epochCount)
	const maxFailureCount = 100
	for failureCount := 0; ; {
		current, err := s.readLatestProjection(chain)
		for err == nil && current.Epoch < *epochCount {
			number := int(current.Epoch)
			err = runConcurrently(filesPerEpoch+objectsPerEpoch, func(index int) error {
				instrument := fmt.Sprintf("instruments/%04d", (number*filesPerEpoch+index)%instrumentCount)
				if index >= filesPerEpoch {
					return s.putObject(ctx, fmt.Sprintf("%s/%d-%d-%d", instrument, chain, number, index))
				}
				_, err := s.store.Direct(current.Head().Address, current.Epoch).Append(ctx, instrument, payload)
				return err
			})
			if err == nil {
				current, err = s.changeEpoch(ctx, current)
			}
		}
		failureCount++
		if err == nil || failureCount == maxFailureCount {
			return err
		}
		// The servers may have made an epoch of their own.
		log.Printf("chain %d: %v", chain, err)
		if err := s.cluster.WaitUntilHealthy(ctx); err != nil {
			return err
		}
	}
}

// changeEpoch takes the steps of a proposer without its delays. Every member reports, so
// the shortest log has all that was committed.
func (s *subject) changeEpoch(ctx context.Context, current *cluster.Projection) (*cluster.Projection, error) {
	if len(current.Members) != cluster.ReplicaCount || current.Tail() != current.Members[cluster.ReplicaCount-1] {
		return nil, fmt.Errorf("epoch %d lacks a complete member", current.Epoch)
	}
	request := protocol.SealRequest{ClusterID: current.ClusterID, Chain: current.Chain, Epoch: current.ID(), Logs: []cluster.EpochID{current.ID()}, MapFormat: cluster.LatestFormat}
	reports := make([]protocol.SealResponse, len(current.Members))
	err := runConcurrently(len(reports), func(index int) error {
		return s.peers[current.Members[index].Address].CallJSON(ctx, protocol.TypeSeal, request, &reports[index], callTimeout)
	})
	if err != nil {
		return nil, err
	}
	length := uint64(math.MaxUint64)
	for _, report := range reports {
		length = min(length, report.Logs[0].Held.ContiguousEnd(0))
	}
	configuration := current.Configuration
	configuration.Epoch++
	configuration.Parent = current.ID()
	configuration.Grants = nil
	configuration.Seals = []cluster.Seal{{Epoch: current.Epoch, Length: length}}
	configuration.Reason = "the benchmark simulates the restart of a server"
	configuration.Time = time.Now().UTC().Truncate(time.Millisecond)
	next := cluster.NewProjection(configuration)
	isCommitted, err := s.registry.Append(registry.ChainStream(next.Chain), registry.NewProjectionEntry(current, next), callTimeout)
	if err != nil || !isCommitted {
		return nil, errors.Join(fmt.Errorf("epoch %d was not committed", next.Epoch), err)
	}
	return next, runConcurrently(len(next.Members), func(index int) error {
		return s.peers[next.Members[index].Address].CallJSON(ctx, protocol.TypeAdopt, next, nil, callTimeout)
	})
}
