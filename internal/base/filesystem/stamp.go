package filesystem

import (
	"io/fs"
	"syscall"
)

// Stamp identifies a version of a file without reading it. Every write, truncation, rename or change of
// attributes sets the change time, which unlike the modification time no program can restore. A copy has
// another stamp. Damage on the device, and a snapshot of the device, leave it as it was.
//
// The change time has the resolution of the kernel's tick. A power loss can revert it even after File.Sync.
type Stamp struct {
	SizeBytes             int64
	Inode                 uint64
	ChangeTimeNanoseconds int64
}

// NewStamp converts information that the package os has returned.
func NewStamp(information fs.FileInfo) Stamp {
	status := information.Sys().(*syscall.Stat_t)
	return Stamp{SizeBytes: status.Size, Inode: status.Ino, ChangeTimeNanoseconds: status.Ctim.Nano()}
}

// ReadStamp returns the stamp of the file at path.
func ReadStamp(fileSystem FileSystem, path string) (Stamp, error) {
	file, err := fileSystem.Open(path, 0)
	if err != nil {
		return Stamp{}, err
	}
	defer file.Close()
	return file.Stamp()
}
