package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	metadataMagicAndVersion = "CSMD\x01\x00\x00\x00"
	projectionsDirectory    = "projections"
	clusterMapName          = "cluster-map"
	// metadataCopyCount is the number of disks that hold each projection and the map.
	metadataCopyCount = 3
	// readConcurrency is the number of small files that start-up reads at a time.
	readConcurrency = 16
)

// encodeMetadata returns the content of an identity, projection or cluster map file:
// "CSMD", the format version (4 bytes), number (8: the epoch, the map version, or 0), the
// JSON payload, and the CRC-64/NVME of all that (8). Integers are little-endian.
func encodeMetadata(number uint64, payload []byte) []byte {
	data := append(codec.AppendUint64([]byte(metadataMagicAndVersion), number), payload...)
	return codec.AppendUint64(data, uint64(checksum.Compute(data)))
}

func decodeMetadata(data []byte) (number uint64, payload []byte, err error) {
	const headerBytes, checksumBytes = len(metadataMagicAndVersion) + 8, 8
	end := len(data) - checksumBytes
	if end < headerBytes || !bytes.HasPrefix(data, []byte(metadataMagicAndVersion)) {
		return 0, nil, fmt.Errorf("%d bytes have no header of format version 1", len(data))
	}
	if uint64(checksum.Compute(data[:end])) != binary.LittleEndian.Uint64(data[end:]) {
		return 0, nil, errors.New("checksum mismatch")
	}
	return binary.LittleEndian.Uint64(data[len(metadataMagicAndVersion):]), data[headerBytes:end], nil
}

func (s *Store) readMetadataFile(path string) (number uint64, payload []byte, err error) {
	data, err := s.readFile(path)
	if err != nil {
		return 0, nil, err
	}
	if number, payload, err = decodeMetadata(data); err != nil {
		s.checksumErrors.Add(1)
		s.logger.Warn("metadata file is damaged", "path", path, "error", err)
		return 0, nil, fmt.Errorf("read %s: %w", path, err)
	}
	return number, payload, nil
}

// writeCopies writes the file called name to disks until the holders, which have it
// already, and those number metadataCopyCount. It fails if there is then no copy.
func (s *Store) writeCopies(holders []*disk, name string, data []byte) error {
	candidates := slices.DeleteFunc(s.listUsableDisks(), func(d *disk) bool { return slices.Contains(holders, d) })
	copyCount, err := len(holders), errNoDisk
	for copyCount < metadataCopyCount && len(candidates) > 0 {
		results := s.runOnDisks(candidates[:min(metadataCopyCount-copyCount, len(candidates))], func(d *disk) error {
			return s.writeWithAllReserves(d, func() error {
				if err := s.makeDiskDirectory(d, filepath.Dir(name)); err != nil {
					return err
				}
				return filesystem.WriteFileAtomically(s.fileSystem, filepath.Join(d.Path, name), data)
			})
		})
		for _, result := range results {
			if result == nil {
				copyCount++
			}
		}
		candidates, err = candidates[len(results):], errors.Join(results...)
	}
	if copyCount > 0 {
		return nil
	}
	return err
}

// runOnDisks calls action for all disks in parallel. It stops waiting for a disk that
// hangs, which stays unusable until that call returns.
func (s *Store) runOnDisks(disks []*disk, action func(*disk) error) (results []error) {
	pending := slices.Repeat([]error{errInProgress}, len(disks))
	s.withMutex(func() {
		for position, d := range disks {
			s.startTask(func() {
				err := action(d)
				s.withMutex(func() { pending[position] = err })
			})
		}
	})
	s.waitUntil(platform.NoTimeout, func() bool {
		results = slices.Clone(pending)
		for position, d := range disks {
			if errors.Is(results[position], errInProgress) && !d.isHung && !s.isClosed {
				return false
			}
		}
		return true
	})
	return results
}

var errInProgress = errors.New("write did not complete")

func formatProjectionPath(number uint64) string {
	return filepath.Join(projectionsDirectory, fmt.Sprintf("%010d", number))
}

