package commit

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// stream carries offsets between the member that opened it and another. A broken one loses them.
type stream struct {
	from, to             int
	path                 Path
	isBroken             bool
	durables, watermarks []uint64
}

// chainModel runs the members of one epoch. Each batch has the length 1.
type chainModel struct {
	*testing.T
	seed    uint64
	members []*State
	streams []*stream
	// headerWatermarks is indexed by the offset of a batch.
	headerWatermarks []uint64
	marks            map[*State]uint64
	isWatching       bool
}

func newChainModel(t *testing.T, seed uint64, last Position, hasMarks bool) *chainModel {
	m := &chainModel{T: t, seed: seed, marks: map[*State]uint64{}}
	for index := range last.MemberCount {
		m.members = append(m.members, NewState(Position{index, last.MemberCount, last.HasRepairingMember}, hasMarks))
		if index > 0 {
			m.streams = append(m.streams, &stream{from: index - 1, to: index, path: Chain})
		}
		if index < last.Index && last.HasDirectPaths() {
			m.streams = append(m.streams, &stream{from: index, to: last.Index, path: Direct})
		}
	}
	return m
}

// executeActions also checks the invariants.
func (m *chainModel) executeActions() {
	for index, member := range m.members {
		for _, action := range member.TakeActions() {
			m.isWatching = m.isWatching || action.Kind == StartWatch
			for _, s := range m.streams {
				switch {
				case s.isBroken || s.path != action.Path:
				case action.Kind == SendDurable && s.from == index:
					s.durables = append(s.durables, action.Offset)
				case action.Kind == SendWatermark && s.to == index:
					s.watermarks = append(s.watermarks, action.Offset)
				}
			}
		}
		for _, other := range m.members {
			if member.Watermark() > other.Durable() || member.Recorded() > m.findEvidence(other) {
				m.Fatalf("seed=%d: %+v is ahead of what %+v has synced", m.seed, member, other)
			}
		}
		if tail := m.findTail(); index < tail.position.Index && member.Watermark() > tail.Watermark() {
			m.Fatalf("seed=%d: member %d has watermark %d, but the tail %d", m.seed, index, member.Watermark(), tail.Watermark())
		}
	}
}

// findEvidence returns the offset that a seal would reach from the disk of member alone, if its batches with writes were damaged.
func (m *chainModel) findEvidence(member *State) uint64 {
	if member.hasMarks || member.Durable() == 0 {
		return m.marks[member]
	}
	return m.headerWatermarks[member.Durable()-1]
}

func (m *chainModel) findTail() *State {
	if m.members[0].position.HasRepairingMember {
		return m.members[len(m.members)-2]
	}
	return m.members[len(m.members)-1]
}

func (m *chainModel) acceptNextBatch(member *State) {
	offset := member.Received()
	member.AcceptBatch(rangeset.Range{Start: offset, End: offset + 1}, m.headerWatermarks[offset])
}

func (m *chainModel) connectStream(s *stream) {
	s.isBroken = false
	from, to := m.members[s.from], m.members[s.to]
	watermark := to.Watermark()
	if s.path == Direct {
		_, watermark, _ = to.ResumeDirect(uint64(s.from))
		from.ResetDirectPath()
	} else {
		testutil.RequireNoError(m, from.ConnectSuccessor(to.Received()))
	}
	s.watermarks = []uint64{watermark}
}

// advanceStream delivers one message of the given kind, from 0 to 2, if there is one.
func (m *chainModel) advanceStream(s *stream, kind int) {
	from, to := m.members[s.from], m.members[s.to]
	switch {
	case s.isBroken:
	case kind == 0 && s.path == Chain && to.Received() < from.Received():
		m.acceptNextBatch(to)
	case kind == 1 && len(s.durables) > 0:
		if s.path == Direct {
			to.ReceiveDirectDurable(uint64(s.from), s.durables[0])
		} else {
			to.ReceiveDurable(s.durables[0])
		}
		s.durables = s.durables[1:]
	case kind == 2 && len(s.watermarks) > 0:
		testutil.RequireNoError(m, from.ReceiveWatermark(s.path, s.watermarks[0]))
		s.watermarks = s.watermarks[1:]
	}
}

// takeStep makes one random move. With hasFaults it also appends batches and breaks streams.
func (m *chainModel) takeStep(random *rand.Rand, hasFaults bool) {
	s := m.streams[random.IntN(len(m.streams))]
	member := m.members[random.IntN(len(m.members))]
	switch choice := random.IntN(100); {
	case choice < 5 && hasFaults:
		m.headerWatermarks = append(m.headerWatermarks, m.members[0].Watermark())
		m.acceptNextBatch(m.members[0])
	case choice < 7 && hasFaults:
		// The members do not notice this, as with a partition.
		*s = stream{from: s.from, to: s.to, path: s.path, isBroken: true}
	case choice < 12 && s.isBroken && (hasFaults || s.path == Chain):
		m.connectStream(s)
	case choice < 15 && m.isWatching:
		m.isWatching = m.members[0].CheckDirectPaths()
	case choice < 35:
		member.FinishSync(member.Synced() + random.Uint64N(member.Received()-member.Synced()+1))
	case choice < 45 && member.hasMarks:
		m.marks[member] += random.Uint64N(member.Synced() - m.marks[member] + 1)
		member.FinishMark(m.marks[member])
	default:
		m.advanceStream(s, random.IntN(3))
	}
	m.executeActions()
}

func TestChainCommitsOnlyWhatEveryMemberSyncedAndNeedsNoDirectPath(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		memberCount := 2 + random.IntN(3)
		m := newChainModel(t, seed, Position{memberCount - 1, memberCount, random.IntN(3) == 0}, seed >= 500)
		for range 1000 {
			m.takeStep(random, true)
		}
		end := m.members[0].Received()
		for stepCount := 0; m.members[0].Watermark() < end || m.findTail().Watermark() < end; stepCount++ {
			if stepCount == 100_000 {
				t.Fatalf("seed=%d: the head is at %+v, expected watermark %d", seed, m.members[0], end)
			}
			m.takeStep(random, false)
		}
		expected := slices.Max(m.headerWatermarks)
		if m.members[0].hasMarks {
			expected = end
		}
		if m.members[0].Recorded() != expected {
			t.Fatalf("seed=%d: recorded = %d, expected %d", seed, m.members[0].Recorded(), expected)
		}
	}
}
