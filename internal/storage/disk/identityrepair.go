package disk

// This file checks the small files of a disk for a verification, and rewrites its identity.

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
)

// MetadataState is the result of CheckMetadataFile.
type MetadataState int

// A file on a hung disk is unknown, and one that cannot be read is damaged.
const (
	MetadataUnknown MetadataState = iota
	MetadataValid
	MetadataDamaged
	MetadataAbsent
)

// CheckMetadataFile reads the file called name behind the live log.
func (d *Disk) CheckMetadataFile(name string) MetadataState {
	var readError error
	err := d.Queue.RunUnlessHung(func() {
		var data []byte
		if data, readError = d.ReadFileAs(diskqueue.Scrub, filepath.Join(d.Path, name)); readError == nil {
			_, _, readError = DecodeMetadata(data)
		}
	})
	switch {
	case err != nil || diskqueue.IsRefusal(readError) || filesystem.IsResourceShortage(readError):
		return MetadataUnknown
	case IsAbsent(readError):
		return MetadataAbsent
	case readError != nil:
		return MetadataDamaged
	}
	return MetadataValid
}

// RepairIdentities rewrites each identity file that is damaged or absent, and returns their size.
func (s *Set) RepairIdentities() (damagedBytes uint64, err error) {
	for _, d := range s.ListUsable() {
		for _, name := range identityNames {
			state := d.CheckMetadataFile(name)
			if state == MetadataValid {
				continue
			}
			if state != MetadataUnknown {
				s.withMutex(func() { damagedBytes += uint64(len(d.savedIdentity)) })
			}
			result := s.RunOnDisks([]*Disk{d}, func(d *Disk) error { return s.rewriteIdentity(d, name) })[0]
			// The content of a disk that has failed meanwhile is repaired onto the others.
			if result != nil && d.IsUsable() {
				err = errors.Join(err, fmt.Errorf("rewrite %s in %q: %w", name, d.Path, result))
			}
		}
	}
	return damagedBytes, err
}

func (s *Set) rewriteIdentity(d *Disk, name string) error {
	d.identityLock.Acquire(s.runtime)
	defer d.identityLock.Release()
	var saved []byte
	var formatVersion uint32
	s.withMutex(func() { saved, formatVersion = d.savedIdentity, d.identityVersion })
	switch isMounted := d.CheckWritable() == nil; {
	case !isMounted:
		return nil // The monitor fails the disk.
	case saved == nil:
		return errors.New("the identity could not be saved at start-up")
	}
	return d.WriteFile(filepath.Join(d.Path, name), encodeEnvelope(formatVersion, 0, saved))
}
