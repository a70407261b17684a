package disk

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/storage/task"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// identityNames are two copies, so that one damaged file does not cost a disk.
var identityNames = [...]string{"identity", "identity.copy"}

// identity is the content of a disk's identity file. Every disk repeats Disks and Catalog.
type identity struct {
	ClusterID  string          `json:"cluster_id"`
	ServerName string          `json:"server"`
	DiskID     string          `json:"disk_id"`
	Disks      []knownDisk     `json:"disks"`
	Catalog    CatalogLocation `json:"catalog"`
	// HasPacks is true if any disk of the server may hold a pack, and HasRecycling if a segment may
	// have overwritten another. They select the file's format version.
	HasPacks     bool `json:"has_packs,omitempty"`
	HasRecycling bool `json:"has_recycling,omitempty"`
}

func (i *identity) selectFormatVersion() uint32 {
	if i.HasRecycling {
		return recyclingFormatVersion
	}
	if i.HasPacks {
		return packFormatVersion
	}
	return baseFormatVersion
}

type knownDisk struct {
	ID     diskID `json:"id"`
	Path   string `json:"path"`
	IsLost bool   `json:"lost,omitempty"`
}

// diskID is 16 random hex digits. It is empty for a directory that was never formatted.
type diskID = string

// CatalogLocation names the only catalog that may be opened.
type CatalogLocation struct {
	DiskID diskID `json:"disk_id"`
	Name   string `json:"name"`
}

// errUnreadable marks a directory that may become readable, as opposed to one that is refused.
var errUnreadable = errors.New("directory is unreadable")

var errNotCreated = errors.New("it cannot be created")

func isNewDisk(d *Disk) bool { return d.isNew }

// Inspect describes the disks that the directories of config hold or know of, and changes nothing.
func Inspect(config Config) ([]protocol.DiskStatus, error) {
	config.FormatEmpty = false
	config.Tasks = task.NewGroup(config.Runtime, config.Logger)
	s := NewSet(config)
	err := s.loadDisks()
	return s.Health().Disks, errors.Join(err, s.Close())
}

// loadDisks locks the directories and merges their identities.
func (s *Set) loadDisks() (err error) {
	var identities []*identity
	var uncreated []*openResult
	for _, result := range s.openDirectories() {
		d := result.disk
		if result.identity != nil {
			result.err = s.checkUnique(d)
			identities = append(identities, result.identity)
		}
		s.withMutex(func() { s.disks = append(s.disks, d) })
		switch {
		case errors.Is(result.err, errUnreadable):
			// One unreadable disk must not stop the others.
			s.logger.Warn("data directory is unreadable", "path", d.Path, "error", result.err)
		case errors.Is(result.err, errNotCreated):
			uncreated = append(uncreated, result)
		case err == nil:
			err = result.describeError()
		}
	}
	if err != nil {
		return err
	}
	s.withMutex(func() { s.mergeIdentities(identities) })
	for _, result := range uncreated {
		// The bare mount point of a lost disk that still waits for its replacement must not stop the format of another.
		if s.awaitsDisk(result.disk.Path) || len(s.listDisks(isNewDisk)) == 0 {
			return result.describeError()
		}
		s.logger.Warn("the data directory of a lost disk is not formatted", "path", result.disk.Path, "error", result.err)
	}
	// A catalog that some identity does not name may have missed a replaced segment.
	if len(identities) > 0 && !slices.ContainsFunc(identities, func(found *identity) bool { return found.Catalog != identities[0].Catalog }) {
		s.catalogLocation = identities[0].Catalog
	}
	return nil
}

func (s *Set) openDisks() error {
	if err := s.loadDisks(); err != nil {
		return err
	}
	if len(s.listDisks((*Disk).isUsableLogDisk)) == 0 {
		return fmt.Errorf("none of the data directories %q holds a usable disk of server %q: check and mount the disks, and start the server again. "+
			"Only if they are new, run it once with --format-only, which declares any previous disks lost",
			s.config.Directories, s.config.ServerName)
	}
	// A monitor ends the wait for a disk that hangs in one of the following steps.
	for _, d := range s.listDisks((*Disk).isPresent) {
		s.tasks.Start(func() { s.monitorDisk(d) })
	}
	if err := s.saveIdentities(); err != nil {
		return err
	}
	s.RunOnDisks(s.ListUsable(), func(d *Disk) error {
		d.removeStaleSpares()
		d.RefreshSpace()
		return nil
	})
	for _, d := range s.listDisks(func(d *Disk) bool { return !d.isPresent() && !d.isLost }) {
		s.logger.Warn("disk is missing", "disk", d.ID, "path", d.Path)
	}
	return nil
}

