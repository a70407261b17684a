//go:build linux

// Package harddisk emulates block devices with the timing of a 7,200 rpm disk:
// one queue for reads, writes and flushes, 8 ms per seek or flush, and 200 MB/s.
// It is a model, not a measurement of hardware, and it keeps unsynced writes.
//
// A FUSE file delays each request, and a loop device with direct I/O exposes
// that file, so filesystem metadata costs seeks too. The content is in memory.
//
// A disk exists until its process exits. That process needs root, and must neither
// use the device nor have its filesystem in its mount namespace: its exit would
// wait for requests that only it can serve.
package harddisk

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Disk is an emulated block device. It is safe for concurrent use.
type Disk struct {
	// DevicePath names the loop device.
	DevicePath string
	file       *imageFile
}

// Attach creates a disk of sizeBytes zeros, with timing disabled. It mounts the
// FUSE filesystem on the empty fuseDirectory.
func Attach(pool *Pool, fuseDirectory string, sizeBytes int64) (*Disk, error) {
	file := &imageFile{image: newImage(pool, sizeBytes), sizeBytes: sizeBytes, actuator: startActuator()}
	root := &fs.Inode{}
	_, err := fs.Mount(fuseDirectory, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMount: true, DisableSplice: true, MaxWrite: 1 << 20, MaxBackground: 64, ExtraCapabilities: fuse.CAP_ASYNC_DIO},
		OnAdd: func(ctx context.Context) {
			root.AddChild("image", root.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		return nil, fmt.Errorf("mount FUSE on %s: %w", fuseDirectory, err)
	}
	devicePath, err := attachLoopDevice(filepath.Join(fuseDirectory, "image"))
	if err != nil {
		return nil, fmt.Errorf("attach a loop device to %s: %w", fuseDirectory, err)
	}
	return &Disk{DevicePath: devicePath, file: file}, nil
}

// SetTiming selects whether requests are delayed and counted.
func (d *Disk) SetTiming(isEnabled bool) { d.file.isTimed.Store(isEnabled) }

// Counters returns the current totals.
func (d *Disk) Counters() Counters { return d.file.actuator.copyCounters() }

// attachLoopDevice leaves the device open. The kernel detaches it once this
// process has exited and its filesystem is unmounted.
func attachLoopDevice(imagePath string) (string, error) {
	const openFlags = unix.O_RDWR | unix.O_CLOEXEC
	backingFile, err := unix.Open(imagePath, openFlags|unix.O_DIRECT, 0)
	if err != nil {
		return "", err
	}
	defer unix.Close(backingFile)
	control, err := unix.Open("/dev/loop-control", openFlags, 0)
	if err != nil {
		return "", err
	}
	defer unix.Close(control)
	config := unix.LoopConfig{Fd: uint32(backingFile), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR | unix.LO_FLAGS_DIRECT_IO}}
	for {
		number, err := unix.IoctlRetInt(control, unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return "", err
		}
		devicePath := fmt.Sprintf("/dev/loop%d", number)
		device, err := unix.Open(devicePath, openFlags, 0)
		if err != nil {
			return "", fmt.Errorf("open %s: %w", devicePath, err)
		}
		err = unix.IoctlLoopConfigure(device, &config)
		if err == nil {
			return devicePath, nil
		}
		unix.Close(device)
		// EBUSY means that another process took the device first.
		if !errors.Is(err, unix.EBUSY) {
			return "", err
		}
	}
}

// imageFile is the image as the loop device sees it.
type imageFile struct {
	fs.Inode
	image     *image
	sizeBytes int64
	actuator  *actuator
	isTimed   atomic.Bool
}

// serveRequest queues the request before it calls copyData, because the varying
// duration of the copy would reorder adjacent requests and so add seeks.
func (f *imageFile) serveRequest(kind requestKind, offset int64, length int, copyData func()) {
	if !f.isTimed.Load() {
		copyData()
		return
	}
	done := f.actuator.submit(kind, offset, int64(length))
	copyData()
	<-done
}

func (f *imageFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES | fuse.FOPEN_NOFLUSH, 0
}

func (f *imageFile) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, uint64(f.sizeBytes)
	return 0
}

func (f *imageFile) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	buffer = buffer[:min(int64(len(buffer)), max(0, f.sizeBytes-offset))]
	f.serveRequest(read, offset, len(buffer), func() { f.image.readAt(buffer, offset) })
	return fuse.ReadResultData(buffer), 0
}

func (f *imageFile) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	f.serveRequest(write, offset, len(data), func() { f.image.writeAt(data, offset) })
	return uint32(len(data)), 0
}

func (f *imageFile) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	f.serveRequest(flush, 0, 0, func() {})
	return 0
}
