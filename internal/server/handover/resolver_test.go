package handover

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// replyToQueries returns a server that answers each query after delay.
func replyToQueries(delay time.Duration, answer func(protocol.FrozenQuery) protocol.FrozenAnswer) servertest.Handler {
	return func(request *transport.Request) {
		var frozen protocol.FrozenRequest
		if err := frozen.Decode(request.Body.Bytes); err != nil {
			request.Fail(err)
			return
		}
		var body []byte
		for _, query := range frozen.Queries {
			body = new(answer(query)).Append(body)
		}
		time.AfterFunc(delay, func() { request.Reply(body, nil) })
	}
}

func TestConsultNeedsEveryEarlierOwnerForAnAbsence(t *testing.T) {
	replyWith := func(delay time.Duration, outcome protocol.FrozenOutcome, code protocol.Code) servertest.Handler {
		return replyToQueries(delay, func(protocol.FrozenQuery) protocol.FrozenAnswer {
			return protocol.FrozenAnswer{Outcome: outcome, Failure: &protocol.Error{Code: code}}
		})
	}
	absent, present, forwarded := replyWith(0, protocol.FrozenAbsent, ""), replyWith(0, protocol.FrozenPresent, ""), replyWith(0, protocol.FrozenForwarded, "")
	latePresent, silent := replyWith(time.Second, protocol.FrozenPresent, ""), replyWith(consultTimeout+time.Second, protocol.FrozenAbsent, "")
	unproven, lost := replyWith(0, protocol.FrozenFailed, protocol.Unavailable), replyWith(0, protocol.FrozenFailed, protocol.DataLost)
	supersedable := replyWith(0, protocol.FrozenSupersedable, "")
	type handlers = map[string]servertest.Handler
	for _, testCase := range []struct {
		name            string
		isKey           bool
		handlers        handlers
		expectedOutcome protocol.FrozenOutcome
		expectedChain   uint32
		expectedError   error
	}{
		{"absent on both", false, handlers{"a1": absent, "c2": absent}, protocol.FrozenAbsent, 1, nil},
		{"waived on one", false, handlers{"a1": absent, "c2": replyWith(0, protocol.FrozenWaived, "")}, protocol.FrozenWaived, 2, nil},
		{"restored and written again", false, handlers{"a1": supersedable, "a2": latePresent}, protocol.FrozenPresent, 2, nil},
		{"restored, while a later owner is unreachable", false, handlers{"a1": supersedable}, 0, 0, protocol.Unavailable},
		{"restored key that was bound again", true, handlers{"a1": supersedable, "a2": latePresent}, protocol.FrozenPresent, 2, nil},
		{"restored on both", true, handlers{"a1": supersedable, "a2": supersedable}, protocol.FrozenSupersedable, 2, nil},
		{"one unreachable", false, handlers{"a1": absent}, 0, 0, protocol.Unavailable},
		{"one silent", false, handlers{"a1": absent, "a2": silent, "b2": silent}, 0, 0, protocol.Unavailable},
		{"one without proof", false, handlers{"a1": absent, "a2": unproven}, 0, 0, protocol.Unavailable},
		{"one with a lost index", false, handlers{"a1": absent, "a2": lost}, 0, 0, protocol.DataLost},
		{"proof from a third server", false, handlers{"a1": absent, "a2": unproven, "b2": silent, "c2": absent}, protocol.FrozenAbsent, 1, nil},
		{"object, while another is unreachable", false, handlers{"b2": latePresent}, protocol.FrozenPresent, 2, nil},
		{"key, while an earlier one is unreachable", true, handlers{"b2": present}, 0, 0, protocol.Unavailable},
		{"key on both", true, handlers{"a1": latePresent, "a2": present}, protocol.FrozenPresent, 1, nil},
		{"forward and binding", true, handlers{"a1": forwarded, "a2": latePresent}, protocol.FrozenPresent, 2, nil},
		{"forward", true, handlers{"a1": absent, "a2": forwarded}, protocol.FrozenForwarded, 2, nil},
		{"forward, while another is unreachable", true, handlers{"a1": forwarded}, 0, 0, protocol.Unavailable},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			f := newFixture(t)
			f.handlers = testCase.handlers
			query := protocol.FrozenQuery{Name: "name"}
			if testCase.isKey {
				query.Key = record.Digest{1}
			}
			actual, err := NewResolver(f.buildConfig()).Consult([]cluster.Tenure{{Chain: 1}, {Chain: 2}}, query, false)
			servertest.ExpectError(t, err, testCase.expectedError)
			if actual.Outcome != testCase.expectedOutcome || actual.Chain != testCase.expectedChain {
				t.Errorf("finding = %+v, expected outcome %d of chain %d", actual, testCase.expectedOutcome, testCase.expectedChain)
			}
			time.Sleep(2 * consultTimeout)
		})
	}
}

