// Package stamp tells a registry node's data directory from a copy of it.
//
// The stamp is an empty file whose inode and change time no copy reproduces. Its record is stored
// inside etcd's data, and the stamp outside, so a restore of either part separates them. The record also
// has a committed index of etcd's log, which shows a restore of only that log. The stamp's name repeats
// that index, because a release without stamps deletes the record when its node rejoins.
//
// Invariant: a stamp is synced before its record, and deleted only after the next one's
// record is synced. So a power loss never causes a mismatch.
package stamp

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/filesystem"
)

// Paths relative to the data directory.
const (
	namePrefix = "stamp-"
	RecordPath = "etcd/member/stamp.json"
)

// JoinAdvice ends the error about a directory from which a node must not resume.
const JoinAdvice = "that node can only join a quorum of the others; " +
	"without one, stop every registry node, empty their directories, start them and run 'chainstore admin rebuild-registry'"

const recordVersion = 1

type record struct {
	Version int `json:"version"`
	// Name is empty only while the directory gets its first stamp.
	Name       string `json:"name"`
	Inode      uint64 `json:"inode"`
	ChangeTime int64  `json:"change_time_ns"`
	LogIndex   uint64 `json:"log_index"`
}

func readRecord(directory string) (stored record, err error) {
	path := filepath.Join(directory, RecordPath)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return record{}, err
	}
	if err := json.Unmarshal(encoded, &stored); err != nil || stored.Version != recordVersion {
		return record{}, fmt.Errorf("%s is no stamp record of version %d", path, recordVersion)
	}
	return stored, nil
}

func writeRecord(directory string, next record) error {
	encoded, err := json.Marshal(next)
	if err != nil {
		return err
	}
	return filesystem.WriteFileAtomically(filesystem.OS{}, filepath.Join(directory, RecordPath), encoded)
}

func measureStamp(directory, name string, logIndex uint64) (record, error) {
	information, err := os.Stat(filepath.Join(directory, name))
	if err != nil {
		return record{}, err
	}
	measured := filesystem.NewStamp(information)
	return record{Version: recordVersion, Name: name, Inode: measured.Inode, ChangeTime: measured.ChangeTimeNanoseconds, LogIndex: logIndex}, nil
}

func listStamps(directory string) (names []string, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), namePrefix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// findHighestIndex returns the highest log index in the names of stamps, or zero if none has one.
func findHighestIndex(names []string) (highest uint64) {
	for _, name := range names {
		if digits, _, hasIndex := strings.Cut(strings.TrimPrefix(name, namePrefix), "-"); hasIndex {
			index, _ := strconv.ParseUint(digits, 10, 64) // An invalid one is zero, or exceeds every log.
			highest = max(highest, index)
		}
	}
	return highest
}

// CheckDirectory returns an error if directory has data that may be a copy. Its node must not run.
func CheckDirectory(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, filepath.Dir(RecordPath))); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := compareStamp(directory); err != nil {
		return describeRestore(directory, err)
	}
	return nil
}

// CheckLogIndex returns an error if the log in directory, which ends at lastIndex, is older than the stamp.
// A majority has every committed entry, so a power loss causes this on at most a minority, which then joins.
func CheckLogIndex(directory string, lastIndex uint64) error {
	stored, err := readRecord(directory)
	if errors.Is(err, fs.ErrNotExist) {
		names, _ := listStamps(directory) // CheckDirectory reports the error.
		stored.LogIndex = findHighestIndex(names)
	}
	if lastIndex < stored.LogIndex {
		return describeRestore(directory, fmt.Errorf("its log ends at index %d, expected at least %d", lastIndex, stored.LogIndex))
	}
	return nil
}

func describeRestore(directory string, cause error) error {
	return fmt.Errorf("directory %s was restored, copied or changed since its node last ran (%w), so %s", directory, cause, JoinAdvice)
}

