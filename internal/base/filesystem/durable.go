package filesystem

import "github.com/rivenmoor/chainstore/internal/base/buffer"

// syncingWriter is a File that can write and sync in one step.
type syncingWriter interface {
	// tryWriteAndSync returns false if the caller must use WriteBuffers and Sync instead. No sync has failed then.
	tryWriteAndSync(buffers [][]byte, offset int64) (isDone bool, err error)
}

// detachedWriter is a File of Detach.
type detachedWriter interface {
	// runWrite calls write through the Detacher. WriteSharedAndSync describes storage.
	runWrite(buffers [][]byte, storage []*buffer.Buffer, write func(file File, stable [][]byte) error) error
}

// WriteShared is File.WriteBuffers that saves a detached file its copy. data must not change until its last reference is released.
func WriteShared(file File, data *buffer.Buffer, offset int64) error {
	write := func(file File, stable [][]byte) error { return file.WriteBuffers(stable, offset) }
	if detached, isDetached := file.(detachedWriter); isDetached {
		return detached.runWrite([][]byte{data.Bytes}, []*buffer.Buffer{data}, write)
	}
	return write(file, [][]byte{data.Bytes})
}

// WriteAndSync is File.WriteBuffers and File.Sync, for a file that has no other unsynced write.
func WriteAndSync(file File, buffers [][]byte, offset int64) error {
	return WriteSharedAndSync(file, buffers, nil, offset)
}

// WriteSharedAndSync is WriteAndSync that saves a detached file its copy. storage is nil, or has the
// buffer of each of buffers. Those must then not change until their last reference is released.
func WriteSharedAndSync(file File, buffers [][]byte, storage []*buffer.Buffer, offset int64) error {
	if detached, isDetached := file.(detachedWriter); isDetached {
		return detached.runWrite(buffers, storage, func(file File, stable [][]byte) error { return WriteAndSync(file, stable, offset) })
	}
	if writer, isSyncing := file.(syncingWriter); isSyncing {
		if isDone, err := writer.tryWriteAndSync(buffers, offset); isDone {
			return err
		}
	}
	if err := file.WriteBuffers(buffers, offset); err != nil {
		return err
	}
	return file.Sync()
}
