package filesystem

import "github.com/rivenmoor/chainstore/internal/base/buffer"

// syncingWriter is a File that can write and sync in one step.
type syncingWriter interface {
	// tryWrite returns false if the caller must use WriteBuffers and Sync instead. No sync has failed then.
	tryWrite(buffers [][]byte, offset int64, needsSync bool) (isDone bool, err error)
}

// detachedWriter is a File of Detach.
type detachedWriter interface {
	// writeAndSync is WriteSharedAndSync in one call of the Detacher.
	writeAndSync(buffers [][]byte, storage []*buffer.Buffer, offset int64) error
}

// WriteAndSync is File.WriteBuffers and File.Sync, for a file that has no other unsynced write.
func WriteAndSync(file File, buffers [][]byte, offset int64) error {
	return WriteSharedAndSync(file, buffers, nil, offset)
}

// WriteSharedAndSync is WriteAndSync that saves a detached file its copy. storage is nil, or has the
// buffer of each of buffers. Those must then not change until their last reference is released.
func WriteSharedAndSync(file File, buffers [][]byte, storage []*buffer.Buffer, offset int64) error {
	if detached, isDetached := file.(detachedWriter); isDetached {
		return detached.writeAndSync(buffers, storage, offset)
	}
	if writer, isSyncing := file.(syncingWriter); isSyncing {
		if isDone, err := writer.tryWrite(buffers, offset, true); isDone {
			return err
		}
	}
	if err := file.WriteBuffers(buffers, offset); err != nil {
		return err
	}
	return file.Sync()
}
