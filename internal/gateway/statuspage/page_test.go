package statuspage

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const markup = `<img src=x onerror="alert(1)">`

// fakeSource is a healthy cluster whose heads each append 1,000 blobs of 13 kB per second.
type fakeSource struct {
	chainCount int
	start      time.Time
	// modify, if not nil, changes each status.
	modify    func(*client.Status)
	err       error
	callCount int
}

func (s *fakeSource) Status(context.Context) (client.Status, error) {
	s.callCount++
	if s.err != nil {
		return client.Status{}, s.err
	}
	if s.start.IsZero() {
		s.start = time.Now()
	}
	appendCount := uint64(time.Since(s.start).Milliseconds())
	status := client.Status{ClusterID: "test", Registry: []client.RegistryNode{{Name: "registry-0", Role: "voter"}}}
	for id := range s.chainCount {
		chain := client.ChainStatus{ID: id, Epoch: 1, Writable: true}
		for index, role := range []string{"head", "middle", "tail"} {
			report := client.ServerStatus{Name: fmt.Sprintf("server-%d", 3*id+index)}
			if role == "head" {
				report.Counters = protocol.Counters{Appends: appendCount, AppendedBytes: 13_000 * appendCount}
				report.AppendLatency.Buckets[4] = appendCount
			}
			status.Servers = append(status.Servers, report)
			chain.Members = append(chain.Members, client.MemberStatus{Name: report.Name, Role: role, MissingBytes: new(uint64)})
		}
		status.Chains = append(status.Chains, chain)
	}
	if s.modify != nil {
		s.modify(&status)
	}
	return status, nil
}

func (s *fakeSource) Epochs(context.Context, int) ([]*client.Projection, error) {
	return []*client.Projection{cluster.NewProjection(cluster.Configuration{Epoch: 1, Reason: markup, Members: []cluster.Member{{Name: markup}}})}, nil
}

func removeTail(chain *client.ChainStatus) {
	chain.Absent = []string{chain.Members[2].Name}
	chain.Members = chain.Members[:2]
}

func renderOverview(t *testing.T, page *Page) string {
	t.Helper()
	content, err := page.RenderOverview(nil)
	if err != nil {
		t.Errorf("RenderOverview: %v", err)
	}
	return string(content)
}

// expectInOrder checks that page contains each of expected, in that order.
func expectInOrder(t *testing.T, page string, expected ...string) {
	t.Helper()
	for _, text := range expected {
		var isFound bool
		_, page, isFound = strings.Cut(page, text)
		if !isFound {
			t.Fatalf("the page lacks %q at its position in %q", text, expected)
		}
	}
}

func TestFirstViewHasRates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		actual := renderOverview(t, New(&fakeSource{chainCount: 2}))
		expectInOrder(t, actual, "nothing to repair", "6 of 6 servers up", "2,000", "26 MB/s", "2.0 ms", "median 1.5 ms", "1,000", "13 MB/s")
	})
}

func TestRestartedServerAddsNoRate(t *testing.T) {
	var actual traffic
	previous := &protocol.ServerStatus{Incarnation: 1, Counters: protocol.Counters{Appends: 100}}
	actual.addServer(previous, &protocol.ServerStatus{Incarnation: 2, Counters: protocol.Counters{Appends: 5}}, time.Second)
	if actual != (traffic{}) {
		t.Errorf("traffic = %+v, expected none", actual)
	}
}

func TestProblemsComeFirstInLargeCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		degradeChains := func(status *client.Status) {
			for id := 100; id < 200; id++ {
				removeTail(&status.Chains[id])
			}
			status.Chains[7].Members[2].MissingBytes = new(uint64(5e9))
			status.Chains[7].RepairSeconds = new(600.0)
			status.Chains[332].ProvisionalSeals = []client.ProvisionalSeal{{Epoch: 4, PendingMembers: []string{"s"}, Commands: []string{"chainstore admin x"}}}
		}
		expectInOrder(t, renderOverview(t, New(&fakeSource{chainCount: 333, modify: degradeChains})), ">231<small> of 333")
		actual := renderOverview(t, New(&fakeSource{chainCount: 333, modify: func(status *client.Status) {
			degradeChains(status)
			status.Registry = append(status.Registry, client.RegistryNode{Name: "registry-1", Role: "unreachable"})
		}}))
		expectInOrder(t, actual,
			"Chain 332", "epoch 4 is provisional", "waits for s", "chainstore admin x", "no registry quorum",
			"Chain 100", "2 of 3 copies", "and 96 more", "server-23 is repairing, 5.0 GB of 0 B missing, about 10 min left",
			">0<small> of 333", "<table>", "?chain=332", "?chain=100", "?chain=199", `?chain=7"`, `?chain=0"`)
	})
}

func TestChainPageShowsBothClassesOfDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		page := New(&fakeSource{chainCount: 1, modify: func(status *client.Status) {
			status.Chains[0].Members[0].UnarchivedBytes = new(uint64(3e9))
			status.Servers[0].UnarchivedBytes = new(uint64(3e9))
			status.Servers[0].Disks = []protocol.DiskStatus{
				{State: protocol.DiskHealthy, TotalBytes: 100, AvailableBytes: 20},
				{State: protocol.DiskHealthy, TotalBytes: 100, AvailableBytes: 60, IsArchive: true},
			}
		}})
		actual, err := page.RenderChain(t.Context(), 0, nil)
		if err != nil {
			t.Fatal(err)
		}
		expectInOrder(t, string(actual), "80% full, with 3.0 GB not archived", "Unarchived", ">3.0 GB", ">log 80%<", ">40%<")
	})
}

func TestNamesStayText(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		page := New(&fakeSource{chainCount: 1, modify: func(status *client.Status) {
			chain := &status.Chains[0]
			status.ClusterID = markup
			status.Registry[0].Name = markup
			status.Unreachable = []string{markup}
			chain.Members[0].Name, chain.Reason, chain.Alarms = markup, markup, []string{markup}
			status.Servers[0].Name = markup
			status.Servers[0].Disks = []protocol.DiskStatus{{ID: markup, Path: markup, State: protocol.DiskFailed}}
		}})
		chainPage, err := page.RenderChain(t.Context(), 0, nil)
		if err != nil {
			t.Fatal(err)
		}
		for _, actual := range []string{renderOverview(t, page), string(chainPage)} {
			if strings.Contains(actual, "<img") || strings.Contains(actual, `"alert(`) || !strings.Contains(actual, "&lt;img") {
				t.Errorf("markup is not escaped in:\n%s", actual[strings.Index(actual, "<body"):strings.Index(actual, "<script>")])
			}
		}
		if _, err := page.RenderChain(t.Context(), 1, nil); !errors.Is(err, protocol.InvalidArgument) {
			t.Errorf("RenderChain(1) = %v, expected %v", err, protocol.InvalidArgument)
		}
	})
}

func TestViewersShareSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &fakeSource{chainCount: 2}
		page := New(source)
		expectCallCount := func(delay time.Duration, expected int) {
			t.Helper()
			time.Sleep(delay)
			var viewers sync.WaitGroup
			for range 20 {
				viewers.Go(func() { renderOverview(t, page) })
			}
			viewers.Wait()
			if source.callCount != expected {
				t.Errorf("after %v: %d calls of Status, expected %d", delay, source.callCount, expected)
			}
		}
		expectCallCount(0, 2)
		expectCallCount(cacheDuration/2, 2)
		expectCallCount(cacheDuration, 3)
		expectCallCount(2*maxRateInterval, 5)
	})
}

func TestFailedSampleReplacesHealthyPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &fakeSource{chainCount: 2}
		page := New(source)
		renderOverview(t, page)
		source.err = errors.New("no server answered")
		time.Sleep(2 * cacheDuration)
		actual := renderOverview(t, page)
		expectInOrder(t, actual, "data-refresh-seconds", "no server answered")
		if strings.Contains(actual, "✓") {
			t.Error("the page still reports health")
		}
	})
}
