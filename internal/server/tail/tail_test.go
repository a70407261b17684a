package tail

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/admission"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/server/stats"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const fileContent = "0123456789"

// fixture is the Epochs and the Finder of a tail whose file has the blobs [0, 3), [3, 6) and [8, 10).
type fixture struct {
	Finder
	view                                           *epoch.View
	file                                           string
	admitError, confirmError, findError, readError error
}

func newFixture(t *testing.T, name string) (*fixture, *Tail) {
	projection := servertest.NewProjection(nil, nil, "a", "b")
	f := &fixture{
		view: &epoch.View{History: servertest.NewHistory(t, projection), Projection: projection, Replica: servertest.StartReplica(t, projection, name)},
		file: record.FileName{Prefix: "prefix", Epoch: projection.ID(), Counter: 1}.String(),
	}
	pacer := admission.NewReadPacer(platform.System{})
	return f, New(Config{Name: name, Runtime: platform.System{}, Epochs: f, Finder: f, Slots: &fakeSlots{}, Pacer: pacer, Reads: &stats.Operations{}})
}

func (f *fixture) TryAdmit(cluster.EpochID) *epoch.View              { return nil }
func (f *fixture) Admit(cluster.EpochID) (*epoch.View, error)        { return f.view, f.admitError }
func (f *fixture) StartConfirmation(_ *epoch.View, done func(error)) { done(f.confirmError) }

func (f *fixture) CountConfirmations() uint64 { return 0 }

func (f *fixture) FindGap() *cluster.Gap { return nil }

func (f *fixture) FindCurrent(_ *epoch.View, search lookup.Search) (result lookup.Result, err error) {
	for _, blob := range []rangeset.Range{{End: 3}, {Start: 3, End: 6}, {Start: 8, End: 10}} {
		if search.Kind == protocol.QueryChunks && blob.Overlaps(search.Range) {
			result.Entries = append(result.Entries, record.Entry{Record: record.Record{Offset: blob.Start, Length: blob.Length()}})
		}
	}
	return result, f.findError
}

func (f *fixture) ReadCached(*epoch.View, string, uint64, []byte) bool { return false }

func (f *fixture) FindArchivedEnd(_ *epoch.View, _ string, bounds rangeset.Range) uint64 {
	return bounds.Start
}

func (f *fixture) ReadArchived(diskqueue.Requester, *epoch.View, string, uint64, []byte) (int, error) {
	return 0, nil
}

func (f *fixture) ReadPayloads(_ diskqueue.Requester, reads []storage.PayloadRead) error {
	for _, read := range reads {
		copy(read.Destination, fileContent[read.Entry.Offset+read.Offset:read.Entry.Range().End])
	}
	return f.readError
}

func TestReadAnswersOnlyProvenResults(t *testing.T) {
	wrongEpoch := protocol.Errorf(protocol.WrongEpoch, "")
	for _, testCase := range []struct {
		name, server  string
		read          protocol.ReadRequest
		faults        fixture
		expectedData  string
		expectedError error
	}{
		{name: "across blobs", read: protocol.ReadRequest{Offset: 1, Length: 4}, expectedData: "1234"},
		{name: "after a hole", read: protocol.ReadRequest{Offset: 8, Length: 2}, expectedData: "89"},
		{name: "across a hole", read: protocol.ReadRequest{Offset: 5, Length: 4}, expectedError: protocol.Unwritten},
		{name: "beyond the end", read: protocol.ReadRequest{Offset: 9, Length: 2}, expectedError: protocol.Unwritten},
		{name: "check of a written range", read: protocol.ReadRequest{Mode: protocol.ReadCheck, Length: 6}},
		{name: "check of a hole", read: protocol.ReadRequest{Mode: protocol.ReadCheck, Length: 7}, expectedError: protocol.Unwritten},
		{name: "absent object", read: protocol.ReadRequest{Mode: protocol.ReadManifest}, expectedError: protocol.NotFound},
		{name: "unproven hole", read: protocol.ReadRequest{Offset: 6, Length: 1}, faults: fixture{findError: protocol.Unavailable}, expectedError: protocol.Unavailable},
		{name: "lost payload", read: protocol.ReadRequest{Length: 1}, faults: fixture{readError: protocol.Errorf(protocol.DataLost, "")}, expectedError: protocol.DataLost},
		{name: "data before the tail", server: "a", read: protocol.ReadRequest{Length: 1}, expectedData: "0"},
		{name: "hole before the tail", server: "a", read: protocol.ReadRequest{Offset: 6, Length: 1}, expectedError: protocol.Unwritten},
		{name: "not admitted", read: protocol.ReadRequest{Length: 1}, faults: fixture{admitError: wrongEpoch}, expectedError: protocol.WrongEpoch},
		{name: "unconfirmed data", read: protocol.ReadRequest{Length: 1}, faults: fixture{confirmError: wrongEpoch}, expectedError: protocol.WrongEpoch},
		{name: "unconfirmed hole", read: protocol.ReadRequest{Offset: 6, Length: 1}, faults: fixture{confirmError: wrongEpoch}, expectedError: protocol.WrongEpoch},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			f, tail := newFixture(t, cmp.Or(testCase.server, "b"))
			testCase.faults.view, testCase.read.Name = f.view, f.file
			*f = testCase.faults
			reply, err := servertest.Call(t, func(request *transport.Request) { tail.Read(request, &testCase.read, true) })
			servertest.ExpectError(t, err, testCase.expectedError)
			expected := string(codec.AppendUint64(nil, uint64(checksum.Compute([]byte(testCase.expectedData))))) + testCase.expectedData
			if err == nil && string(reply) != expected {
				t.Errorf("reply = %q, expected %q", reply, expected)
			}
		})
	}
}

func TestListRefusesAMapThatOmitsAChain(t *testing.T) {
	for mapVersion, expected := range []error{protocol.WrongEpoch, nil, nil} {
		servertest.RunCase(t, fmt.Sprint("map version ", mapVersion), func(t *testing.T) {
			_, tail := newFixture(t, "b")
			list := &protocol.ListRequest{MapVersion: uint64(mapVersion), Query: protocol.Query{Kind: protocol.QueryFiles, Limit: 1}}
			_, err := servertest.Call(t, func(request *transport.Request) { tail.List(request, list, true) })
			servertest.ExpectError(t, err, expected)
		})
	}
}
