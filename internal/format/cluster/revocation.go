package cluster

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"sort"
)

// A map is stored and sent whole with every change, so it holds only recent revocations.
// The others are in immutable lists that are named by their SHA-256 (journal/revocations.md).
const (
	// MaxRecentRevocations is the length of Map.RevokedTokens at which it is compacted.
	MaxRecentRevocations = 512
	// maxListLength keeps a list far below the size limit of a registry entry.
	maxListLength = 32 << 10
	tokenIDBytes  = 8
	listNameBytes = 16
)

// RevocationList is an immutable set of token IDs.
type RevocationList struct {
	// Name is the start of the SHA-256 of the encoded content, in hex.
	Name    string
	content revocationContent
}

type revocationContent struct {
	// IDs is the concatenation of the IDs in ascending order.
	IDs []byte `json:"ids"`
}

func newRevocationList(sortedIDs [][]byte) *RevocationList {
	content := revocationContent{IDs: bytes.Join(sortedIDs, nil)}
	_, digest := encodeEnvelope(RevocationListFormat, content)
	return &RevocationList{Name: hex.EncodeToString(digest[:listNameBytes]), content: content}
}

// Encode returns the stored form of l.
func (l *RevocationList) Encode() []byte {
	encoded, _ := encodeEnvelope(RevocationListFormat, l.content)
	return encoded
}

// DecodeRevocationList verifies that encoded is the list called name.
func DecodeRevocationList(name string, encoded []byte) (*RevocationList, error) {
	list := &RevocationList{Name: name}
	digest, err := decodeEnvelope(encoded, &list.content)
	if err != nil {
		return nil, fmt.Errorf("decode revocation list %s: %w", name, err)
	}
	if actual := hex.EncodeToString(digest[:listNameBytes]); actual != name {
		return nil, fmt.Errorf("revocation list has the name %s, expected %s", actual, name)
	}
	return list, nil
}

// HasToken reports whether l revokes tokenID.
func (l *RevocationList) HasToken(tokenID string) bool {
	return l.contains(parseHex(tokenID, tokenIDBytes))
}

func (l *RevocationList) contains(id []byte) bool {
	ids := l.content.IDs
	_, isFound := sort.Find(len(ids)/tokenIDBytes, func(index int) int { return bytes.Compare(id, ids[index*tokenIDBytes:][:tokenIDBytes]) })
	return isFound
}

// parseHex returns the sizeBytes that text encodes in lower case, or nil.
func parseHex(text string, sizeBytes int) []byte {
	value, err := hex.DecodeString(text)
	if err != nil || len(value) != sizeBytes || hex.EncodeToString(value) != text {
		return nil
	}
	return value
}

func (m *Map) validateRevocationLists() error {
	for _, name := range m.RevocationLists {
		if parseHex(name, listNameBytes) == nil {
			return fmt.Errorf("revocation list name %.100q is not %d hex digits", name, 2*listNameBytes)
		}
	}
	return nil
}

// AttachRevocationLists returns a copy of m whose IsRevoked knows the lists that load returns.
func (m *Map) AttachRevocationLists(load func(name string) (*RevocationList, error)) (*Map, error) {
	attached := *m
	attached.attachedLists = nil
	for _, name := range m.RevocationLists {
		list, err := load(name)
		if err != nil {
			return nil, fmt.Errorf("load revocation list %s of cluster map version %d: %w", name, m.Version, err)
		}
		attached.attachedLists = append(attached.attachedLists, list)
	}
	return &attached, nil
}

// FindRevocationList returns the attached list called name, or nil. m may be nil.
func (m *Map) FindRevocationList(name string) *RevocationList {
	if m == nil {
		return nil
	}
	if index := slices.IndexFunc(m.attachedLists, func(list *RevocationList) bool { return list.Name == name }); index >= 0 {
		return m.attachedLists[index]
	}
	return nil
}

// IsRevoked reports whether servers refuse a token. The lists must be attached.
func (m *Map) IsRevoked(tokenID string) bool {
	return slices.Contains(m.RevokedTokens, tokenID) || m.isInList(parseHex(tokenID, tokenIDBytes))
}

func (m *Map) isInList(id []byte) bool {
	if len(m.attachedLists) != len(m.RevocationLists) {
		panic(fmt.Sprintf("cluster: map version %d has %d of its %d revocation lists", m.Version, len(m.attachedLists), len(m.RevocationLists)))
	}
	return slices.ContainsFunc(m.attachedLists, func(list *RevocationList) bool { return list.contains(id) })
}

// CompactRevocations returns the successor of m in which the recent revocations have moved
// to new lists, which must be stored before it. The lists of m must be attached.
func (m *Map) CompactRevocations() (next *Map, added []*RevocationList) {
	next = m.Next()
	next.RevokedTokens = nil
	var ids [][]byte
	for _, tokenID := range m.RevokedTokens {
		id := parseHex(tokenID, tokenIDBytes)
		if id == nil {
			next.RevokedTokens = append(next.RevokedTokens, tokenID)
		} else if !m.isInList(id) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, bytes.Compare)
	for part := range slices.Chunk(slices.CompactFunc(ids, bytes.Equal), maxListLength) {
		list := newRevocationList(part)
		added = append(added, list)
		next.RevocationLists = append(next.RevocationLists, list.Name)
	}
	return next, added
}

// FindMissingRevocations returns the token IDs and list names of other that m lacks. There are none
// if m descends from other. The lists of m must be attached, and other may be nil.
func (m *Map) FindMissingRevocations(other *Map) (tokenIDs, listNames []string) {
	if other == nil {
		return nil, nil
	}
	isRecent := make(map[string]bool, len(m.RevokedTokens))
	for _, tokenID := range m.RevokedTokens {
		isRecent[tokenID] = true
	}
	tokenIDs = slices.DeleteFunc(slices.Clone(other.RevokedTokens), func(tokenID string) bool {
		return isRecent[tokenID] || m.isInList(parseHex(tokenID, tokenIDBytes))
	})
	listNames = slices.DeleteFunc(slices.Clone(other.RevocationLists), func(name string) bool { return slices.Contains(m.RevocationLists, name) })
	return tokenIDs, listNames
}

// HasRevocationsOf reports whether FindMissingRevocations finds nothing.
func (m *Map) HasRevocationsOf(other *Map) bool {
	tokenIDs, listNames := m.FindMissingRevocations(other)
	return len(tokenIDs) == 0 && len(listNames) == 0
}

// MergeRevocations returns the successor of m that also has the revocations and the
// MinimumFormat of other, a map of another branch. The lists of m must be attached.
func (m *Map) MergeRevocations(other *Map) *Map {
	tokenIDs, listNames := m.FindMissingRevocations(other)
	next := m.Next()
	next.RevokedTokens = append(next.RevokedTokens, tokenIDs...)
	next.RevocationLists = append(next.RevocationLists, listNames...)
	next.MinimumFormat = max(next.MinimumFormat, other.MinimumFormat)
	return next
}

// OmitRevocations returns what a client needs of m.
func (m *Map) OmitRevocations() *Map {
	reduced := *m
	reduced.RevokedTokens, reduced.RevocationLists, reduced.attachedLists = nil, nil, nil
	return &reduced
}
