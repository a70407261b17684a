package transfer

import (
	"io/fs"
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

// fileBasicInformation is FILE_BASIC_INFO.
type fileBasicInformation struct {
	_, _, _    int64
	changeTime windows.Filetime
	_          uint64
}

func readVersion(file *os.File) (FileVersion, error) {
	version, _, err := readVersionAndType(file)
	return version, err
}

// readChildVersion follows no symbolic link or junction. It opens
// the file, because the size and the times in a directory entry lag behind a writer.
func readChildVersion(parent *os.File, name string) (FileVersion, fs.FileMode, error) {
	// No sharing mode restricts this access, and it restricts no other process.
	file, err := openShared(formatExtendedPath(formatChildPath(parent, name)), windows.FILE_READ_ATTRIBUTES, windows.FILE_FLAG_OPEN_REPARSE_POINT)
	if err != nil {
		return FileVersion{}, 0, err
	}
	defer file.Close()
	return readVersionAndType(file)
}

func readVersionAndType(file *os.File) (FileVersion, fs.FileMode, error) {
	info, err := file.Stat()
	if err != nil {
		return FileVersion{}, 0, err
	}
	// FAT has no change time, so the modification time is the default.
	version := FileVersion{SizeBytes: info.Size(), ModificationUnixNanos: convertToUnixNanos(info.ModTime()), ChangeUnixNanos: info.ModTime().UnixNano()}
	var basic fileBasicInformation
	err = windows.GetFileInformationByHandleEx(windows.Handle(file.Fd()), windows.FileBasicInfo, (*byte)(unsafe.Pointer(&basic)), uint32(unsafe.Sizeof(basic)))
	if err == nil && basic.changeTime != (windows.Filetime{}) {
		version.ChangeUnixNanos = basic.changeTime.Nanoseconds()
	}
	return version, info.Mode().Type(), nil
}