// openDisk locks d unless it fails. It returns no identity for an empty directory,
// which is locked only if it is to be formatted.
func (s *Set) openDisk(d *Disk, formatEmpty bool) (*identity, error) {
	names, err := d.listContent()
	if filesystem.IsResourceShortage(err) {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreadable, err)
	}
	if len(names) == 0 {
		if !formatEmpty {
			return nil, nil
		}
		if err := d.createDataDirectory(); err != nil {
			return nil, fmt.Errorf("%w: %w", errNotCreated, err)
		}
	}
	lock, err := d.FileSystem.Lock(d.Path)
	if isDeviceError(err) {
		return nil, fmt.Errorf("%w: %w", errUnreadable, err)
	} else if err != nil {
		return nil, err
	}
	found, err := s.readIdentity(d)
	switch {
	case isDeviceError(err):
		err = fmt.Errorf("%w: %w", errUnreadable, err)
	case len(names) == 0 && IsAbsent(err):
		d.ID = fmt.Sprintf("%016x", s.runtime.Uint64())
		d.isNew = true
		d.lock = lock
		s.logger.Info("formatting empty data directory", "disk", d.ID, "path", d.Path)
		return nil, nil
	case err != nil:
		err = fmt.Errorf("it contains %q but no valid identity file: %w", names[:min(len(names), 3)], err)
	case found.ClusterID != s.config.ClusterID || found.ServerName != s.config.ServerName:
		err = fmt.Errorf("it belongs to server %q of cluster %q, expected server %q of cluster %q",
			found.ServerName, found.ClusterID, s.config.ServerName, s.config.ClusterID)
	default:
		d.ID = found.DiskID
		d.lock = lock
		return found, nil
	}
	return nil, errors.Join(err, lock.Close())
}

// listContent returns the names in d.Path, which are none if it is absent or may be formatted.
func (d *Disk) listContent() ([]string, error) {
	names, err := d.ListDurably(d.Path)
	if IsAbsent(err) {
		return nil, nil
	}
	return slices.DeleteFunc(names, func(name string) bool { return !IsContent(name) }), err
}

// IsContent reports whether a data directory with an entry called name is not empty.
func IsContent(name string) bool {
	return name != "lost+found" && name != UncheckedMarkerName && name != identityNames[0]+filesystem.TemporarySuffix
}

// checkUnique fails if a present disk has the ID of d, which is not in s.disks.
func (s *Set) checkUnique(d *Disk) error {
	if other := s.findDisk(d.ID); other != nil && other.isPresent() {
		return fmt.Errorf("it is a copy of %q: both have disk ID %s", other.Path, d.ID)
	}
	return nil
}

// createDataDirectory creates d.Path and syncs each directory above it that it changes.
func (d *Disk) createDataDirectory() error {
	root := filepath.Dir(d.Path)
	elements := []string{filepath.Base(d.Path)}
	for root != filepath.Dir(root) {
		if _, err := d.FileSystem.List(root); !IsAbsent(err) {
			break
		}
		elements = slices.Insert(elements, 0, filepath.Base(root))
		root = filepath.Dir(root)
	}
	return d.makeDurableDirectory(root, elements...)
}

// UncheckedMarkerName is an empty file that marks the data directories of a server whose previous
// disks may have had a last copy. The caller checks that, formats the empty ones and removes the file.
const UncheckedMarkerName = "format-unchecked"

// MarkUnchecked creates the file UncheckedMarkerName in each directory of
// config, and the directory if it is absent. It changes no identity, so every previous disk can still return.
func MarkUnchecked(config Config) error {
	s := NewSet(config)
	for _, directory := range s.listDirectories() {
		d := s.newDisk(knownDisk{Path: filepath.Clean(directory)})
		names, err := d.listContent()
		if err == nil && len(names) == 0 {
			err = d.createDataDirectory()
		}
		if err == nil {
			err = d.createUncheckedMarker()
		}
		if err != nil {
			return fmt.Errorf("data directory %q: %w", directory, err)
		}
	}
	return nil
}