// readProjection returns the valid copies' content, which must be expected unless that
// is nil, and the disks that hold them.
func (s *Store) readProjection(disks []*disk, number uint64, expected []byte) (encoded []byte, holders []*disk, err error) {
	for _, d := range disks {
		storedNumber, stored, err := s.readMetadataFile(filepath.Join(d.Path, formatProjectionPath(number)))
		if err != nil || storedNumber != number {
			continue
		}
		if expected != nil && !bytes.Equal(stored, expected) {
			return nil, nil, fmt.Errorf("epoch %d on disk %s: %w", number, d.ID, ErrProjectionConflict)
		}
		expected, holders = stored, append(holders, d)
	}
	return expected, holders, nil
}

// LoadProjections returns the entries of epochs 1 to n, up to the first one without a
// valid copy, and rewrites their missing and damaged copies.
func (s *Store) LoadProjections() [][]byte {
	s.metadataLock.Acquire(s.runtime)
	defer s.metadataLock.Release()
	var disks []*disk
	var fileCount int
	for _, d := range s.listUsableDisks() {
		if names, _ := s.listDurably(filepath.Join(d.Path, projectionsDirectory)); len(names) > 0 {
			disks, fileCount = append(disks, d), fileCount+len(names)
		}
	}
	entries := make([][]byte, fileCount+1)
	platform.RunParallel(s.runtime, fileCount, readConcurrency, func(position int) {
		number := uint64(position + 1)
		if encoded, holders, _ := s.readProjection(disks, number, nil); encoded != nil {
			entries[position] = encoded
			_ = s.writeCopies(holders, formatProjectionPath(number), encodeMetadata(number, encoded)) // One copy exists.
		}
	})
	entries = entries[:slices.IndexFunc(entries, func(encoded []byte) bool { return encoded == nil })]
	s.withMutex(func() { s.nextProjection = uint64(len(entries)) + 1 })
	return entries
}

// checkProjectionsLoaded fails if d may have an epoch that LoadProjections could not
// read and that was not stored since, because the server's history is then incomplete (R16).
func (s *Store) checkProjectionsLoaded(d *disk) error {
	var number uint64
	if s.withMutex(func() { number = s.nextProjection }); number == 0 {
		return nil
	}
	data, err := confirmAbsence(s, d, func() ([]byte, error) { return s.readFile(filepath.Join(d.Path, formatProjectionPath(number))) })
	if err != nil && !isAbsent(err) {
		return err
	}
	if storedNumber, _, err := decodeMetadata(data); err == nil && storedNumber == number {
		return fmt.Errorf("it has the projection of epoch %d, which this process has not loaded", number)
	}
	return nil
}

// PutProjection durably stores the entry of an epoch. It fails with
// ErrProjectionConflict if the epoch has a different one.
func (s *Store) PutProjection(number uint64, encoded []byte) error {
	s.metadataLock.Acquire(s.runtime)
	defer s.metadataLock.Release()
	_, _, err := s.readProjection(s.listUsableDisks(), number, encoded)
	if err != nil {
		return err
	}
	// An existing copy is written again: the call that left it may have failed to sync it.
	if err := s.writeCopies(nil, formatProjectionPath(number), encodeMetadata(number, encoded)); err != nil {
		return fmt.Errorf("store projection of epoch %d: %w", number, err)
	}
	s.withMutex(func() {
		if s.nextProjection == number {
			s.nextProjection++
		}
	})
	return nil
}

// LoadClusterMap returns the stored map with the highest version, or nil.
func (s *Store) LoadClusterMap() []byte {
	s.metadataLock.Acquire(s.runtime)
	defer s.metadataLock.Release()
	_, encoded := s.readClusterMap()
	return encoded
}

func (s *Store) readClusterMap() (version uint64, encoded []byte) {
	for _, d := range s.listUsableDisks() {
		if storedVersion, stored, err := s.readMetadataFile(filepath.Join(d.Path, clusterMapName)); err == nil && storedVersion >= version {
			version, encoded = storedVersion, stored
		}
	}
	return version, encoded
}

// PutClusterMap durably stores a map, unless a newer one is stored.
func (s *Store) PutClusterMap(version uint64, encoded []byte) error {
	s.metadataLock.Acquire(s.runtime)
	defer s.metadataLock.Release()
	if storedVersion, _ := s.readClusterMap(); storedVersion > version {
		return nil
	}
	if err := s.writeCopies(nil, clusterMapName, encodeMetadata(version, encoded)); err != nil {
		return fmt.Errorf("store cluster map version %d: %w", version, err)
	}
	return nil
}
