// Package cluster defines the configuration values that servers and clients
// share: the cluster map, the projection of each epoch, and a chain's history.
// It does no I/O.
package cluster

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

// EpochID identifies an epoch and its log. Checksum is the first 8 bytes of the
// projection's SHA-256, which covers the cluster ID and the chain.
type EpochID struct {
	Number   uint64 `json:"number"`
	Checksum uint64 `json:"checksum"`
}

func (id EpochID) String() string { return fmt.Sprintf("%d/%016x", id.Number, id.Checksum) }

// Member is one process of one server.
type Member struct {
	Name        string `json:"name"`
	Incarnation uint64 `json:"incarnation"`
	Address     string `json:"address"`
	// Repairing members follow the tail. They take writes and serve no reads.
	Repairing bool `json:"repairing,omitempty"`
}

// Seal bounds the log of an earlier epoch: records below Length are visible.
type Seal struct {
	Epoch  uint64 `json:"epoch"`
	Length uint64 `json:"length"`
	// Mark is the highest persist mark that any server has reported, while the seal is provisional and that exceeds Length.
	Mark uint64 `json:"mark,omitempty"`
	// Marks holds what each member has reported of its persist marks, by name, while the seal is provisional.
	// The empty name has a mark without a known owner. v0.6 ignores and drops this field.
	Marks map[string]ReportedMark `json:"marks,omitempty"`
	// PendingMembers lists the members of Epoch that may hold a longer log. The seal is
	// provisional while the list is not empty.
	PendingMembers []string `json:"unheard,omitempty"`
	// BeyondGap lists those of PendingMembers that have reported batches beyond a gap at Length.
	// Another member may fill the gap, so they must report again together with it.
	BeyondGap []string `json:"beyond_gap,omitempty"`
	// EmptiedMembers lists those of PendingMembers that have reported after they lost a log disk of Epoch.
	// They do not know where its log ends, so they are heard only with another member, or with a waiver.
	EmptiedMembers []string `json:"emptied,omitempty"`
}

// ReportedMark summarizes one member's reports of its persist marks in one log.
type ReportedMark struct {
	// Offset is the highest one.
	Offset uint64 `json:"offset"`
	// IsBound is true if the member was heard with intact marks on all its log disks, of which none exceeded Offset.
	// No receipt lies beyond Offset then, unless those disks had old content.
	IsBound bool `json:"is_bound,omitempty"`
	// IsEmptied is true if the member had lost a log disk of the epoch when it was last heard.
	IsEmptied bool `json:"is_emptied,omitempty"`
}

// HasHeardMember reports whether s has used the report of a member of epoch, which is its own.
func (s Seal) HasHeardMember(epoch *Projection) bool {
	return len(s.PendingMembers) < len(epoch.Members) || len(s.BeyondGap) > 0
}

// IsFinal reports whether Length can no longer grow.
func (s Seal) IsFinal() bool { return len(s.PendingMembers) == 0 }

// Configuration is the content of a projection.
type Configuration struct {
	ClusterID string `json:"cluster_id"`
	Chain     uint32 `json:"chain"`
	Epoch     uint64 `json:"epoch"`
	// Parent is the previous epoch, and zero in epoch 1.
	Parent EpochID `json:"parent"`
	// Members are in chain order. Repairing members come last.
	Members []Member `json:"members"`
	// LogDiskIDs holds, by member name, the disks that may get this epoch's log. Epochs of releases up to v0.4 have none.
	LogDiskIDs map[string][]string `json:"log_disks,omitempty"`
	// StatedLogFormat may be zero. Use LogFormat.
	StatedLogFormat LogFormat `json:"log_format,omitempty"`
	// Seals holds the parent's seal and every seal that was provisional in the
	// parent, in epoch order.
	Seals []Seal `json:"seals,omitempty"`
	// MapVersion is the Map.ChainsVersion that the proposer knew.
	MapVersion uint64 `json:"map_version"`
	// MapFormat is the format of the proposer's map, or zero if an earlier release proposed the epoch.
	MapFormat int `json:"map_format,omitempty"`
	// Slots is the chain's initial range. It is only displayed.
	Slots SlotRange `json:"slots"`
	// Grants are the slots that the chain gives away from this epoch on. Every seal is then final.
	Grants []Grant `json:"grants,omitempty"`
	// Waivers is empty, or has every waiver of the chain from this epoch on. See History.Waivers.
	Waivers []Waiver `json:"waivers,omitempty"`
	Reason  string   `json:"reason"`
	// Time is the proposer's wall clock. It is only displayed.
	Time time.Time `json:"time"`
}

