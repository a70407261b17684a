// Package commit decides what one member of a chain has committed, and which offsets it tells the others.
// It has no I/O, clock or lock: each input is a method of State, and the caller executes the resulting actions.
//
// The offset that is durable on a member and all its predecessors flows down the chain. At the
// last member it becomes the commit watermark, which flows back up.
//
// With direct paths, each member also sends its own durable offset to the tail and gets the watermark
// from it, so offsets take one hop and wait behind no batch. The path along the chain stays valid at all
// times, and either path can commit. The head omits its durable offset from the chain only while the
// direct paths deliver watermarks in time. See journal/direct-offsets.md.
//
// Recovery cannot distinguish damage to the last batch from a torn write, and would end the log before it. So no receipt
// and no other answer may rest on a commit that is not recorded. In a log with persist marks every commit is: an offset
// is durable only once its mark is synced. In other logs every member must have synced a later batch header whose watermark covers it.
package commit

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

// DirectTimeout is how long the head waits for a watermark before it also uses the chain.
const DirectTimeout = 50 * time.Millisecond

// Position locates a member in its epoch.
type Position struct {
	Index, MemberCount int
	// HasRepairingMember means that the last member is behind the tail.
	HasRepairingMember bool
}

// IsHead reports whether the member orders the writes.
func (p Position) IsHead() bool { return p.Index == 0 }

// IsLast reports whether the member has no successor.
func (p Position) IsLast() bool { return p.Index == p.MemberCount-1 }

// HasDirectPaths is false for two members, which are neighbors, and with a repairing
// member, whose watermark has to pass the tail on its way to the head.
func (p Position) HasDirectPaths() bool { return p.MemberCount >= 3 && !p.HasRepairingMember }

// Path is the way by which an offset travels.
type Path uint8

const (
	// Chain leads from neighbor to neighbor.
	Chain Path = iota
	// Direct leads between the tail and each other member.
	Direct
)

// ActionKind is what the caller of State must do.
type ActionKind uint8

const (
	// SendDurable sends the offset to the successor, or on the direct path to the tail.
	SendDurable ActionKind = iota
	// SendWatermark sends the offset to the predecessor, or on the direct paths to every other member.
	SendWatermark
	// Commit reports that the watermark has moved to the offset.
	Commit
	// StartWatch calls CheckDirectPaths at once, and then every DirectTimeout until that returns false.
	StartWatch
)

// Action is one output of State. An offset for a stream that is not connected is dropped.
type Action struct {
	Kind   ActionKind
	Path   Path
	Offset uint64
}

// uncommittedBatch has the log offset of a batch, and the watermark in its header.
type uncommittedBatch struct{ offset, watermark uint64 }

// State is one member's knowledge of its epoch's log. It is not safe for concurrent use.
//
// Invariant: recorded <= watermark <= durable <= synced <= received, and batches covers [watermark, received).
// Once it is sealed, the watermark never moves and no action follows.
type State struct {
	position                                       Position
	hasMarks                                       bool
	recorded, watermark, durable, synced, received uint64
	batches                                        []uncommittedBatch
	isSealed                                       bool

	// upstreamDurable is durable on every predecessor.
	upstreamDurable uint64
	// directDurables has each other member's own durable offset, on a tail with direct paths.
	directDurables []uint64
	// These were sent last, by Path. A direct watermark never exceeds
	// findDirectDurable, so it shows the head that every direct path works.
	sentDurables, sentWatermarks [2]uint64

	// These are used only on the head. dueOffset must be committed at the next CheckDirectPaths.
	isChainBypassed, isWatching bool
	dueOffset                   uint64

	actions []Action
}

// NewState returns the state of an empty log.
func NewState(position Position, hasMarks bool) *State {
	s := &State{position: position, hasMarks: hasMarks}
	if position.IsHead() {
		s.upstreamDurable = math.MaxUint64
	}
	if position.IsLast() && position.HasDirectPaths() {
		s.directDurables = make([]uint64, position.Index)
	}
	return s
}

// Received returns the end of the last accepted batch.
func (s *State) Received() uint64 { return s.received }

// Synced returns the offset below which this member has synced the log.
func (s *State) Synced() uint64 { return s.synced }

// Durable returns the offset that this member reports: its synced mark, or Synced in a log without marks.
func (s *State) Durable() uint64 { return s.durable }

// Watermark returns the offset below which every member is known to have synced the log.
func (s *State) Watermark() uint64 { return s.watermark }

// Recorded returns the offset below which the commit is known to be recorded.
func (s *State) Recorded() uint64 { return s.recorded }

// TakeActions returns the actions since its last call, in order. They are valid until the next input.
func (s *State) TakeActions() []Action {
	actions := s.actions
	s.actions = s.actions[:0]
	return actions
}

// Seal ends the member's part in the epoch.
func (s *State) Seal() { s.isSealed = true }

// AcceptBatch extends the log by a verified batch, whose header has headerWatermark.
func (s *State) AcceptBatch(logRange rangeset.Range, headerWatermark uint64) {
	if logRange.Start != s.received {
		panic(fmt.Sprintf("commit: batch at offset %d, expected %d", logRange.Start, s.received))
	}
	s.batches = append(s.batches, uncommittedBatch{logRange.Start, headerWatermark})
	s.received = logRange.End
	// The head may have learned a watermark first. The one in memory never trails the log's.
	s.commitThrough(min(headerWatermark, s.durable))
}

// FinishSync reports that this member has synced the log below end.
func (s *State) FinishSync(end uint64) {
	if end < s.synced || end > s.received {
		panic(fmt.Sprintf("commit: sync through offset %d, outside [%d, %d]", end, s.synced, s.received))
	}
	s.synced = end
	if !s.hasMarks {
		s.FinishMark(end)
	}
}

