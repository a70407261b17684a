package filesystem

import (
	"errors"
	"path/filepath"
)

// TemporarySuffix ends the name of a file that is not complete yet.
const TemporarySuffix = ".tmp"

// WriteFileAtomically durably replaces the file at path. After a crash it has
// either its previous content or data. Calls for one path must not overlap.
func WriteFileAtomically(fileSystem FileSystem, path string, data []byte) error {
	temporaryPath := path + TemporarySuffix
	if err := fileSystem.Remove(temporaryPath); err != nil {
		return err
	}
	err := writeSyncedFile(fileSystem, temporaryPath, data)
	if err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, fileSystem.Remove(temporaryPath))
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

func writeSyncedFile(fileSystem FileSystem, path string, data []byte) error {
	file, err := fileSystem.Open(path, Create)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.WriteBuffers([][]byte{data}, 0); err != nil {
		return err
	}
	return file.Sync()
}