func compareStamp(directory string) error {
	expected, err := readRecord(directory)
	if errors.Is(err, fs.ErrNotExist) {
		// An earlier release wrote this data. If it did so after a stamp, CheckLogIndex shows that.
		if names, listErr := listStamps(directory); len(names) == 0 || findHighestIndex(names) > 0 {
			return listErr
		}
	}
	if err != nil || expected == (record{Version: recordVersion}) {
		return err
	}
	actual, err := measureStamp(directory, expected.Name, expected.LogIndex)
	if err == nil && actual != expected {
		return fmt.Errorf("%s has inode=%d change_time_ns=%d, expected %d and %d", expected.Name, actual.Inode, actual.ChangeTime, expected.Inode, expected.ChangeTime)
	}
	return err
}

// Stamp is the stamp of a running node. It is safe for concurrent use.
type Stamp struct {
	directory string
	mutex     sync.Mutex
	// file is the one that the record names. While it is open, its inode cannot be reused.
	file *os.File
}

// Create replaces the stamp of directory, which must be empty or pass CheckDirectory.
func Create(directory string) (*Stamp, error) {
	previous, err := readRecord(directory)
	if err != nil {
		recordDirectory := filepath.Join(directory, filepath.Dir(RecordPath))
		if err := os.MkdirAll(recordDirectory, 0o700); err != nil {
			return nil, err
		}
		if err := errors.Join(filesystem.OS{}.SyncDirectory(filepath.Dir(recordDirectory)), writeRecord(directory, record{Version: recordVersion})); err != nil {
			return nil, err
		}
	}
	s := &Stamp{directory: directory}
	if err := s.replaceFile(previous.LogIndex); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close leaves the stamp in its directory. No other call may run concurrently or later.
func (s *Stamp) Close() { s.file.Close() }

// Verify returns an error if the directory's files were exchanged. It ignores the
// change time, so a chown or a backup by hard links does a running node no harm.
func (s *Stamp) Verify() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.compareFile()
}

// Renew replaces the stamp, which makes every earlier copy of the record differ, and records that
// the log is committed through logIndex. It fails if Verify does.
func (s *Stamp) Renew(logIndex uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.compareFile(); err != nil {
		return err
	}
	stored, err := readRecord(s.directory)
	if err != nil {
		return err
	}
	return s.replaceFile(max(stored.LogIndex, logIndex))
}

func (s *Stamp) compareFile() error {
	stored, err := readRecord(s.directory)
	if err != nil {
		return err
	}
	recorded, err := os.Stat(filepath.Join(s.directory, stored.Name))
	if err != nil {
		return err
	}
	opened, err := s.file.Stat()
	if err == nil && !os.SameFile(opened, recorded) {
		return fmt.Errorf("the record in %s names %q, which is not the stamp of this process", s.directory, stored.Name)
	}
	return err
}

func (s *Stamp) replaceFile(logIndex uint64) error {
	name := fmt.Sprintf("%s%d-%s", namePrefix, logIndex, rand.Text())
	file, err := os.OpenFile(filepath.Join(s.directory, name), os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	err = recordStamp(s.directory, name, file, logIndex)
	// After a failed sync, the record may name either stamp, so both stay.
	if stored, _ := readRecord(s.directory); err == nil || stored.Name == name {
		s.file, file = file, s.file
	}
	file.Close()
	if err != nil {
		return err
	}
	names, err := listStamps(s.directory)
	for _, other := range names {
		if other != name {
			err = errors.Join(err, os.Remove(filepath.Join(s.directory, other)))
		}
	}
	return err
}

func recordStamp(directory, name string, file *os.File, logIndex uint64) error {
	// Unlike fdatasync, the fsync of an os.File makes the change time durable.
	if err := errors.Join(file.Sync(), filesystem.OS{}.SyncDirectory(directory)); err != nil {
		return err
	}
	measured, err := measureStamp(directory, name, logIndex)
	if err != nil {
		return err
	}
	return writeRecord(directory, measured)
}
