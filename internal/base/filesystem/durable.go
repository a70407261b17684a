package filesystem

// syncingWriter is a File that can write and sync in one step.
type syncingWriter interface {
	// tryWrite returns false if the caller must use WriteBuffers and Sync instead. No sync has failed then.
	tryWrite(buffers [][]byte, offset int64, needsSync bool) (isDone bool, err error)
}

// WriteAndSync is File.WriteBuffers and File.Sync, for a file that has no other unsynced write.
func WriteAndSync(file File, buffers [][]byte, offset int64) error {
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
