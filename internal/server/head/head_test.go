package head

import (
	"encoding/binary"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/server/replication/batcher"
	"github.com/rivenmoor/chainstore/internal/server/stats"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// fakeEpochs serves one view.
type fakeEpochs struct {
	view                     *epoch.View
	admitError, confirmError error
}

func (e *fakeEpochs) View() *epoch.View                          { return e.view }
func (e *fakeEpochs) TryAdmit(cluster.EpochID) *epoch.View       { return nil }
func (e *fakeEpochs) Admit(cluster.EpochID) (*epoch.View, error) { return e.view, e.admitError }
func (e *fakeEpochs) Confirm(*epoch.View) error                  { return e.confirmError }

// fakeFinder answers each kind of query with fixed entries.
type fakeFinder struct {
	Finder
	entries                 map[protocol.QueryKind][]record.Entry
	findError, compareError error
}

func (f *fakeFinder) FindGap() *cluster.Gap { return nil }

func (f *fakeFinder) Find(_ *epoch.View, search lookup.Search) ([]record.Entry, error) {
	return f.entries[search.Kind], f.findError
}

func (f *fakeFinder) ComparePayload(lookup.Request, *record.Entry, []byte, bool) (bool, error) {
	return false, f.compareError
}

// fixture is a first attempt of an append, at the head of epoch 2.
type fixture struct {
	fakeEpochs
	fakeFinder
	fakeSlots
	isHandoverImminent bool

	t          *testing.T
	write      Write
	file       string
	spaceLevel protocol.SpaceLevel
	fillError  error
	quotas     fakeQuotas
	head       *Head
}

type fakeQuotas struct{ refusal *protocol.Error }

func (q *fakeQuotas) Admit(string, bool, uint64) *protocol.Error { return q.refusal }

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, fakeFinder: fakeFinder{entries: map[protocol.QueryKind][]record.Entry{}}}
	f.role.IsOwner = true
	f.serveAs("a", "a", "b")
	f.file = record.FileName{Prefix: "prefix", Epoch: f.view.History.FindID(1), Counter: 1}.String()
	f.write.Payload = []byte("data")
	f.write.Record = record.Record{Kind: record.KindAppend, Name: "prefix", Length: 4, Checksum: checksum.Compute(f.write.Payload), Request: record.RequestID{Sequence: 5}}
	f.head = New(Config{
		Name: "a", Runtime: platform.System{}, Logger: servertest.Logger, Epochs: &f.fakeEpochs, Finder: &f.fakeFinder, Appends: &stats.Operations{},
		SpaceLevel: func() protocol.SpaceLevel { return f.spaceLevel }, HasUnwritableMember: func() bool { return false },
		FillMembers: func(*epoch.View, protocol.FillRequest) error { return f.fillError },
		Slots:       &f.fakeSlots, Quotas: &f.quotas, IsHandoverImminent: func() bool { return f.isHandoverImminent },
	})
	return f
}

func (f *fixture) serveAs(name string, memberNames ...string) {
	first := servertest.NewProjection(nil, nil, "a", "b")
	second := servertest.NewProjection(first, []cluster.Seal{{Epoch: 1}}, memberNames...)
	f.view = &epoch.View{History: servertest.NewHistory(f.t, first, second), Projection: second, Replica: servertest.StartReplica(f.t, second, name)}
}

// storeCopy makes queries of kind find a record like the write's, in epoch 1.
func (f *fixture) storeCopy(kind protocol.QueryKind) *record.Entry {
	entry := record.Entry{Record: f.write.Record, Location: record.Location{Log: f.view.History.FindID(1)}}
	entry.Name = f.file
	f.entries[kind] = []record.Entry{entry}
	return &f.entries[kind][0]
}

