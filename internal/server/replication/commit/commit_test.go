package commit

import (
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
)

// step is one input of a script, and the actions that it must cause.
type step struct {
	giveInput func(s *State)
	expected  []Action
}

func acceptBatch(start, end, headerWatermark uint64, expected ...Action) step {
	return step{func(s *State) { s.AcceptBatch(rangeset.Range{Start: start, End: end}, headerWatermark) }, expected}
}

func finishSync(end uint64, expected ...Action) step {
	return step{func(s *State) { s.FinishSync(end) }, expected}
}

func receiveDurable(offset uint64, expected ...Action) step {
	return step{func(s *State) { s.ReceiveDurable(offset) }, expected}
}

func receiveDirectDurable(memberIndex, offset uint64, expected ...Action) step {
	return step{func(s *State) { s.ReceiveDirectDurable(memberIndex, offset) }, expected}
}

func receiveWatermark(path Path, watermark uint64, expected ...Action) step {
	return step{func(s *State) { _ = s.ReceiveWatermark(path, watermark) }, expected}
}

func checkDirectPaths(expected ...Action) step {
	return step{func(s *State) { s.CheckDirectPaths() }, expected}
}

func TestScripts(t *testing.T) {
	commitAction := func(offset uint64) Action { return Action{Kind: Commit, Offset: offset} }
	for _, testCase := range []struct {
		name     string
		position Position
		steps    []step
	}{
		{"the tail needs its own sync", Position{Index: 1, MemberCount: 2}, []step{
			acceptBatch(0, 10, 0), receiveDurable(10),
			finishSync(10, commitAction(10), Action{SendWatermark, Chain, 10}),
		}},
		{"the tail needs every direct offset", Position{Index: 2, MemberCount: 3}, []step{
			acceptBatch(0, 10, 0), finishSync(10), receiveDirectDurable(0, 10),
			receiveDirectDurable(1, 10, commitAction(10), Action{SendWatermark, Direct, 10}),
			receiveDurable(10, Action{SendWatermark, Chain, 10}),
		}},
		{"a commit through the chain is not sent directly", Position{Index: 2, MemberCount: 3}, []step{
			acceptBatch(0, 10, 0), finishSync(10), receiveDirectDurable(0, 10),
			receiveDurable(10, commitAction(10), Action{SendWatermark, Chain, 10}),
		}},
		{"the middle passes on only what the head has synced", Position{Index: 1, MemberCount: 3}, []step{
			acceptBatch(0, 10, 0), acceptBatch(10, 20, 0),
			finishSync(20, Action{SendDurable, Direct, 20}),
			receiveDurable(10, Action{SendDurable, Chain, 10}),
			acceptBatch(20, 30, 10, commitAction(10), Action{SendWatermark, Chain, 10}),
			receiveDurable(30, Action{SendDurable, Chain, 20}),
			receiveWatermark(Chain, 20, commitAction(20), Action{SendWatermark, Chain, 20}),
		}},
		{"a repairing member rules out direct paths", Position{MemberCount: 3, HasRepairingMember: true}, []step{
			acceptBatch(0, 10, 0), finishSync(10, Action{SendDurable, Chain, 10}),
		}},
		{"the head bypasses the chain while direct watermarks are in time", Position{MemberCount: 3}, []step{
			acceptBatch(0, 10, 0), finishSync(10, Action{SendDurable, Direct, 10}, Action{SendDurable, Chain, 10}),
			receiveWatermark(Direct, 10, commitAction(10)),
			acceptBatch(10, 20, 10), finishSync(20, Action{SendDurable, Direct, 20}, Action{Kind: StartWatch}),
			checkDirectPaths(), checkDirectPaths(Action{SendDurable, Chain, 20}),
		}},
		{"a watermark beyond the own sync is refused", Position{MemberCount: 2}, []step{
			acceptBatch(0, 10, 0), receiveWatermark(Chain, 10),
		}},
		{"a sealed member commits and announces nothing", Position{Index: 1, MemberCount: 3}, []step{
			acceptBatch(0, 10, 0), {giveInput: (*State).Seal}, finishSync(10), receiveDurable(10), receiveWatermark(Chain, 10),
		}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			s := NewState(testCase.position, false)
			for index, next := range testCase.steps {
				next.giveInput(s)
				if actual := s.TakeActions(); !slices.Equal(actual, next.expected) {
					t.Fatalf("step %d: actions = %v, expected %v", index, actual, next.expected)
				}
			}
		})
	}
}

func TestSuccessorMustResumeInsideTheWindow(t *testing.T) {
	for resumeOffset, expected := range map[uint64]bool{0: false, 10: true, 20: true, 30: false} {
		s := NewState(Position{MemberCount: 2}, false)
		for _, next := range []step{acceptBatch(0, 10, 0), acceptBatch(10, 20, 0), finishSync(10), receiveWatermark(Chain, 10)} {
			next.giveInput(s)
		}
		if err := s.ConnectSuccessor(resumeOffset); (err == nil) != expected {
			t.Errorf("ConnectSuccessor(%d) = %v, expected success = %t", resumeOffset, err, expected)
		}
	}
}
