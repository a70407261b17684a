package faults

import (
	"context"
	"errors"
	"io/fs"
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

func (i *injector) flipSegmentBits(ctx context.Context) error {
	return i.flipFileBits(ctx, i.drawServers(1), listSegments)
}

// flipFileBits damages the files that listFiles returns, and leaves clients time to read them before they are verified.
func (i *injector) flipFileBits(ctx context.Context, servers []*node, listFiles func(*node) []string) error {
	err := i.restartNodes(ctx, servers, func(server *node) (err error) {
		paths := listFiles(server)
		if len(paths) == 0 {
			return nil // The archiver has just deleted the last segment.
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

func listSegments(server *node) []string {
	return listLogFiles(server.DataDirectories, "*.log")
}

// listLogFiles returns the paths of the log files that match pattern, by the layout in docs/disk-format.md.
func listLogFiles(directories []string, pattern string) []string {
	var paths []string
	for _, directory := range directories {
		matches, _ := fs.Glob(os.DirFS(directory), "logs/*/"+pattern) // Only a malformed pattern fails.
		for _, match := range matches {
			paths = append(paths, filepath.Join(directory, match))
		}
	}
	return paths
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