func TestHandleDecidesEachWrite(t *testing.T) {
	// The replica commits nothing, so a write that was submitted gets no reply.
	submitted, deduplicated := transport.ErrTimeout, error(nil)
	asRetry := func(f *fixture) *record.Entry {
		f.write.IsRetry = true
		return f.storeCopy(protocol.QueryRequest)
	}
	asReservedWrite := func(f *fixture) {
		f.write.Kind, f.write.Name = record.KindWrite, f.file
		f.storeCopy(protocol.QueryReservations)
	}
	submitFirstAttempt := func(f *fixture, sequenceDistance uint64) {
		first := f.write
		first.Record.Request.Sequence += sequenceDistance
		_, err := servertest.Call(f.t, func(request *transport.Request) {
			first.Request = request
			f.head.Handle(&first)
		})
		servertest.ExpectError(f.t, err, submitted)
	}
	asObject := func(f *fixture) { f.write.Kind = record.KindObject }
	exceedQuota := func(f *fixture) { f.quotas.refusal = protocol.Errorf(protocol.QuotaExceeded, "") }
	for _, testCase := range []struct {
		name     string
		prepare  func(f *fixture)
		expected error
	}{
		{"first attempt", func(*fixture) {}, submitted},
		{"wrong checksum", func(f *fixture) { f.write.Checksum++ }, protocol.ChecksumMismatch},
		{"wrong epoch", func(f *fixture) { f.admitError = protocol.Errorf(protocol.WrongEpoch, "") }, protocol.WrongEpoch},
		{"not the head", func(f *fixture) { f.serveAs("b", "a", "b") }, protocol.WrongEpoch},
		{"one member", func(f *fixture) { f.serveAs("a", "a") }, protocol.Unavailable},
		{"sealed", func(f *fixture) { f.view.Replica.Seal() }, protocol.WrongEpoch},
		{"append to a full chain", func(f *fixture) { f.spaceLevel = protocol.SpaceFull }, protocol.NoSpace},
		{"small manifest on a full chain", func(f *fixture) { asObject(f); f.spaceLevel = protocol.SpaceFull }, submitted},
		{"small manifest on an exhausted chain", func(f *fixture) { asObject(f); f.spaceLevel = protocol.SpaceExhausted }, protocol.NoSpace},

		{"append past the quota", exceedQuota, protocol.QuotaExceeded},
		{"new object past the quota", func(f *fixture) { asObject(f); exceedQuota(f) }, protocol.QuotaExceeded},
		{"retry with an original past the quota", func(f *fixture) { asRetry(f); exceedQuota(f) }, deduplicated},
		{"redirect past the quota", func(f *fixture) { f.write.Kind, f.write.Name = record.KindRedirect, f.file; exceedQuota(f) }, submitted},
		{"quota in an unconfirmed epoch", func(f *fixture) { exceedQuota(f); f.confirmError = protocol.Errorf(protocol.WrongEpoch, "") }, protocol.WrongEpoch},

		{"retry without an original", func(f *fixture) { f.write.IsRetry = true }, submitted},
		{"retry whose miss is unproven", func(f *fixture) { f.write.IsRetry, f.findError = true, protocol.Unavailable }, submitted},
		{"pinned retry without an original", func(f *fixture) { f.write.IsRetry, f.write.IsPinned = true, true }, submitted},
		{"pinned retry whose miss is unproven", func(f *fixture) {
			f.write.IsRetry, f.write.IsPinned, f.findError = true, true, protocol.Unavailable
		}, protocol.Unavailable},
		{"new key", func(f *fixture) { f.write.Key[0] = 1 }, submitted},
		{"key whose miss is unproven", func(f *fixture) { f.write.Key[0], f.findError = 1, protocol.Unavailable }, protocol.Unavailable},
		{"forwarded key whose miss is unproven", func(f *fixture) { f.write.Key[0], f.write.Hop, f.findError = 1, 1, protocol.Unavailable }, protocol.Unavailable},
		{"key whose index is lost", func(f *fixture) { f.write.Key[0], f.findError = 1, protocol.Errorf(protocol.DataLost, "") }, protocol.DataLost},
		{"retry while the index is on a stalled disk", func(f *fixture) {
			f.write.IsRetry = true
			f.findError = errors.Join(protocol.Errorf(protocol.Unavailable, ""), diskqueue.ErrStalled)
		}, protocol.Unavailable},
		{"pinned retry on a full chain after a seal", func(f *fixture) {
			f.write.IsRetry, f.write.IsPinned, f.spaceLevel = true, true, protocol.SpaceFull
			f.view.Replica.Seal()
		}, protocol.WrongEpoch},
		{"retry with an original", func(f *fixture) { asRetry(f) }, deduplicated},
		{"retry with an original in another prefix", func(f *fixture) { asRetry(f).Name = "other/" + f.file }, submitted},
		{"retry with another length", func(f *fixture) { asRetry(f).Length++ }, protocol.InvalidArgument},
		{"retry with a colliding checksum", func(f *fixture) { asRetry(f); f.compareError = lookup.ErrOtherBytes }, protocol.InvalidArgument},
		{"retry in an unconfirmed epoch", func(f *fixture) { asRetry(f); f.confirmError = protocol.Errorf(protocol.WrongEpoch, "") }, protocol.WrongEpoch},
		{"retry whose original a member lacks", func(f *fixture) { asRetry(f); f.fillError = errors.New("disk failed") }, protocol.Unavailable},
		{"retry after its acknowledgment", func(f *fixture) { f.write.IsRetry, f.write.Acknowledged = true, 5 }, protocol.Unavailable},
		{"retry while its first attempt is uncommitted", func(f *fixture) { submitFirstAttempt(f, 0); asRetry(f) }, transport.ErrTimeout},
		{"retry while another first attempt is uncommitted", func(f *fixture) { submitFirstAttempt(f, 1); asRetry(f) }, deduplicated},
		{"first attempt after its retry", func(f *fixture) { f.head.attempts.fenceFirstAttempts(f.head.Runtime, &f.write) }, protocol.Unavailable},
		{"first attempt after a retry of its ID under another prefix", func(f *fixture) {
			foreign := f.write
			foreign.Name = "other"
			f.head.attempts.fenceFirstAttempts(f.head.Runtime, &foreign)
		}, submitted},
		{"retry after an acknowledgment from another scope", func(f *fixture) {
			foreign := f.write
			foreign.Scopes, foreign.Acknowledged = []string{"other"}, 1<<40
			f.head.acknowledgments.recordAcknowledgment(&foreign)
			f.write.IsRetry = true
		}, submitted},

		{"write inside a reservation", asReservedWrite, submitted},
		{"write beyond a reservation", func(f *fixture) { asReservedWrite(f); f.write.Offset++ }, protocol.InvalidArgument},
		{"repeated write", func(f *fixture) { asReservedWrite(f); f.storeCopy(protocol.QueryChunks) }, deduplicated},
		{"write over another", func(f *fixture) { asReservedWrite(f); f.storeCopy(protocol.QueryChunks).Request.Sequence++ }, protocol.Written},
		{"write whose range is not provably free", func(f *fixture) { asReservedWrite(f); f.findError = protocol.Unavailable }, protocol.Unavailable},

		{"new object", asObject, submitted},
		{"repeated object", func(f *fixture) { asObject(f); f.storeCopy(protocol.QueryObject) }, deduplicated},
		{"existing object", func(f *fixture) { asObject(f); f.storeCopy(protocol.QueryObject).Request.Sequence++ }, protocol.Written},
		{"object whose name is not provably free", func(f *fixture) { asObject(f); f.findError = protocol.Unavailable }, protocol.Unavailable},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			f := newFixture(t)
			testCase.prepare(f)
			reply, err := servertest.Call(t, func(request *transport.Request) {
				f.write.Request = request
				f.head.Handle(&f.write)
			})
			servertest.ExpectError(t, err, testCase.expected)
			if !errors.Is(err, submitted) && (f.write.claim != nil || f.write.firstAttempt.bucket != nil) {
				t.Error("the answered write still blocks its retries, expected it to have released its claim and its first attempt")
			}
			if err != nil {
				return
			}
			var actual protocol.Receipt
			testutil.RequireNoError(t, actual.Decode(reply))
			expected := protocol.Receipt{File: f.file, Length: 4, Checksum: f.write.Checksum, Copies: 2}
			if actual != expected {
				t.Errorf("receipt = %+v, expected %+v", actual, expected)
			}
		})
	}
}

