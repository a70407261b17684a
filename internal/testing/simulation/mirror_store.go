package simulation

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"testing/iotest"
	"time"

	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/testing/storetest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// storeFault is a misbehavior of the mirror's store.
type storeFault string

const (
	// These follow a successful Put.
	storeLoses     storeFault = "object lost"
	storeTruncates storeFault = "object truncated"
	storeCorrupts  storeFault = "object corrupted"
	storeDelays    storeFault = "object delayed"

	storeLosesReply storeFault = "reply lost"
	storeBreaksRead storeFault = "read interrupted"
	storeHangs      storeFault = "request hung"
	storeIsFull     storeFault = "store full"
	storeRefuses    storeFault = "credentials refused"
	storeListsStale storeFault = "stale listing"
	// storeFailsRead is none of storeFaults, but one of mirrorEvents.
	storeFailsRead storeFault = "object unreadable"
)

var storeFaults = []storeFault{
	storeLoses, storeTruncates, storeCorrupts, storeDelays, storeLosesReply, storeBreaksRead, storeHangs, storeIsFull, storeRefuses, storeListsStale,
}

// maxStaleness bounds the age of a stale listing, and the delay of an object.
const maxStaleness = 3 * time.Second

// mirrorObject is an upload, also after its loss or deletion. It is immutable.
type mirrorObject struct {
	mirrorContent
	encrypted []byte
	// isIntact is true while the store has the uploaded bytes.
	isIntact, isPresent bool
	// The object can be read from readableTime on. deletionTime is zero until it is deleted.
	readableTime, deletionTime time.Duration
}

// mirrorStore implements objectstore.Store for every process. Its calls block the calling task.
type mirrorStore struct {
	simulation *simulation
	objects    map[string]mirrorObject
	// probabilities holds the faults in progress.
	probabilities map[storeFault]float64
	maxLatency    time.Duration
}

// withoutFaults returns a view of the same objects.
func (m *mirrorStore) withoutFaults() *mirrorStore {
	return &mirrorStore{simulation: m.simulation, objects: m.objects, maxLatency: m.maxLatency}
}

// takeSnapshot returns a store with the present objects, which has no faults and no latency.
func (m *mirrorStore) takeSnapshot() *mirrorStore {
	return &mirrorStore{simulation: m.simulation, objects: maps.Clone(m.objects)}
}

func (m *mirrorStore) String() string { return "simulated" }

func (m *mirrorStore) drawFault(kind storeFault) bool {
	probability := m.probabilities[kind]
	if probability == 0 || !m.simulation.DrawBool(probability) {
		return false
	}
	m.simulation.counters["mirror store: "+string(kind)]++
	m.simulation.tracef("mirror store: %s", kind)
	return true
}

// startRequest gives a request its latency, and the faults that precede its effect.
func (m *mirrorStore) startRequest() error {
	s := m.simulation
	s.ExitIfKilled()
	s.mirror.requestCount++
	if m.maxLatency > 0 {
		s.Sleep(s.DrawDuration(0, m.maxLatency))
	}
	if m.drawFault(storeHangs) {
		s.Sleep(s.DrawDuration(time.Second, 30*time.Second))
		if s.DrawBool(0.5) {
			return protocol.Errorf(protocol.Unavailable, "the store has not answered")
		}
	}
	if m.drawFault(storeRefuses) {
		return protocol.Errorf(protocol.PermissionDenied, "the store refuses the credentials")
	}
	return nil
}

