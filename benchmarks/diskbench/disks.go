//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/test/harddisk"
)

const hardDiskBytes = 64 << 30

// emulatorRequest is the state that the emulator process is to establish.
type emulatorRequest struct {
	DiskCount int
	IsTimed   bool
}

type diskState struct {
	DevicePath string
	Counters   harddisk.Counters
}

// serveDisks answers each emulatorRequest on stdin with the state of every disk.
func serveDisks() error {
	pool, err := harddisk.NewPool()
	if err != nil {
		return err
	}
	var disks []*harddisk.Disk
	for decoder := json.NewDecoder(os.Stdin); ; {
		var request emulatorRequest
		err := decoder.Decode(&request)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		for len(disks) < request.DiskCount {
			fuseDirectory, err := os.MkdirTemp(os.Getenv(directoryVariable), "fuse-")
			if err != nil {
				return err
			}
			disk, err := harddisk.Attach(pool, fuseDirectory, hardDiskBytes)
			if err != nil {
				return err
			}
			disks = append(disks, disk)
		}
		var states []diskState
		for _, disk := range disks {
			disk.SetTiming(request.IsTimed)
			states = append(states, diskState{disk.DevicePath, disk.Counters()})
		}
		if err := json.NewEncoder(os.Stdout).Encode(states); err != nil {
			return err
		}
	}
}

// diskSet is the mounted hard disks of all servers.
type diskSet struct {
	isTimed     bool
	mountPoints []string
	requests    *json.Encoder
	responses   *json.Decoder
}

// mountHardDisks mounts an empty ext4 filesystem on each of mountPoints, with timing disabled.
func mountHardDisks(mountPoints []string) (*diskSet, error) {
	emulator := exec.Command("/proc/self/exe")
	emulator.Env, emulator.Stderr = append(os.Environ(), roleVariable+"=emulator"), os.Stderr
	emulator.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	input, inputError := emulator.StdinPipe()
	output, outputError := emulator.StdoutPipe()
	if err := errors.Join(inputError, outputError, emulator.Start()); err != nil {
		return nil, err
	}
	disks := &diskSet{mountPoints: mountPoints, requests: json.NewEncoder(input), responses: json.NewDecoder(output)}
	states, err := disks.setTiming(false)
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	for index, state := range states {
		group.Go(func() error {
			if _, err := runCommand("mkfs.ext4", "-q", "-m0", "-b4096", "-E", "assume_storage_prezeroed=1,nodiscard", state.DevicePath); err != nil {
				return err
			}
			// The prefetch of block bitmaps would add seeks to the first measurement.
			return mountFilesystem(state.DevicePath, mountPoints[index], "ext4", "no_prefetch_block_bitmaps")
		})
	}
	return disks, group.Wait()
}

// setTiming enables or disables the delays, and returns the state of each of mountPoints.
func (d *diskSet) setTiming(isTimed bool) (states []diskState, err error) {
	d.isTimed = isTimed
	err = d.requests.Encode(emulatorRequest{len(d.mountPoints), isTimed})
	if err == nil {
		err = d.responses.Decode(&states)
	}
	if err != nil {
		return nil, fmt.Errorf("request to the emulator: %w", err)
	}
	return states, nil
}

// evictPageCache drops the cached content of the files on the hard disks.
func (d *diskSet) evictPageCache() error {
	var group errgroup.Group
	for _, mountPoint := range d.mountPoints {
		group.Go(func() error { return visitFiles(mountPoint, evictFile) })
	}
	return group.Wait()
}

func evictFile(path string, _ int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	const writeAndWait = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE | unix.SYNC_FILE_RANGE_WAIT_AFTER
	return errors.Join(unix.SyncFileRange(int(file.Fd()), 0, 0, writeAndWait), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// visitFiles calls visit for each regular file below root, and skips those that are deleted meanwhile.
func visitFiles(root string, visit func(path string, sizeBytes int64) error) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if err == nil && info.Mode().IsRegular() {
			err = visit(path, info.Size())
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func sumFileBytes(directory string) (totalBytes int64, err error) {
	err = visitFiles(directory, func(_ string, sizeBytes int64) error {
		totalBytes += sizeBytes
		return nil
	})
	return totalBytes, err
}

// findFullestDirectory returns the directory with the most bytes in files.
func findFullestDirectory(directories []string) (fullest string, err error) {
	var maxBytes int64
	for _, directory := range directories {
		totalBytes, sumError := sumFileBytes(directory)
		err = errors.Join(err, sumError)
		if totalBytes >= maxBytes {
			fullest, maxBytes = directory, totalBytes
		}
	}
	return fullest, err
}

// damageLargestFile inverts one byte in the middle of the largest file on the fullest of directories.
func damageLargestFile(directories []string) error {
	directory, err := findFullestDirectory(directories)
	if err != nil {
		return err
	}
	var largestPath string
	var largestBytes int64
	err = visitFiles(directory, func(path string, sizeBytes int64) error {
		if sizeBytes > largestBytes && filepath.Base(path) != "ballast" {
			largestPath, largestBytes = path, sizeBytes
		}
		return nil
	})
	if err != nil {
		return err
	}
	file, err := os.OpenFile(largestPath, os.O_RDWR|os.O_SYNC, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var value [1]byte
	if _, err := file.ReadAt(value[:], largestBytes/2); err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{^value[0]}, largestBytes/2)
	return err
}

func mountFilesystem(source, mountPoint, kind, options string) error {
	if err := os.MkdirAll(mountPoint, 0o755); err != nil {
		return err
	}
	if err := unix.Mount(source, mountPoint, kind, unix.MS_NOATIME, options); err != nil {
		return fmt.Errorf("mount %s on %s: %w", source, mountPoint, err)
	}
	return nil
}

// runCommand returns the command's stdout, also if it fails.
func runCommand(name string, arguments ...string) ([]byte, error) {
	return collectOutput(exec.Command(name, arguments...))
}

func collectOutput(command *exec.Cmd) ([]byte, error) {
	output, err := command.Output()
	if exitError, isExit := errors.AsType[*exec.ExitError](err); isExit {
		err = fmt.Errorf("%v: %w: %s", command, err, exitError.Stderr)
	}
	return output, err
}
