package storage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/rivenmoor/chainstore/internal/filesystem"
)

// identityNames are two copies, so that one damaged file does not cost a disk.
var identityNames = [...]string{"identity", "identity.copy"}

// identity is the content of a disk's identity file. Every disk repeats Disks and Catalog.
type identity struct {
	ClusterID  string `json:"cluster_id"`
	ServerName string `json:"server"`
	DiskID     string `json:"disk_id"`
	// FormatPath is where the disk was formatted.
	FormatPath string          `json:"format_path,omitempty"`
	Disks      []knownDisk     `json:"disks"`
	Catalog    catalogLocation `json:"catalog"`
}

func (i *identity) listsDisk(id diskID) bool {
	return slices.ContainsFunc(i.Disks, func(known knownDisk) bool { return known.ID == id })
}

type knownDisk struct {
	ID     diskID `json:"id"`
	Path   string `json:"path"`
	IsLost bool   `json:"lost,omitempty"`
}

// diskID is 16 random hex digits. It is empty for a directory that was never formatted.
type diskID = string

// catalogLocation names the only catalog that may be opened.
type catalogLocation struct {
	DiskID diskID `json:"disk_id"`
	Name   string `json:"name"`
}

func (s *Store) openDisks() error {
	var identities []*identity
	for _, directory := range s.config.Directories {
		d := &disk{knownDisk: knownDisk{Path: filepath.Clean(directory)}, wakeup: s.runtime.NewSignal()}
		s.disks = append(s.disks, d)
		found, err := s.openDisk(d)
		if err != nil {
			return fmt.Errorf("data directory %q: %w", directory, err)
		}
		if found != nil {
			identities = append(identities, found)
		}
	}
	s.mergeIdentities(identities)
	if len(s.listUsableDisks()) == 0 {
		return fmt.Errorf("none of the data directories %q holds a usable disk of server %q: mount the disks, or pass --format-empty to format empty directories",
			s.config.Directories, s.config.ServerName)
	}
	if err := s.saveIdentities(); err != nil {
		return err
	}
	for _, d := range s.disks {
		if d.isUsable() {
			s.refreshSpace(d)
		} else if !d.IsLost {
			s.logger.Warn("disk is missing", "disk", d.ID, "path", d.Path)
		}
	}
	return nil
}

// openDisk locks d. It returns no identity for an empty directory, which stays locked
// only if it is to be formatted.
func (s *Store) openDisk(d *disk) (*identity, error) {
	names, err := s.listDurably(d.Path)
	if err != nil {
		// One unreadable disk must not stop the others.
		s.logger.Warn("data directory is unreadable", "path", d.Path, "error", err)
		return nil, nil
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == "lost+found" || name == identityNames[0]+filesystem.TemporarySuffix
	})
	if len(names) == 0 {
		if !s.config.FormatEmpty {
			return nil, nil
		}
		if err := s.createDataDirectory(d.Path); err != nil {
			return nil, err
		}
	}
	if d.lock, err = s.fileSystem.Lock(d.Path); err != nil {
		return nil, err
	}
	found, err := s.readIdentity(d)
	switch {
	case len(names) == 0 && isAbsent(err):
		d.ID, d.formatPath, d.isNew = fmt.Sprintf("%016x", s.runtime.Uint64()), d.Path, true
		s.logger.Info("formatting empty data directory", "disk", d.ID, "path", d.Path)
		return nil, nil
	case errors.Is(err, syscall.EIO):
		s.logger.Warn("data directory is unreadable", "path", d.Path, "error", err)
		err, d.lock = d.lock.Close(), nil
		return nil, err
	case err != nil:
		return nil, fmt.Errorf("it contains %q but no valid identity file: %w", names[:min(len(names), 3)], err)
	case found.ClusterID != s.config.ClusterID || found.ServerName != s.config.ServerName:
		return nil, fmt.Errorf("it belongs to server %q of cluster %q, expected server %q of cluster %q",
			found.ServerName, found.ClusterID, s.config.ServerName, s.config.ClusterID)
	case s.findDisk(found.DiskID) != nil:
		return nil, fmt.Errorf("it is a copy of %q: both have disk ID %s", s.findDisk(found.DiskID).Path, found.DiskID)
	}
	d.ID, d.formatPath = found.DiskID, found.FormatPath
	return found, nil
}