func TestOutcomeIsAbsentOnlyWithProof(t *testing.T) {
	for findError, expected := range map[error]error{nil: protocol.NotFound, protocol.Unavailable: protocol.Unavailable} {
		servertest.RunCase(t, expected.Error(), func(t *testing.T) {
			f := newFixture(t)
			f.findError = findError
			_, err := f.head.Compare(new(transport.Request), &protocol.CompareRequest{Target: protocol.CompareOutcome, Name: manifest.FormatBlobPrefix("object")}, nil, true)
			servertest.ExpectError(t, err, expected)
		})
	}
}

// The replica commits nothing, so only its seal decides an attempt.
func TestOutcomeQueriesWaitForEveryKindOfAttempt(t *testing.T) {
	for name, isRetry := range map[string]bool{"first attempt": false, "retry": true} {
		servertest.RunCase(t, name, func(t *testing.T) {
			f := newFixture(t)
			f.write.Name, f.write.IsRetry = manifest.FormatBlobPrefix("object"), isRetry
			query := &protocol.CompareRequest{Target: protocol.CompareOutcome, Name: f.write.Name, Request: f.write.Record.Request}
			_, err := servertest.Call(t, func(request *transport.Request) {
				f.write.Request = request
				f.head.Handle(&f.write)
			})
			servertest.ExpectError(t, err, transport.ErrTimeout)
			results := make(chan error, 2)
			for range cap(results) {
				go func() {
					_, err := f.head.Compare(new(transport.Request), query, nil, true)
					results <- err
				}()
			}
			if synctest.Wait(); len(results) > 0 {
				t.Fatalf("a query returned %v before the seal, expected it to wait", <-results)
			}
			f.view.Replica.Seal()
			if synctest.Wait(); len(results) < cap(results) {
				t.Fatalf("%d queries returned after the seal, expected %d", len(results), cap(results))
			}
			for range cap(results) {
				servertest.ExpectError(t, <-results, batcher.ErrSealed)
			}
		})
	}
}

