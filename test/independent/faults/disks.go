package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

const flippedBitCount = 8

// filePosition is the position of a byte on a disk.
type filePosition struct {
	path   string
	offset int64
}

func (i *injector) emptyServerDisk(ctx context.Context) error {
	return i.restartNodes(ctx, i.drawServers(1), i.emptyDirectory)
}

func (i *injector) emptyRegistryDisk(ctx context.Context) error {
	return i.restartNodes(ctx, i.drawNodes(i.cluster.listNodes("registry"), 1), i.emptyDirectory)
}

// restoreOldDisk restarts a server with the content that one of its disks had an epoch earlier.
func (i *injector) restoreOldDisk(ctx context.Context) error {
	servers := i.drawServers(1)
	directory := i.drawDirectory(servers[0])
	backup := filepath.Join(i.cluster.directory, "old-disk")
	defer os.RemoveAll(backup)
	err := i.restartNodes(ctx, servers, func(*node) error { return os.CopyFS(backup, os.DirFS(directory)) })
	if err != nil {
		return err
	}
	if err := i.waitForRecovery(ctx, false); err != nil {
		return err
	}
	return i.restartNodes(ctx, servers, func(*node) error {
		if err := removeEntries(directory); err != nil {
			return err
		}
		return os.CopyFS(directory, os.DirFS(backup))
	})
}

func (i *injector) drawDirectory(target *node) string {
	return target.DataDirectories[i.random.IntN(len(target.DataDirectories))]
}

func (i *injector) emptyDirectory(target *node) error {
	return removeEntries(i.drawDirectory(target))
}

// removeEntries keeps directory itself, which may be a mount point.
func removeEntries(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}

// flipSegmentBits damages the segments of one server, and leaves clients time to read them before they are verified.
func (i *injector) flipSegmentBits(ctx context.Context) error {
	err := i.restartNodes(ctx, i.drawServers(1), func(server *node) error {
		paths, err := listSegments(server)
		if err != nil {
			return err
		}
		for range flippedBitCount {
			err = errors.Join(err, i.flipRandomBit(paths[i.random.IntN(len(paths))]))
		}
		return err
	})
	sleep(ctx, maxDowntime)
	return err
}

func (i *injector) flipRandomBit(path string) error {
	info, err := os.Stat(path)
	if err != nil || info.Size() == 0 {
		return err
	}
	return flipBit(filePosition{path, i.random.Int64N(info.Size())})
}

// listSegments returns the paths of the server's segments, by the layout in docs/disk-format.md.
func listSegments(server *node) ([]string, error) {
	var paths []string
	for _, directory := range server.DataDirectories {
		matches, err := filepath.Glob(filepath.Join(directory, "logs", "*", "*.log"))
		if err != nil {
			return nil, err
		}
		paths = append(paths, matches...)
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("server=%s has no segment", server.Name)
	}
	return paths, nil
}

func flipBit(position filePosition) error {
	file, err := os.OpenFile(position.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var value [1]byte
	if _, err := file.ReadAt(value[:], position.offset); err != nil {
		return err
	}
	value[0] ^= 1
	if _, err := file.WriteAt(value[:], position.offset); err != nil {
		return err
	}
	return file.Sync()
}