// createDataDirectory creates path and syncs each directory above it that it changes.
func (s *Store) createDataDirectory(path string) error {
	root, elements := filepath.Dir(path), []string{filepath.Base(path)}
	for root != filepath.Dir(root) {
		if _, err := s.fileSystem.List(root); !isAbsent(err) {
			break
		}
		root, elements = filepath.Dir(root), slices.Insert(elements, 0, filepath.Base(root))
	}
	return s.makeDurableDirectory(root, elements...)
}

func (s *Store) readIdentity(d *disk) (found *identity, err error) {
	var copies [len(identityNames)][]byte
	for number, name := range slices.Backward(identityNames[:]) {
		candidate := &identity{}
		if _, copies[number], err = s.readMetadataFile(filepath.Join(d.Path, name)); err == nil {
			if err = json.Unmarshal(copies[number], candidate); err == nil {
				found = candidate
			}
		}
	}
	if found == nil {
		return nil, err
	}
	if bytes.Equal(copies[0], copies[1]) {
		d.savedIdentity = copies[0]
	}
	return found, nil
}

// mergeIdentities adds the disks that any identity lists. A catalog is trusted only
// if every identity names it: otherwise it may have missed a replaced segment.
func (s *Store) mergeIdentities(identities []*identity) {
	for number, found := range identities {
		if number == 0 {
			s.catalogLocation = found.Catalog
		} else if found.Catalog != s.catalogLocation {
			s.catalogLocation = catalogLocation{}
		}
		for _, known := range found.Disks {
			if d := s.findDisk(known.ID); d != nil {
				d.IsLost = d.IsLost || known.IsLost
				continue
			}
			known.IsLost = known.IsLost || slices.ContainsFunc(s.disks, func(d *disk) bool { return d.isNew && d.Path == known.Path })
			// A format also replaces a disk that it did not know of, because found was unreadable then.
			known.IsLost = known.IsLost || slices.ContainsFunc(identities, func(later *identity) bool {
				return later.FormatPath == known.Path && !later.listsDisk(known.ID) && !found.listsDisk(later.DiskID)
			})
			s.disks = slices.DeleteFunc(s.disks, func(d *disk) bool { return d.ID == "" && d.Path == known.Path })
			s.disks = append(s.disks, &disk{knownDisk: known, wakeup: s.runtime.NewSignal()})
		}
	}
}

// saveIdentities updates the identity files that differ from the current state. It
// fails if a new disk, or every disk, could not be written.
func (s *Store) saveIdentities() error {
	s.identityLock.Acquire(s.runtime)
	defer s.identityLock.Release()
	current := identity{ClusterID: s.config.ClusterID, ServerName: s.config.ServerName}
	s.withMutex(func() {
		current.Catalog = s.catalogLocation
		for _, d := range s.disks {
			if d.ID != "" {
				current.Disks = append(current.Disks, d.knownDisk)
			}
		}
	})
	disks := s.listUsableDisks()
	var failures []error
	for _, d := range disks {
		current.DiskID, current.FormatPath = d.ID, d.formatPath
		encoded, err := json.Marshal(current)
		for _, name := range identityNames {
			if err == nil && !bytes.Equal(encoded, d.savedIdentity) {
				err = s.writeFile(d, filepath.Join(d.Path, name), encodeMetadata(0, encoded))
			}
		}
		switch {
		case err == nil:
			d.savedIdentity, d.isNew = encoded, false
		case d.isNew:
			return fmt.Errorf("format data directory %q: %w", d.Path, err)
		default:
			failures = append(failures, err)
		}
	}
	if len(failures) < len(disks) {
		return nil
	}
	return errors.Join(failures...)
}

// DeclareDisksLost stops using the disks with these IDs permanently. Their extents are
// Damaged until they are restored. Unknown IDs are ignored.
func (s *Store) DeclareDisksLost(ids []string) error {
	s.withMutex(func() {
		for _, id := range ids {
			if d := s.findDisk(id); d != nil && !d.IsLost {
				s.logger.Warn("disk was declared lost", "disk", d.ID, "path", d.Path)
				d.IsLost = true
				s.applyDiskChange(d)
			}
		}
	})
	return s.saveIdentities()
}

func (s *Store) findDisk(id diskID) *disk {
	if position := slices.IndexFunc(s.disks, func(d *disk) bool { return d.ID == id }); position >= 0 && id != "" {
		return s.disks[position]
	}
	return nil
}

func (s *Store) unlockDisks() (err error) {
	for _, d := range s.disks {
		if d.isPresent() {
			err = errors.Join(err, d.lock.Close())
		}
	}
	return err
}
