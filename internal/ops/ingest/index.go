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

// fingerprintSet holds versions of files, in about 30 bytes each.
type fingerprintSet map[fingerprint]struct{}

func (s fingerprintSet) add(entry transfer.Entry) { s[computeFingerprint("", entry)] = struct{}{} }

func (s fingerprintSet) contains(entry transfer.Entry) bool {
	_, isMember := s[computeFingerprint("", entry)]
	return isMember
}

// computeDigest returns equal values for equal sets. The value for an empty set is not zero.
func (s fingerprintSet) computeDigest() fingerprint {
	digest := fingerprint{1}
	for member := range s {
		subtle.XORBytes(digest[:], digest[:], member[:])
	}
	return digest
}

// index remembers the versions that need no more work, so that a restart does not read them
// again. Its file is a plain sequence of fingerprints, whose scope includes the cluster, the
// name and the mode. So damaged or foreign bytes match no file, and a lost entry costs one read.
// It is safe for concurrent use.
type index struct {
	scope string

	mutex   sync.Mutex
	file    *os.File
	members map[fingerprint]struct{}
}

func openIndex(path string) (*index, error) {
	file, err := transfer.OpenStateFile(path)
	if err != nil {
		return nil, err
	}
	x := &index{scope: path, file: file, members: map[fingerprint]struct{}{}}
	var member fingerprint
	reader := bufio.NewReader(file)
	for sizeBytes := int64(0); ; sizeBytes += int64(len(member)) {
		if count, err := io.ReadFull(reader, member[:]); err != nil {
			if count > 0 {
				_ = os.Truncate(path, sizeBytes) // A torn entry would misalign the later ones.
			}
			return x, nil
		}
		x.members[member] = struct{}{}
	}
}

// setLosses hides the entries that were added under another result of fetchLossDigest. No other call may overlap with it.
func (x *index) setLosses(losses string) { x.scope = x.file.Name() + losses }

func (x *index) isEmpty() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return len(x.members) == 0
}

func (x *index) contains(entry transfer.Entry) bool {
	member := computeFingerprint(x.scope, entry)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	_, isMember := x.members[member]
	return isMember
}

// add records entry with and without its digest, since a listing has none.
func (x *index) add(entry transfer.Entry) {
	x.addFingerprint(computeFingerprint(x.scope, entry))
	entry.Digest = client.SHA256{}
	x.addFingerprint(computeFingerprint(x.scope, entry))
}

func (x *index) addFingerprint(member fingerprint) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if _, isMember := x.members[member]; !isMember {
		x.members[member] = struct{}{}
		_, _ = x.file.Write(member[:]) // A lost entry costs only time.
	}
}