func TestRetryWaitsForEachOfItsFirstAttemptsAndNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := newAttemptHistory()
		var retry, otherSequence, otherPrefix Write
		otherSequence.Record.Request.Sequence, otherPrefix.Name = 1, "other"
		firstAttempts := []*Write{{}, {}, {}}
		// They are released from the middle of their list, its start and its end.
		for _, write := range []*Write{firstAttempts[2], &otherSequence, firstAttempts[0], firstAttempts[1], &otherPrefix} {
			history.admitFirstAttempt(write)
		}
		returned := make(chan struct{}, 1)
		go func() {
			history.fenceFirstAttempts(platform.System{}, &retry)
			returned <- struct{}{}
		}()
		for releasedCount, write := range firstAttempts {
			synctest.Wait()
			if len(returned) > 0 {
				t.Fatalf("the retry proceeded after %d completions, expected %d", releasedCount, len(firstAttempts))
			}
			write.firstAttempt.release()
			write.firstAttempt.release()
		}
		<-returned
	})
}

func TestAcknowledgmentOfAKnownWriterDoesNotAllocate(t *testing.T) {
	table, write := newAcknowledgmentTable(), &Write{Scopes: []string{"lab1"}}
	allocationCount := testing.AllocsPerRun(100, func() {
		write.Acknowledged++
		table.recordAcknowledgment(write)
	})
	if allocationCount != 0 {
		t.Errorf("allocations per acknowledgment = %v, expected 0", allocationCount)
	}
}

func TestAcknowledgmentTableKeepsTheRecentWritersAndIsBounded(t *testing.T) {
	table := newAcknowledgmentTable()
	newWrite := func(index int, acknowledged uint64) *Write {
		write := &Write{}
		binary.LittleEndian.PutUint64(write.Record.Request.Writer[:], uint64(index))
		write.Record.Request.Sequence, write.Acknowledged = 9, acknowledged
		return write
	}
	const writerCount = 3 * attemptHistorySize
	for index := 1; index <= writerCount; index++ {
		table.recordAcknowledgment(newWrite(index, 9))
		// Writer 0 stays recent by delayed reports of a lower sequence.
		if index%1000 == 1 {
			table.recordAcknowledgment(newWrite(0, max(9/uint64(index), 1)))
		}
	}
	for index := writerCount - attemptHistorySize; index <= writerCount; index++ {
		if !table.isAcknowledged(newWrite(index, 0)) {
			t.Fatalf("writer %d of %d is forgotten, expected the last %d", index, writerCount, attemptHistorySize)
		}
	}
	if isActiveKept, isIdleKept := table.isAcknowledged(newWrite(0, 0)), table.isAcknowledged(newWrite(1, 0)); !isActiveKept || isIdleKept {
		t.Errorf("is_active_kept=%t is_idle_kept=%t, expected true and false", isActiveKept, isIdleKept)
	}
}

func BenchmarkRecordAcknowledgment(b *testing.B) {
	table, write := newAcknowledgmentTable(), &Write{Scopes: []string{"lab1"}}
	b.ReportAllocs()
	for b.Loop() {
		write.Acknowledged++
		write.Record.Request.Writer[0]++
		table.recordAcknowledgment(write)
	}
}
