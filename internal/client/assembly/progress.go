package assembly

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// Progress is the set of frames that a reader has processed. For a reader that skips none, it is
// each writer's next number. The zero value is empty.
type Progress struct {
	// ForgottenPartCount parts are processed, and in no entry of writers. The JSON lacks it.
	ForgottenPartCount uint64

	writers map[record.Digest]*writerProgress
	// lastUse is the highest of writers. At the last forgetWriters, pinnedCount of them had to stay.
	lastUse     uint64
	pinnedCount int
}

type writerProgress struct {
	// Parts has the sequences of the parts whose frames are all processed.
	Parts rangeset.Set `json:"parts"`
	// Frames has, for other parts, the indexes of the processed frames.
	Frames map[uint64]rangeset.Set `json:"frames,omitempty"`
	// HasOmission is true if some of Parts were skipped, and so may have no chunk.
	HasOmission bool `json:"has_omission,omitempty"`
	// LastUse orders the writers by their last processed frames. v0.6 ignores both fields.
	LastUse uint64 `json:"last_use,omitempty"`
}

func (w *writerProgress) hasPart(sequence uint64) bool {
	return w != nil && w.Parts.Contains(rangeset.Range{Start: sequence, End: sequence + 1})
}

// extendSet is set.Add, which needs no allocation if r follows the last range.
func extendSet(set rangeset.Set, r rangeset.Range) rangeset.Set {
	if last := len(set) - 1; last >= 0 && set[last].End == r.Start {
		set[last].End = r.End
		return set
	}
	return set.Add(r)
}

// Add records the frame at frameIndex of group, and the omissions before it. It calls release for each record that no reader of p needs any more.
func (p *Progress) Add(group *Group, frameIndex uint64, release func(*ordering.Record)) {
	first := group.Parts[0].Request
	w := p.loadWriter(first.Writer)
	if w.LastUse == 0 || w.LastUse < p.lastUse {
		p.lastUse++
		w.LastUse = p.lastUse
	}
	if frameCount := group.Layout.CountFrames(); frameCount > 1 && !w.hasPart(first.Sequence) {
		if w.Frames == nil {
			w.Frames = map[uint64]rangeset.Set{}
		}
		frames := extendSet(w.Frames[first.Sequence], rangeset.Range{Start: frameIndex, End: frameIndex + 1})
		w.Frames[first.Sequence] = frames
		if !frames.Contains(rangeset.Range{End: frameCount}) {
			return
		}
		delete(w.Frames, first.Sequence)
	}
	for _, omitted := range group.Omitted {
		other := p.loadWriter(omitted.Writer)
		other.Parts, other.HasOmission = extendSet(other.Parts, omitted.Range), true
	}
	w.Parts = extendSet(w.Parts, rangeset.Range{Start: first.Sequence, End: first.Sequence + uint64(len(group.Parts))})
	for _, r := range slices.Concat(group.Parts, group.Copies) {
		if p.writers[r.Request.Writer].hasPart(r.Request.Sequence) {
			release(&r)
		}
	}
	for index := range group.forgottenCopies {
		release(&group.forgottenCopies[index])
	}
	p.forgetWriters(group.writerLimit)
}

func (p *Progress) loadWriter(id record.Digest) *writerProgress {
	if p.writers == nil {
		p.writers = map[record.Digest]*writerProgress{}
	}
	if p.writers[id] == nil {
		p.writers[id] = &writerProgress{}
	}
	return p.writers[id]
}

// IsZero reports whether p has no frame.
func (p Progress) IsZero() bool { return len(p.writers) == 0 }

// Clone returns a copy that shares no memory with p.
func (p Progress) Clone() Progress {
	clone := p
	clone.writers = map[record.Digest]*writerProgress{}
	for id, w := range p.writers {
		frames := maps.Clone(w.Frames)
		for sequence, indexes := range frames {
			frames[sequence] = slices.Clone(indexes)
		}
		clone.writers[id] = &writerProgress{slices.Clone(w.Parts), frames, w.HasOmission, w.LastUse}
	}
	return clone
}

// MarshalJSON implements json.Marshaler.
func (p Progress) MarshalJSON() ([]byte, error) {
	encoded := map[string]*writerProgress{}
	for id, w := range p.writers {
		encoded[hex.EncodeToString(id[:])] = w
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *Progress) UnmarshalJSON(data []byte) error {
	var encoded map[string]writerProgress
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	*p = Progress{writers: map[record.Digest]*writerProgress{}}
	for text, w := range encoded {
		id, err := hex.DecodeString(text)
		if err != nil || len(id) != len(record.Digest{}) {
			return fmt.Errorf("writer is %.100q, expected 32 hex digits", text)
		}
		w.Parts = rangeset.Collect(w.Parts)
		for sequence, indexes := range w.Frames {
			w.Frames[sequence] = rangeset.Collect(indexes)
		}
		p.writers[record.Digest(id)] = &w
		p.lastUse = max(p.lastUse, w.LastUse)
	}
	return nil
}