func (d *Disk) createUncheckedMarker() error {
	file, err := d.FileSystem.Open(filepath.Join(d.Path, UncheckedMarkerName), filesystem.Create)
	if err == nil {
		err = file.Close()
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return d.FileSystem.SyncDirectory(d.Path)
}

func (s *Set) readIdentity(d *Disk) (found *identity, err error) {
	var copies [len(identityNames)][]byte
	var errs [len(identityNames)]error
	for number, name := range slices.Backward(identityNames[:]) {
		candidate := &identity{}
		_, copies[number], errs[number] = d.ReadMetadataFile(filepath.Join(d.Path, name))
		if errs[number] == nil {
			errs[number] = json.Unmarshal(copies[number], candidate)
		}
		if errs[number] == nil {
			found = candidate
		}
	}
	if found == nil {
		return nil, fmt.Errorf("%w; %w", errs[0], errs[1])
	}
	if bytes.Equal(copies[0], copies[1]) {
		d.savedIdentity = copies[0]
		d.identityVersion = found.selectFormatVersion()
	}
	return found, nil
}

// mergeIdentities adds the disks that any identity lists, and the losses that one
// records. After Open it needs identityLock and changeState.
func (s *Set) mergeIdentities(identities []*identity) {
	for _, found := range identities {
		s.formatVersion = max(s.formatVersion, found.selectFormatVersion())
		for _, known := range found.Disks {
			d := s.findDisk(known.ID)
			if d == nil {
				d = s.addDisk(known)
			}
			// Only a format, which an operator asks for, replaces a disk. Two identities that name
			// different disks at one path do not show which is the current one.
			isReplaced := slices.ContainsFunc(s.disks, func(d *Disk) bool { return d.isNew && d.Path == known.Path })
			d.isLost = d.isLost || known.IsLost || isReplaced && !d.isPresent()
		}
	}
}

// addDisk adds a missing disk, which replaces the entry of a directory without a known identity.
func (s *Set) addDisk(known knownDisk) *Disk {
	d := s.newDisk(known)
	s.disks = append(slices.DeleteFunc(s.disks, func(other *Disk) bool { return other.ID == "" && other.Path == known.Path }), d)
	return d
}

// buildIdentity returns what the identity files of d should contain. It needs the mutex.
func (s *Set) buildIdentity(d *Disk) *identity {
	current := &identity{
		ClusterID: s.config.ClusterID, ServerName: s.config.ServerName, DiskID: d.ID, Catalog: s.catalogLocation,
		HasPacks: s.formatVersion >= packFormatVersion, HasRecycling: s.formatVersion >= recyclingFormatVersion,
	}
	for _, other := range s.disks {
		// After a crash, a listed disk that has no identity yet would count as missing.
		if other.ID != "" && (other == d || !other.isNew) {
			current.Disks = append(current.Disks, knownDisk{ID: other.ID, Path: other.Path, IsLost: other.isLost})
		}
	}
	return current
}

// saveIdentities updates the identity files that differ from the current state. It
// fails if a new disk, or every disk, could not be written.
func (s *Set) saveIdentities() error {
	s.identityLock.Acquire(s.runtime)
	defer s.identityLock.Release()
	// A new disk gets an identity before another disk lists it.
	if err := errors.Join(s.RunOnDisks(s.listDisks(isNewDisk), s.saveIdentity)...); err != nil {
		return fmt.Errorf("format a data directory: %w", err)
	}
	results := s.RunOnDisks(s.ListUsable(), s.saveIdentity)
	if slices.Contains(results, nil) {
		return nil
	}
	return errors.Join(results...)
}

// saveIdentity may end long after saveIdentities has given up on d, but never overtakes a later call.
func (s *Set) saveIdentity(d *Disk) error {
	d.identityLock.Acquire(s.runtime)
	defer d.identityLock.Release()
	var current *identity
	var saved []byte
	var isNew bool
	s.withMutex(func() { current, saved, isNew = s.buildIdentity(d), d.savedIdentity, d.isNew })
	encoded, err := json.Marshal(current)
	if err != nil || bytes.Equal(encoded, saved) {
		return err
	}
	if !isNew {
		// An identity in an empty mount point, or on another disk, would make that pass for d.
		err = d.checkMounted()
	}
	for _, name := range identityNames {
		if err == nil {
			err = d.WriteFile(filepath.Join(d.Path, name), encodeEnvelope(current.selectFormatVersion(), 0, encoded))
		}
	}
	if err != nil {
		return fmt.Errorf("write the identity of %q: %w", d.Path, err)
	}
	s.withMutex(func() {
		d.savedIdentity = encoded
		d.isNew = false
		d.identityVersion = current.selectFormatVersion()
	})
	return nil
}

// DeclareLost stops using the disks with these IDs permanently. Unknown IDs are ignored.
// Health lists those disks until a call has saved their loss.
func (s *Set) DeclareLost(ids []string) error {
	s.changeState(func() {
		for _, id := range ids {
			if d := s.findDisk(id); d != nil && !d.isLost {
				s.logger.Warn("disk was declared lost", "disk", d.ID, "path", d.Path)
				d.isLost = true
				d.isSavingLoss = true
				s.notifyOwner(s.config.Owner.OnChange, d)
				s.changed.Broadcast()
			}
		}
	})
	unsaved := s.listDisks(func(d *Disk) bool { return d.isSavingLoss })
	if err := s.saveIdentities(); err != nil {
		return err
	}
	s.withMutex(func() {
		for _, d := range unsaved {
			d.isSavingLoss = false
		}
	})
	return nil
}

// CatalogLocation is zero if the identity files name no catalog, or different ones.
func (s *Set) CatalogLocation() CatalogLocation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.catalogLocation
}

// SaveCatalogLocation records location in the identity files.
func (s *Set) SaveCatalogLocation(location CatalogLocation) error {
	s.withMutex(func() { s.catalogLocation = location })
	return s.saveIdentities()
}
