package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"time"
)

const (
	// packPollInterval is shorter than the time in which a small pack is written.
	packPollInterval = 200 * time.Microsecond
	// rebuildTimeout bounds the wait for a pack of a rebuild, which may have nothing to copy.
	rebuildTimeout = 5 * time.Second
)

func (i *injector) killArchivingServer(ctx context.Context) error {
	return i.killWhileArchiving(ctx, i.drawServers(1))
}

// killArchivingChain relies on the members' packs being identical, so that all write one at about the same time.
func (i *injector) killArchivingChain(ctx context.Context) error {
	return i.killWhileArchiving(ctx, i.drawServers(3))
}

func (i *injector) killWhileArchiving(ctx context.Context, servers []*node) error {
	if err := pauseDuringPackWrite(ctx, servers, recoveryTimeout); err != nil {
		return err
	}
	return i.restartNodes(ctx, servers, nil)
}

// loseArchiveDisk empties an archive disk that has packs, and kills its server again during the rebuild.
func (i *injector) loseArchiveDisk(ctx context.Context) error {
	servers := i.drawServers(1)
	directory := servers[0].ArchiveDirectories[i.random.IntN(len(servers[0].ArchiveDirectories))]
	if err := waitForPack(ctx, []string{directory}); err != nil {
		return err
	}
	return i.interruptRebuild(ctx, servers, []string{directory})
}

// loseLogDisks leaves a server only its packs, and kills it again during the rebuild.
func (i *injector) loseLogDisks(ctx context.Context) error {
	servers := i.drawServers(1)
	if err := waitForPack(ctx, servers[0].ArchiveDirectories); err != nil {
		return err
	}
	return i.interruptRebuild(ctx, servers, servers[0].DataDirectories)
}

func (i *injector) interruptRebuild(ctx context.Context, servers []*node, lostDirectories []string) error {
	err := i.restartNodes(ctx, servers, func(*node) (err error) {
		for _, directory := range lostDirectories {
			err = errors.Join(err, removeEntries(directory))
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := pauseDuringPackWrite(ctx, servers, rebuildTimeout); err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return i.restartNodes(ctx, servers, nil)
}

func (i *injector) flipPackBits(ctx context.Context) error {
	servers := i.drawServers(1)
	if err := waitForPack(ctx, servers[0].ArchiveDirectories); err != nil {
		return err
	}
	return i.flipFileBits(ctx, servers, func(server *node) []string { return listLogFiles(server.ArchiveDirectories, "*.pack") })
}

func waitForPack(ctx context.Context, directories []string) error {
	return waitUntil(ctx, recoveryTimeout, func() error {
		if len(listLogFiles(directories, "*.pack")) == 0 {
			return fmt.Errorf("directories=%v have no pack; pass the servers a smaller --pack-size", directories)
		}
		return nil
	})
}

// pauseDuringPackWrite returns with all servers paused, once one of them has an unfinished pack. On failure they are running.
func pauseDuringPackWrite(ctx context.Context, servers []*node, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil {
		if len(listUnfinishedPacks(servers)) > 0 {
			err := signalNodes(servers, syscall.SIGSTOP)
			if paths := listUnfinishedPacks(servers); err == nil && len(paths) > 0 {
				slog.Info("paused servers during the write of a pack", "paths", paths)
				return nil
			}
			if err := errors.Join(err, signalNodes(servers, syscall.SIGCONT)); err != nil {
				return err
			}
		}
		sleep(ctx, packPollInterval)
	}
	return fmt.Errorf("no server wrote a pack within timeout=%s: %w", timeout, ctx.Err())
}

func listUnfinishedPacks(servers []*node) []string {
	var paths []string
	for _, server := range servers {
		paths = append(paths, listLogFiles(server.ArchiveDirectories, "*.pack.tmp")...)
	}
	return paths
}