// Projection is the immutable, checksummed configuration of one epoch.
type Projection struct {
	Configuration
	id      EpochID
	encoded []byte
}

// NewProjection encodes configuration. The caller must not modify it afterwards.
func NewProjection(configuration Configuration) *Projection {
	encoded, digest := encodeEnvelope(initialFormat, configuration)
	return &Projection{configuration, EpochID{configuration.Epoch, binary.BigEndian.Uint64(digest[:])}, encoded}
}

// DecodeProjection verifies and decodes the result of Projection.Encoded.
func DecodeProjection(encoded []byte) (*Projection, error) {
	var configuration Configuration
	digest, err := decodeEnvelope(encoded, &configuration)
	if err == nil {
		err = configuration.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("decode projection: %w", err)
	}
	return &Projection{configuration, EpochID{configuration.Epoch, binary.BigEndian.Uint64(digest[:])}, bytes.Clone(encoded)}, nil
}

func (c *Configuration) validate() error {
	if c.Epoch == 0 || c.Parent.Number != c.Epoch-1 {
		return fmt.Errorf("epoch %d has parent %d", c.Epoch, c.Parent.Number)
	}
	if len(c.Members) == 0 || c.Members[0].Repairing {
		return errors.New("members contain no head")
	}
	for _, seal := range c.Seals {
		if seal.Epoch == 0 || seal.Epoch >= c.Epoch {
			return fmt.Errorf("epoch %d seals epoch %d", c.Epoch, seal.Epoch)
		}
		if len(c.Grants) > 0 && !seal.IsFinal() {
			return fmt.Errorf("epoch %d hands slots over, but the seal of epoch %d is provisional", c.Epoch, seal.Epoch)
		}
	}
	return nil
}

// ID returns the epoch's identity, or the zero EpochID if p is nil.
func (p *Projection) ID() EpochID {
	if p == nil {
		return EpochID{}
	}
	return p.id
}

// Encoded returns the stored form. The caller must not modify it.
func (p *Projection) Encoded() []byte { return p.encoded }

// MarshalJSON implements json.Marshaler.
func (p *Projection) MarshalJSON() ([]byte, error) { return p.encoded, nil }

// UnmarshalJSON implements json.Unmarshaler.
func (p *Projection) UnmarshalJSON(encoded []byte) error {
	decoded, err := DecodeProjection(encoded)
	if err == nil {
		*p = *decoded
	}
	return err
}

// Head returns the member that orders writes.
func (c *Configuration) Head() Member { return c.Members[0] }

// Tail returns the member that serves reads: the last one that is not repairing.
func (c *Configuration) Tail() Member {
	if index := slices.IndexFunc(c.Members, func(member Member) bool { return member.Repairing }); index > 0 {
		return c.Members[index-1]
	}
	return c.Members[len(c.Members)-1]
}

// IsWritable reports whether the epoch has enough members to take writes:
// a receipt means at least two copies.
func (c *Configuration) IsWritable() bool { return len(c.Members) >= 2 }

// IsEmptied reports whether the member called name, whose disks are now diskIDs, has lost one
// that may have held this epoch's log. It is false if either set of disks is unknown.
func (c *Configuration) IsEmptied(name string, diskIDs []string) bool {
	return len(diskIDs) > 0 && slices.ContainsFunc(c.LogDiskIDs[name], func(id string) bool { return !slices.Contains(diskIDs, id) })
}

// FindMember returns the index of the member called name, or -1. p may be nil.
func (p *Projection) FindMember(name string) int {
	if p == nil {
		return -1
	}
	return slices.IndexFunc(p.Members, func(member Member) bool { return member.Name == name })
}

// HasProcess reports whether the epoch names this incarnation of the server.
// A restarted server serves only in a later epoch. p may be nil.
func (p *Projection) HasProcess(name string, incarnation uint64) bool {
	index := p.FindMember(name)
	return index >= 0 && p.Members[index].Incarnation == incarnation
}

// Role returns "head", "middle", "tail", "repairing" or "only" for Members[index].
func (c *Configuration) Role(index int) string {
	switch member := c.Members[index]; {
	case member.Repairing:
		return "repairing"
	case index == 0 && member == c.Tail():
		return "only"
	case index == 0:
		return "head"
	case member == c.Tail():
		return "tail"
	}
	return "middle"
}