func TestConcurrentQueriesShareRequests(t *testing.T) {
	servertest.RunCase(t, "1000 queries", func(t *testing.T) {
		f := newFixture(t)
		var requestCount atomic.Int32
		reply := replyToQueries(time.Millisecond, func(query protocol.FrozenQuery) protocol.FrozenAnswer {
			return protocol.FrozenAnswer{Outcome: protocol.FrozenPresent, Manifest: []byte(query.Name)}
		})
		f.handlers["a1"] = func(request *transport.Request) { requestCount.Add(1); reply(request) }
		resolver := NewResolver(f.buildConfig())
		var group sync.WaitGroup
		for number := range 1000 {
			group.Go(func() {
				name := fmt.Sprint(number)
				if actual, err := resolver.Consult([]cluster.Tenure{{Chain: 1}}, protocol.FrozenQuery{Name: name}, false); err != nil || string(actual.Manifest) != name {
					t.Errorf("finding for %q = %+v, %v; expected its own answer", name, actual, err)
				}
			})
		}
		group.Wait()
		if actual := requestCount.Load(); actual > 6 {
			t.Errorf("request count = %d, expected at most 6", actual)
		}
	})
}

func TestAnswerNeedsTheFreezeAndAProof(t *testing.T) {
	for _, testCase := range []struct {
		name                              string
		checksumOffset                    uint64
		lacksMap, isWaived, needsManifest bool
		findError                         error
		key                               record.Digest
		expectedOutcome                   protocol.FrozenOutcome
	}{
		{name: "proven", expectedOutcome: protocol.FrozenAbsent},
		{name: "waived for a write", isWaived: true, expectedOutcome: protocol.FrozenAbsent},
		{name: "waived for a read", isWaived: true, needsManifest: true, expectedOutcome: protocol.FrozenWaived},
		{name: "another history", checksumOffset: 1},
		{name: "no cluster map", lacksMap: true},
		{name: "unproven object", findError: protocol.Unavailable, expectedOutcome: protocol.FrozenFailed},
		{name: "unproven key", findError: protocol.Unavailable, key: record.Digest{1}, expectedOutcome: protocol.FrozenFailed},
	} {
		servertest.RunCase(t, testCase.name, func(t *testing.T) {
			f := newFixture(t)
			f.findError, f.hasUnidentifiedLoss = testCase.findError, testCase.isWaived
			if testCase.lacksMap {
				f.clusterMap = nil
			}
			frozen := &protocol.FrozenRequest{End: f.view.Projection.ID(), NeedsManifest: testCase.needsManifest, Queries: []protocol.FrozenQuery{{Name: "name", Key: testCase.key}}}
			frozen.End.Checksum += testCase.checksumOffset
			body, _ := servertest.Call(t, func(request *transport.Request) { NewResolver(f.buildConfig()).Answer(request, frozen) })
			if answers, _ := protocol.DecodeFrozenAnswers(body, 1); answers[0].Outcome != testCase.expectedOutcome {
				t.Errorf("answer = %+v, expected outcome %d", answers[0], testCase.expectedOutcome)
			}
		})
	}
}

func TestOnlyAnEmptyDirectorySavesTheRequest(t *testing.T) {
	outcomes := map[string]protocol.FrozenOutcome{"lab/": protocol.FrozenPresent, "lab/new/": protocol.FrozenAbsent, "lab/old/": protocol.FrozenPresent, "lab/unproven/": protocol.FrozenFailed}
	for _, testCase := range []struct {
		query    protocol.FrozenQuery
		expected protocol.FrozenOutcome
	}{
		{protocol.FrozenQuery{Name: "lab/new/deep/object"}, protocol.FrozenAbsent},
		{protocol.FrozenQuery{Name: "lab/new/prefix", Key: record.Digest{1}}, protocol.FrozenPresent},
		{protocol.FrozenQuery{Name: "lab/new"}, protocol.FrozenPresent},
		{protocol.FrozenQuery{Name: "lab/old/object"}, protocol.FrozenPresent},
		{protocol.FrozenQuery{Name: "lab/unproven/object"}, protocol.FrozenPresent},
		{protocol.FrozenQuery{Name: "lab/late/object"}, protocol.FrozenPresent},
	} {
		servertest.RunCase(t, testCase.query.Name, func(t *testing.T) {
			f := newFixture(t)
			// The server finds every object and key, so an absence shows that it was not asked.
			f.handlers["a1"] = replyToQueries(time.Millisecond, func(query protocol.FrozenQuery) protocol.FrozenAnswer {
				return protocol.FrozenAnswer{Outcome: cmp.Or(outcomes[query.Name], protocol.FrozenPresent), Failure: &protocol.Error{}}
			})
			resolver, tenures := NewResolver(f.buildConfig()), []cluster.Tenure{{Chain: 1, End: cluster.EpochID{Number: 2}}}
			resolver.findLink(tenures[0]).directories.Add("lab/late/", directoryPending)
			var actual Finding
			for _, query := range []protocol.FrozenQuery{{Name: "lab/new/a"}, {Name: "lab/new/b"}, testCase.query, testCase.query} {
				actual, _ = resolver.Consult(tenures, query, false) // A failure has no outcome.
				time.Sleep(time.Second)
			}
			if actual.Outcome != testCase.expected {
				t.Errorf("finding = %+v, expected outcome %d", actual, testCase.expected)
			}
			// The directories of the present owner can still change.
			for range 3 {
				if actual, _ = resolver.Consult([]cluster.Tenure{{Chain: 1}}, testCase.query, false); actual.Outcome != protocol.FrozenPresent {
					t.Errorf("finding of the open tenure = %+v, expected its server's answer", actual)
				}
				time.Sleep(time.Second)
			}
		})
	}
}
