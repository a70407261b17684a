package tail

import (
	"bytes"
	"cmp"
	"fmt"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/handover"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// fakeSlots with the zero value owns every slot, and has no earlier owner.
type fakeSlots struct {
	isFrozen     bool
	manifest     []byte
	consultError error
}

func (s *fakeSlots) ReferTo(uint32) error                { return protocol.Errorf(protocol.InvalidArgument, "") }
func (s *fakeSlots) ReferToOwner(cluster.SlotRole) error { return s.ReferTo(0) }

func (s *fakeSlots) ResolveSlot(*epoch.View, uint32) cluster.SlotRole {
	if s.isFrozen {
		return cluster.SlotRole{FreezeEpoch: 1}
	}
	return cluster.SlotRole{IsOwner: true}
}

func (s *fakeSlots) CheckPrecedence(*epoch.View, protocol.FrozenQuery, *record.Entry) error {
	return nil
}

func (s *fakeSlots) Consult([]cluster.Tenure, protocol.FrozenQuery, bool) (finding handover.Finding, err error) {
	if s.manifest != nil {
		finding.FrozenAnswer = protocol.FrozenAnswer{Outcome: protocol.FrozenPresent, Manifest: s.manifest}
	}
	return finding, s.consultError
}

func TestReadManifestAfterAHandover(t *testing.T) {
	earlier := fakeSlots{manifest: []byte("manifest")}
	wrongEpoch := protocol.Errorf(protocol.WrongEpoch, "")
	for _, testCase := range []struct {
		name, server            string
		slots                   fakeSlots
		findError, confirmError error
		expected                error
	}{
		{name: "absent everywhere", expected: protocol.NotFound},
		{name: "absent before the tail", server: "a", expected: protocol.NotFound},
		{name: "absent before the tail in an unconfirmed epoch", server: "a", confirmError: wrongEpoch, expected: protocol.WrongEpoch},
		{name: "absent in an unconfirmed epoch", confirmError: wrongEpoch, expected: protocol.WrongEpoch},
		{name: "absent from a frozen slot", slots: fakeSlots{isFrozen: true}, expected: protocol.InvalidArgument},
		{name: "unproven here", findError: protocol.Unavailable, expected: protocol.Unavailable},
		{name: "unproven on an earlier owner", slots: fakeSlots{consultError: protocol.Unavailable}, expected: protocol.Unavailable},
		{name: "on an earlier owner", slots: earlier},
		{name: "on an earlier owner and unproven here", slots: earlier, findError: protocol.Unavailable},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			f, tail := newFixture(t, cmp.Or(testCase.server, "b"))
			f.findError, f.confirmError, tail.Slots = testCase.findError, testCase.confirmError, &testCase.slots
			reply, err := servertest.Call(t, func(request *transport.Request) {
				tail.Read(request, &protocol.ReadRequest{Mode: protocol.ReadManifest, Name: "name"}, true)
			})
			servertest.ExpectError(t, err, testCase.expected)
			if err == nil && !bytes.Equal(reply[protocol.ReadChecksumBytes:], earlier.manifest) {
				t.Errorf("reply = %q, expected the manifest %q", reply, earlier.manifest)
			}
		})
	}
}

func TestListAfterAHandoverMustCoverAllChains(t *testing.T) {
	for coversAllChains, expected := range map[bool]error{false: protocol.InvalidArgument, true: nil} {
		servertest.RunCase(t, fmt.Sprint("covers_all_chains=", coversAllChains), func(t *testing.T) {
			f, tail := newFixture(t, "b")
			configuration := f.view.Projection.Configuration
			configuration.Grants = []cluster.Grant{{SlotRange: cluster.SlotRange{End: 1}, To: 1}}
			f.view.History = servertest.NewHistory(t, cluster.NewProjection(configuration))
			list := &protocol.ListRequest{MapVersion: 1, CoversAllChains: coversAllChains, Query: protocol.Query{Kind: protocol.QueryObjects, Limit: 1}}
			_, err := servertest.Call(t, func(request *transport.Request) { tail.List(request, list, true) })
			servertest.ExpectError(t, err, expected)
		})
	}
}
