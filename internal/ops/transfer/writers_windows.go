package transfer

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

var reopenFile = windows.NewLazySystemDLL("kernel32.dll").NewProc("ReOpenFile")

// probeWriters opens the file again without FILE_SHARE_WRITE, which Windows refuses while
// another handle can write. It closes the handle at once, because a writer's open fails meanwhile.
func probeWriters(file *os.File) WriterState {
	handle, _, err := reopenFile.Call(file.Fd(), windows.GENERIC_READ, shareAll&^windows.FILE_SHARE_WRITE, 0)
	if windows.Handle(handle) == windows.InvalidHandle {
		if errors.Is(err, windows.ERROR_SHARING_VIOLATION) {
			return WritersPresent
		}
		return WritersHidden
	}
	_ = windows.CloseHandle(windows.Handle(handle)) // It fails only for an invalid handle.
	if isRemote(file) {
		// An NFS or Samba server may have writers that have no sharing mode.
		return WritersHidden
	}
	return WritersAbsent
}

// isRemote queries FILE_REMOTE_PROTOCOL_INFO, which a local file lacks.
func isRemote(file *os.File) bool {
	var information [32]uint64
	return windows.GetFileInformationByHandleEx(windows.Handle(file.Fd()), windows.FileRemoteProtocolInfo, (*byte)(unsafe.Pointer(&information)), uint32(unsafe.Sizeof(information))) == nil
}
