package embedded

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/registry/stamp"
)

// dataDirectory is a locked directory with these entries:
//
//	name        the node's name, which keeps a node from resuming another's member
//	name-copy   the same, in case name is damaged
//	stamp-*     an empty file that shows whether the directory is a copy
//	etcd/       etcd's data directory, with the stamp's record
//	preserved/  a former etcd/ that may have been the last intact one
//	discarded/  a former etcd/ that is being deleted
type dataDirectory struct {
	path string
	lock io.Closer
	// registryID is the etcd cluster ID that the directory had when it was opened, or "".
	registryID string
}

func openDataDirectory(path, name string, peers []Peer) (*dataDirectory, error) {
	directory := &dataDirectory{path: path}
	if err := directory.acquire(name, peers); err != nil {
		directory.close()
		return nil, err
	}
	directory.registryID = directory.readRegistryID()
	return directory, nil
}

// acquire creates, locks and claims the directory. A repeated call restores a directory that was deleted.
func (d *dataDirectory) acquire(name string, peers []Peer) error {
	d.close()
	lock, err := filesystem.CreateAndLock(d.path)
	if err != nil {
		return err
	}
	d.lock = lock
	return d.claim(name, peers)
}

// claim keeps name in two files, so that damage to one does not stop the node. If neither has
// name, it fails unless their content is damaged.
func (d *dataDirectory) claim(name string, peers []Peer) error {
	var otherNames, outdatedPaths []string
	paths := []string{filepath.Join(d.path, "name"), filepath.Join(d.path, "name-copy")}
	for _, path := range paths {
		stored, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if string(stored) != name {
			outdatedPaths = append(outdatedPaths, path)
			// Earlier releases did not sync the file, so a power loss may have left it empty or zeroed.
			if len(bytes.Trim(stored, "\x00")) > 0 {
				otherNames = append(otherNames, string(stored))
			}
		}
	}
	if otherName := findOwnerName(otherNames, peers); otherName != "" && len(outdatedPaths) == len(paths) {
		return fmt.Errorf("directory %s belongs to registry node %q, not %q", d.path, otherName, name)
	}
	for _, path := range outdatedPaths {
		if err := filesystem.WriteFileAtomically(filesystem.OS{}, path, []byte(name)); err != nil {
			return err
		}
	}
	return nil
}

// findOwnerName returns the one of storedNames that names a peer, or the printable
// name on which all of them agree. Otherwise they are damaged, and it returns "".
func findOwnerName(storedNames []string, peers []Peer) string {
	for _, peer := range peers {
		if slices.Contains(storedNames, peer.Name) {
			return peer.Name
		}
	}
	isUnprintable := func(character rune) bool { return character == unicode.ReplacementChar || !unicode.IsPrint(character) }
	if distinct := slices.Compact(storedNames); len(distinct) == 1 && !strings.ContainsFunc(distinct[0], isUnprintable) {
		return distinct[0]
	}
	return ""
}

func (d *dataDirectory) close() {
	if d.lock != nil {
		d.lock.Close()
		d.lock = nil
	}
}

func (d *dataDirectory) etcdPath() string { return filepath.Join(d.path, "etcd") }

// hasData reports whether the directory holds a member, by etcd's own criterion.
func (d *dataDirectory) hasData() bool { return wal.Exist(datadir.ToWALDir(d.etcdPath())) }

// checkStamp returns an error if the directory, or only its WAL, was restored. It leaves a damaged WAL to prepareResume.
func (d *dataDirectory) checkStamp() error {
	if err := stamp.CheckDirectory(d.path); err != nil {
		return err
	}
	if _, lastIndex, err := d.readWAL(); err == nil {
		return stamp.CheckLogIndex(d.path, lastIndex)
	}
	return nil
}

// preserveData moves the member aside, and returns its new path. An earlier preserved member
// has precedence, because every later one descends from the doubtful database.
func (d *dataDirectory) preserveData() (path string, err error) {
	path = filepath.Join(d.path, "preserved")
	if err := os.Rename(d.etcdPath(), path); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	return path, nil
}

// discardData deletes the member. The rename makes that atomic under a crash.
func (d *dataDirectory) discardData() error {
	discarded := filepath.Join(d.path, "discarded")
	if err := os.RemoveAll(discarded); err != nil {
		return err
	}
	if err := os.Rename(d.etcdPath(), discarded); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := (filesystem.OS{}).SyncDirectory(d.path); err != nil {
		return err
	}
	return os.RemoveAll(discarded)
}
