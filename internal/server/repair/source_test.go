package repair

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/testing/servertest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// memorySource is a Source without a connection or packs.
type memorySource struct {
	data    []byte
	fetched rangeset.Set
}

func (*memorySource) Name() string { return "memory" }

func (s *memorySource) ListHoldings(cluster.EpochID) rangeset.Set {
	return rangeset.Set{{End: uint64(len(s.data))}}
}

func (*memorySource) ListPacks(protocol.PackListRequest) (protocol.PackListResponse, error) {
	return protocol.PackListResponse{}, nil
}

func (s *memorySource) StartLogFetch(request protocol.FetchRequest) PendingFetch {
	s.fetched = s.fetched.Add(request.Range)
	return finishedFetch{data: s.data[request.Range.Start:request.Range.End]}
}

func (*memorySource) StartPackFetch(protocol.PackFetchRequest) PendingFetch {
	return finishedFetch{err: protocol.Errorf(protocol.Unavailable, "the source has no packs")}
}

type finishedFetch struct {
	data []byte
	err  error
}

func (f finishedFetch) Wait(time.Duration) (*buffer.Buffer, error) {
	if f.err != nil {
		return nil, f.err
	}
	return buffer.Copy(f.data), nil
}

func (finishedFetch) Abandon() {}

// fixedEpochs has one view.
type fixedEpochs struct {
	Epochs
	view *epoch.View
}

func (e fixedEpochs) View() *epoch.View { return e.view }

// sealLog makes length bytes of testLog visible.
func (m *target) sealLog(length uint64) {
	second := servertest.NewProjection(testProjection, []cluster.Seal{{Epoch: 1, Length: length}}, "source")
	m.Epochs = fixedEpochs{view: &epoch.View{History: servertest.NewHistory(m.t, testProjection, second), Projection: second}}
}

func TestFallbackSuppliesOnlyWhatThePeersLack(t *testing.T) {
	peer := newSource(6)
	fallback := &memorySource{data: peer.data}
	whole := rangeset.Range{End: uint64(len(peer.data))}
	peer.data = peer.data[:peer.batches[4].Offset]
	runTarget(t, peer, func(m *target) {
		m.ListFallbackSources = func() []Source { return []Source{fallback} }
		m.sealLog(whole.End)
		for m.repairDeficit() {
		}
		if actual := m.Held(testLog); !actual.Contains(whole) {
			t.Errorf("held ranges = %v, expected %v", actual, whole)
		}
		if expected := peer.listHoldings().Gaps(whole); !slices.Equal(fallback.fetched, expected) {
			t.Errorf("ranges fetched from the fallback = %v, expected %v", fallback.fetched, expected)
		}
	})
}

func TestFillForASealIgnoresFallbacks(t *testing.T) {
	peer := newSource(2)
	fallback := &memorySource{data: peer.data}
	missing := peer.batches[1].Range()
	peer.data = peer.data[:missing.Start]
	runTarget(t, peer, func(m *target) {
		m.ListFallbackSources = func() []Source { return []Source{fallback} }
		err := m.AnswerFill(protocol.FillRequest{LogRange: protocol.LogRange{Log: testLog, Range: missing}})
		if !errors.Is(err, protocol.DataLost) || len(fallback.fetched) > 0 {
			t.Errorf("error = %v after fetching %v from the fallback, expected data_lost and no fetch", err, fallback.fetched)
		}
	})
}
