package head

import (
	"errors"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/handover"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// fakeSlots gives every slot one role, and every query one finding.
type fakeSlots struct {
	role         cluster.SlotRole
	finding      handover.Finding
	consultError error
}

func (s *fakeSlots) ResolveSlot(*epoch.View, uint32) cluster.SlotRole { return s.role }
func (s *fakeSlots) ReferToOwner(role cluster.SlotRole) error         { return s.ReferTo(role.Owner) }

func (s *fakeSlots) ReferTo(chain uint32) error {
	return &protocol.Error{Code: protocol.InvalidArgument, SlotChain: &chain}
}

func (s *fakeSlots) CheckPrecedence(*epoch.View, protocol.FrozenQuery, *record.Entry) error {
	return nil
}

func (s *fakeSlots) Consult([]cluster.Tenure, protocol.FrozenQuery, bool) (handover.Finding, error) {
	return s.finding, s.consultError
}

func TestHandleAfterAHandover(t *testing.T) {
	const earlierChain, laterChain, forwardChain = 1, 2, 3
	submitted := transport.ErrTimeout
	asObject := func(f *fixture) { f.write.Kind = record.KindObject }
	asKeyed := func(f *fixture) { f.write.Key = record.Digest{1} }
	freeze := func(f *fixture) { f.role = cluster.SlotRole{Owner: laterChain, FreezeEpoch: 2} }
	findEarlier := func(f *fixture, outcome protocol.FrozenOutcome) {
		f.finding = handover.Finding{FrozenAnswer: protocol.FrozenAnswer{Outcome: outcome, NextChain: forwardChain}, Tenure: cluster.Tenure{Chain: earlierChain}}
	}
	for _, testCase := range []struct {
		name          string
		prepare       func(f *fixture)
		expectedError error
		expectedChain uint32
	}{
		{"object in another chain's slot", func(f *fixture) { asObject(f); f.role = cluster.SlotRole{Owner: laterChain} }, protocol.InvalidArgument, laterChain},
		{"new object in a frozen slot", func(f *fixture) { asObject(f); freeze(f) }, protocol.InvalidArgument, laterChain},
		{"repeated object in a frozen slot", func(f *fixture) { asObject(f); freeze(f); f.storeCopy(protocol.QueryObject) }, nil, 0},
		{"object of an earlier owner", func(f *fixture) { asObject(f); findEarlier(f, protocol.FrozenPresent) }, protocol.InvalidArgument, earlierChain},
		{"object without an earlier owner's proof", func(f *fixture) { asObject(f); f.consultError = protocol.Unavailable }, protocol.Unavailable, 0},
		{"object on an exhausted chain that hands over", func(f *fixture) {
			asObject(f)
			f.spaceLevel, f.isHandoverImminent = protocol.SpaceExhausted, true
		}, protocol.Overloaded, 0},

		{"new key", asKeyed, submitted, 0},
		{"new key in a frozen slot", func(f *fixture) { asKeyed(f); freeze(f) }, protocol.InvalidArgument, laterChain},
		{"later hop in a frozen slot", func(f *fixture) { asKeyed(f); freeze(f); f.write.Hop = 1 }, submitted, 0},
		{"repeated key in a frozen slot", func(f *fixture) { asKeyed(f); freeze(f); f.storeCopy(protocol.QueryRequest) }, nil, 0},
		{"unproven key in a frozen slot", func(f *fixture) { asKeyed(f); freeze(f); f.findError = protocol.Unavailable }, protocol.Unavailable, 0},
		{"key of an earlier owner", func(f *fixture) { asKeyed(f); findEarlier(f, protocol.FrozenPresent) }, protocol.InvalidArgument, earlierChain},
		{"key of an earlier owner with a stray blob here", func(f *fixture) {
			asKeyed(f)
			findEarlier(f, protocol.FrozenPresent)
			f.storeCopy(protocol.QueryRequest)
		}, protocol.InvalidArgument, earlierChain},
		{"key without an earlier owner's proof", func(f *fixture) { asKeyed(f); f.consultError = protocol.Unavailable }, protocol.Unavailable, 0},
		{"key that an earlier owner forwarded", func(f *fixture) { asKeyed(f); findEarlier(f, protocol.FrozenForwarded) }, protocol.NoSpace, forwardChain},
		{"redirect of a key that an earlier owner forwarded", func(f *fixture) {
			asKeyed(f)
			findEarlier(f, protocol.FrozenForwarded)
			f.write.Kind, f.write.Name, f.write.Payload = record.KindRedirect, f.file, nil
		}, submitted, 0},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			f := newFixture(t)
			testCase.prepare(f)
			_, err := servertest.Call(t, func(request *transport.Request) {
				f.write.Request = request
				f.head.Handle(&f.write)
			})
			servertest.ExpectError(t, err, testCase.expectedError)
			var actualChain uint32
			if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal && refusal.SlotChain != nil {
				actualChain = *refusal.SlotChain
			} else if isRefusal && refusal.NextChain != nil {
				actualChain = *refusal.NextChain
			}
			if actualChain != testCase.expectedChain {
				t.Errorf("the refusal names chain %d, expected %d", actualChain, testCase.expectedChain)
			}
		})
	}
}