func (m *mirrorStore) Put(_ context.Context, key string, content io.Reader) error {
	s := m.simulation
	encrypted, err := io.ReadAll(content)
	if err == nil {
		err = m.startRequest()
	}
	if err != nil {
		return err
	}
	if m.drawFault(storeIsFull) {
		return protocol.Errorf(protocol.NoSpace, "the store is full")
	}
	object := mirrorObject{mirrorContent: s.checkUpload(key, encrypted), encrypted: encrypted, isPresent: true, readableTime: s.Now()}
	switch {
	case m.drawFault(storeLoses):
		object.isPresent = false
	case m.drawFault(storeTruncates):
		object.encrypted = encrypted[:s.Random.IntN(len(encrypted))]
	case m.drawFault(storeCorrupts):
		object.encrypted = s.flipContentBit(encrypted)
	default:
		object.isIntact = true
		if m.drawFault(storeDelays) {
			object.readableTime += s.DrawDuration(0, maxStaleness)
		}
	}
	m.objects[key] = object
	s.tracef("mirror store: put %s, intact=%t", key, object.isIntact)
	s.observeUpload(object)
	if m.drawFault(storeLosesReply) {
		return protocol.Errorf(protocol.Unavailable, "the connection to the store was reset")
	}
	return nil
}

// flipContentBit spares the header, whose bytes differ between runs of one seed, as would the kind of its error.
func (s *simulation) flipContentBit(encrypted []byte) []byte {
	flipped := bytes.Clone(encrypted)
	start := bytes.Index(flipped, []byte("\n--- ")) + len("\n--- ") + 44
	flipped[start+s.Random.IntN(len(flipped)-start)] ^= 1
	return flipped
}

func (m *mirrorStore) Get(_ context.Context, key string, offset, lengthBytes int64) (io.ReadCloser, error) {
	if err := m.startRequest(); err != nil {
		return nil, err
	}
	object := m.objects[key]
	if !object.isPresent || object.readableTime > m.simulation.Elapsed() {
		return nil, protocol.Errorf(protocol.NotFound, "the store has no object %s", key)
	}
	if m.drawFault(storeFailsRead) {
		return nil, objectstore.ErrUnreadable
	}
	data := object.encrypted[min(offset, int64(len(object.encrypted))):]
	if lengthBytes > 0 {
		data = data[:min(lengthBytes, int64(len(data)))]
	}
	if m.drawFault(storeBreaksRead) {
		part := bytes.NewReader(data[:m.simulation.Random.IntN(len(data)+1)])
		return io.NopCloser(io.MultiReader(part, iotest.ErrReader(errors.New("connection reset")))), nil
	}
	return io.NopCloser(bytes.NewReader(data)), nil
}

func (m *mirrorStore) List(_ context.Context, directory string, visit func(objectstore.Object)) error {
	if err := m.startRequest(); err != nil {
		return err
	}
	listingTime := m.simulation.Elapsed()
	if m.drawFault(storeListsStale) {
		listingTime -= m.simulation.DrawDuration(0, maxStaleness)
	}
	var listed []objectstore.Object
	for key, object := range m.objects {
		if strings.HasPrefix(key, directory) && object.readableTime <= listingTime && (object.isPresent || object.deletionTime > max(listingTime, 0)) {
			listed = append(listed, objectstore.Object{Key: key, SizeBytes: int64(len(object.encrypted))})
		}
	}
	slices.SortFunc(listed, func(a, b objectstore.Object) int { return strings.Compare(a.Key, b.Key) })
	m.simulation.mirror.requestCount += len(listed)
	for _, object := range listed {
		visit(object)
	}
	return nil
}

func (m *mirrorStore) Delete(_ context.Context, key string) error {
	if err := m.startRequest(); err != nil {
		return err
	}
	if object := m.objects[key]; object.isPresent {
		deleted := object
		deleted.isPresent, deleted.isIntact, deleted.deletionTime = false, false, m.simulation.Now()
		m.objects[key] = deleted
		m.simulation.tracef("mirror store: delete %s", key)
		m.simulation.checkDeletion(object)
	}
	if m.drawFault(storeLosesReply) {
		return protocol.Errorf(protocol.Unavailable, "the connection to the store was reset")
	}
	return nil
}

func (m *mirrorStore) ListDirectories(ctx context.Context, directory string) ([]string, error) {
	return storetest.ListDirectories(ctx, m, directory)
}
