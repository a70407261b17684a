package ingest

import (
	"bufio"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"io"
	"os"
	"sync"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/spill"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
)

// fingerprint identifies one version of one path.
type fingerprint [16]byte

// computeFingerprint returns unrelated values for different scopes.
func computeFingerprint(scope string, entry transfer.Entry) fingerprint {
	var storage [256]byte
	data := append(append(append(storage[:0], scope...), 0), entry.Path...)
	version := entry.Version
	for _, field := range []uint64{uint64(version.SizeBytes), uint64(version.ModificationUnixNanos), uint64(version.ChangeUnixNanos), version.Inode} {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	if entry.Digest != (client.SHA256{}) {
		data = append(data, entry.Digest[:]...)
	}
	digest := sha256.Sum256(data)
	return fingerprint(digest[:len(fingerprint{})])
}

// fingerprintSet holds versions of files, in about 50 bytes each, and beyond maxMemoryFiles in a temporary file. After a
// failure of that, it may lack members. It is safe for concurrent use.
type fingerprintSet struct {
	mutex   sync.Mutex
	members *spill.Map
	summary setSummary
}

// setSummary is equal for equal sets.
type setSummary struct {
	count int
	// sum is the exclusive or of the members.
	sum fingerprint
}

func newFingerprintSet() *fingerprintSet {
	return &fingerprintSet{members: spill.NewMap(maxMemoryFiles)}
}

func (s *fingerprintSet) add(entry transfer.Entry) { s.addFingerprint(computeFingerprint("", entry)) }

func (s *fingerprintSet) contains(entry transfer.Entry) bool {
	return s.hasFingerprint(computeFingerprint("", entry))
}

func (s *fingerprintSet) addFingerprint(member fingerprint) (isNew bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isNew = s.members.Get(member) == 0; isNew {
		s.members.Set(member, 1)
		s.summary.count++
		subtle.XORBytes(s.summary.sum[:], s.summary.sum[:], member[:])
	}
	return isNew
}

func (s *fingerprintSet) hasFingerprint(member fingerprint) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.members.Get(member) != 0
}

// summarize takes a nil set for an empty one.
func (s *fingerprintSet) summarize() setSummary {
	if s == nil {
		return setSummary{}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.summary
}

// checkFile returns the first failure of the temporary file.
func (s *fingerprintSet) checkFile() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.members.Err()
}

// computeDigest returns equal values for equal unions of disjoint sets. The value for an empty one is not zero.
func computeDigest(sets ...*fingerprintSet) fingerprint {
	digest := fingerprint{1}
	for _, set := range sets {
		sum := set.summarize().sum
		subtle.XORBytes(digest[:], digest[:], sum[:])
	}
	return digest
}

// index remembers the versions that need no more work, so that a restart does not read them
// again. Its file is a plain sequence of fingerprints, whose scope includes the cluster, the
// name and the mode. So damaged or foreign bytes match no file, and a lost entry costs one read.
// It is safe for concurrent use.
type index struct {
	scope   string
	file    *os.File
	members *fingerprintSet
}

func openIndex(path string) (*index, error) {
	file, err := transfer.OpenStateFile(path)
	if err != nil {
		return nil, err
	}
	x := &index{scope: path, file: file, members: newFingerprintSet()}
	var member fingerprint
	reader := bufio.NewReader(file)
	for sizeBytes := int64(0); ; sizeBytes += int64(len(member)) {
		if count, err := io.ReadFull(reader, member[:]); err != nil {
			if count > 0 {
				_ = os.Truncate(path, sizeBytes) // A torn entry would misalign the later ones.
			}
			return x, x.members.checkFile()
		}
		x.members.addFingerprint(member)
	}
}

// setLosses hides the entries that were added under another result of fetchLossDigest. No other call may overlap with it.
func (x *index) setLosses(losses string) { x.scope = x.file.Name() + losses }

func (x *index) isEmpty() bool { return x.members.summarize().count == 0 }

func (x *index) contains(entry transfer.Entry) bool {
	return x.members.hasFingerprint(computeFingerprint(x.scope, entry))
}

// add records entry with and without its digest, since a listing has none.
func (x *index) add(entry transfer.Entry) {
	x.addFingerprint(computeFingerprint(x.scope, entry))
	entry.Digest = client.SHA256{}
	x.addFingerprint(computeFingerprint(x.scope, entry))
}

func (x *index) addFingerprint(member fingerprint) {
	if x.members.addFingerprint(member) {
		_, _ = x.file.Write(member[:]) // A lost entry costs only time.
	}
}