// FinishMark reports that this member has synced a mark, which was a result of Synced.
func (s *State) FinishMark(mark uint64) {
	if mark < s.durable || mark > s.synced {
		panic(fmt.Sprintf("commit: mark at offset %d, outside [%d, %d]", mark, s.durable, s.synced))
	}
	s.durable = mark
	s.advanceDurable()
}

// ReceiveDurable takes the offset that is durable on every predecessor.
func (s *State) ReceiveDurable(offset uint64) {
	s.upstreamDurable = max(s.upstreamDurable, offset)
	s.advanceDurable()
}

// ReceiveDirectDurable takes the offset that is durable on the member at memberIndex. ResumeDirect must have accepted that.
func (s *State) ReceiveDirectDurable(memberIndex, offset uint64) {
	s.directDurables[memberIndex] = max(s.directDurables[memberIndex], offset)
	s.advanceDurable()
}

// ReceiveWatermark takes a watermark from the successor or the tail. After an error the caller drops that stream.
func (s *State) ReceiveWatermark(path Path, watermark uint64) error {
	if watermark > s.durable {
		return fmt.Errorf("watermark %d exceeds the durable offset %d", watermark, s.durable)
	}
	if s.position.IsHead() && path == Direct && watermark > s.watermark {
		s.isChainBypassed = true
	}
	s.commitThrough(watermark)
	return nil
}

// ConnectSuccessor reports a new stream to the successor, which has received the log below resumeOffset.
// Without an error, the caller sends it the later batches before it executes the actions.
func (s *State) ConnectSuccessor(resumeOffset uint64) error {
	if resumeOffset < s.watermark || resumeOffset > s.received {
		return fmt.Errorf("successor resumes at offset %d, outside [%d, %d]", resumeOffset, s.watermark, s.received)
	}
	s.sentDurables[Chain] = 0
	s.advanceDurable()
	return nil
}

// ResetDirectPath reports that the stream to the tail was opened or has ended.
func (s *State) ResetDirectPath() {
	s.sentDurables[Direct] = 0
	s.isChainBypassed = false
	s.advanceDurable()
}

// ResumeDirect returns the offsets that start a new direct stream from the member at memberIndex, unless that may have none.
func (s *State) ResumeDirect(memberIndex uint64) (durable, watermark uint64, isAccepted bool) {
	if s.isSealed || memberIndex >= uint64(len(s.directDurables)) {
		return 0, 0, false
	}
	return s.directDurables[memberIndex], s.sentWatermarks[Direct], true
}

// CheckDirectPaths ends the bypass if what was durable at its last call is not committed. It returns false then, or once the chain is idle.
func (s *State) CheckDirectPaths() (isWatching bool) {
	if s.watermark < s.dueOffset {
		s.isChainBypassed = false
	}
	s.isWatching = s.isChainBypassed && s.dueOffset < s.durable
	s.dueOffset = s.durable
	s.advanceDurable()
	return s.isWatching
}

// findDirectDurable returns the offset that every other member has reported as durable.
func (s *State) findDirectDurable() uint64 {
	if len(s.directDurables) == 0 {
		return 0
	}
	return slices.Min(s.directDurables)
}

// advanceDurable announces what is durable here and upstream. On the last member it commits that.
func (s *State) advanceDurable() {
	if s.isSealed {
		return
	}
	durable := min(s.durable, max(s.upstreamDurable, s.findDirectDurable()))
	if s.position.IsLast() {
		s.commitThrough(durable)
	} else {
		s.announceDurable(durable)
	}
	s.announceWatermark()
}

func (s *State) announceDurable(chainDurable uint64) {
	if s.position.HasDirectPaths() {
		s.sendDurable(Direct, s.durable)
	}
	switch {
	case !s.isChainBypassed:
		s.sendDurable(Chain, chainDurable)
	case !s.isWatching && s.durable > s.watermark:
		s.isWatching = true
		s.dueOffset = 0
		s.actions = append(s.actions, Action{Kind: StartWatch})
	}
}

func (s *State) sendDurable(path Path, offset uint64) {
	if offset > s.sentDurables[path] {
		s.sentDurables[path] = offset
		s.actions = append(s.actions, Action{SendDurable, path, offset})
	}
}

// announceWatermark answers each durable offset on the path by which it came.
func (s *State) announceWatermark() {
	if watermark := min(s.watermark, s.findDirectDurable()); watermark > s.sentWatermarks[Direct] {
		s.sendWatermark(Direct, watermark)
	}
	if !s.position.IsHead() && min(s.watermark, s.upstreamDurable) > s.sentWatermarks[Chain] {
		s.sendWatermark(Chain, s.watermark)
	}
}

func (s *State) sendWatermark(path Path, watermark uint64) {
	s.sentWatermarks[path] = watermark
	s.actions = append(s.actions, Action{SendWatermark, path, watermark})
}

func (s *State) commitThrough(watermark uint64) {
	if s.isSealed || watermark <= s.watermark {
		return
	}
	s.watermark = watermark
	count := 0
	for ; count < len(s.batches) && s.batches[count].offset < watermark; count++ {
		s.recorded = s.batches[count].watermark
	}
	s.batches = slices.Delete(s.batches, 0, count)
	if s.hasMarks {
		s.recorded = watermark
	}
	// Commit comes first, so that this member serves the bytes before another learns of them.
	s.actions = append(s.actions, Action{Kind: Commit, Offset: watermark})
	s.announceWatermark()
}
