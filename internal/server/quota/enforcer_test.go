package quota

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// testChain is a chain with one server, which commits every admitted write at once.
type testChain struct {
	*Enforcer
	storedBytes                          atomic.Uint64
	isDown, isCountIncomplete, isStandby atomic.Bool
}

func (c *testChain) write(prefix string, sizeBytes uint64) *protocol.Error {
	refusal := c.Admit(prefix, false, sizeBytes)
	if refusal == nil {
		c.storedBytes.Add(sizeBytes)
	}
	return refusal
}

func (c *testChain) countUsage(names []string) (usages []protocol.QuotaUsage) {
	for _, name := range names {
		usage := protocol.QuotaUsage{Name: name, IsLowerBound: c.isCountIncomplete.Load()}
		if !usage.IsLowerBound {
			usage.Bytes = c.storedBytes.Load()
		}
		usages = append(usages, usage)
	}
	return usages
}

func startChains(t *testing.T, chainCount int, quotas ...cluster.Quota) []*testChain {
	tasks := platform.NewTaskGroup(platform.System{})
	t.Cleanup(func() {
		tasks.Stop()
		tasks.Wait()
	})
	m := &cluster.Map{Quotas: quotas}
	var chains []*testChain
	chainsByServer := map[string]*testChain{}
	fetchReport := func(server cluster.Server) (protocol.QuotaReport, error) {
		if chain := chainsByServer[server.Name]; !chain.isDown.Load() {
			return chain.Report(), nil
		}
		return protocol.QuotaReport{}, protocol.Unavailable
	}
	for id := range uint32(chainCount) {
		chain := &testChain{}
		chain.Enforcer = &Enforcer{Config: Config{
			Runtime: tasks, ClusterMap: func() *cluster.Map { return m }, FindRole: func() (uint32, bool) { return id, !chain.isStandby.Load() },
			CountUsage: chain.countUsage, FetchReport: fetchReport,
		}}
		m.AddChain([]cluster.Server{{Name: fmt.Sprint(id)}})
		chains, chainsByServer[fmt.Sprint(id)] = append(chains, chain), chain
	}
	for _, chain := range chains {
		tasks.Go(chain.RunCounts)
		tasks.Go(chain.RunExchange)
	}
	synctest.Wait()
	return chains
}

func TestQuotaCoversTheNamesThatUsageCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := startChains(t, 1, cluster.Quota{Name: "lab1", Bytes: 10}, cluster.Quota{Name: "lab2/camera", Bytes: 10})[0]
		for _, prefix := range []string{"lab1/sequencer", "lab2/camera/run"} {
			if first, last := chain.write(prefix, 9), chain.write(prefix, 5); first != nil || last != nil {
				t.Fatalf("writes to %q below the quota = %v and %v, expected no refusal", prefix, first, last)
			}
		}
		for _, testCase := range []struct {
			name                string
			isObject, isRefused bool
		}{
			{"lab1", false, true}, {"lab1/other/run", false, true}, {"lab1/frame.tif", true, true}, {manifest.FormatBlobPrefix("lab1/frame.tif"), false, true},
			{"lab2/camera", false, true}, {"lab2/camera/frame.tif", true, true}, {manifest.FormatBlobPrefix("lab2/camera/frame.tif"), false, true},
			{"lab10", false, false}, {"lab2", false, false}, {"lab2/camera2", false, false}, {"lab2/camera", true, false},
		} {
			refusal := chain.Admit(testCase.name, testCase.isObject, 1)
			if (refusal != nil) != testCase.isRefused || refusal != nil && !errors.Is(refusal, protocol.QuotaExceeded) {
				t.Errorf("Admit(%q, isObject=%t) = %v, expected isRefused=%t", testCase.name, testCase.isObject, refusal, testCase.isRefused)
			}
		}
	})
}

func TestSizeLimitHoldsAcrossChainsWithinItsOvershoot(t *testing.T) {
	const limitBytes, blobBytes, blobsPerSecond = 1_000_000, 1000, 100
	for _, chainCount := range []int{1, 3, 10} {
		synctest.Test(t, func(t *testing.T) {
			chains := startChains(t, chainCount, cluster.Quota{Name: "lab", Bytes: limitBytes})
			var storedBytes int
			for index := range 20 * blobsPerSecond {
				if chains[index%chainCount].write("lab", blobBytes) == nil {
					storedBytes += blobBytes
				}
				time.Sleep(time.Second / blobsPerSecond)
			}
			if maxBytes := limitBytes + (chainCount+blobsPerSecond)*blobBytes; storedBytes < limitBytes || storedBytes > maxBytes {
				t.Errorf("chainCount=%d: %d bytes were stored, expected %d to %d", chainCount, storedBytes, limitBytes, maxBytes)
			}
		})
	}
}

func TestUnknownUsageKeepsItsLastValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chains := startChains(t, 2, cluster.Quota{Name: "lab", Bytes: 100})
		if first, second := chains[0].write("lab", 50), chains[1].write("lab", 50); first != nil || second != nil {
			t.Fatalf("writes below the quota = %v and %v, expected no refusal", first, second)
		}
		time.Sleep(2 * time.Second)
		chains[0].isCountIncomplete.Store(true)
		chains[1].isDown.Store(true)
		time.Sleep(time.Minute)
		if chains[0].write("lab", 1) == nil {
			t.Error("a write past the quota was admitted while no count was exact")
		}
	})
}

func TestNewHeadKnowsTheUsageOfTheOtherChains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chains := startChains(t, 2, cluster.Quota{Name: "lab", Bytes: 100})
		chains[0].isStandby.Store(true)
		chains[1].storedBytes.Store(100)
		time.Sleep(10 * time.Second)
		chains[1].isDown.Store(true)
		chains[0].isStandby.Store(false)
		if chains[0].write("lab", 1) == nil {
			t.Error("a new head admitted a write past the quota")
		}
	})
}

func TestQuotaOfABlobPrefixLeavesThatOfItsLab(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := startChains(t, 1, cluster.Quota{Name: "lab", Bytes: 1}, cluster.Quota{Name: manifest.FormatBlobPrefix("lab"), Bytes: 100})[0]
		if first, second := chain.write("lab/camera", 1), chain.write("lab/camera", 1); first != nil || second == nil {
			t.Errorf("writes = %v and %v, expected a refusal of the second", first, second)
		}
	})
}

func TestRateIsSharedByTheBusyChains(t *testing.T) {
	const limit, blobBytes, measuredSeconds = 1_000_000, 10_000, 30
	for _, testCase := range []struct {
		chainCount, busyCount, blobsPerSecond int
	}{{1, 1, 1000}, {10, 1, 1000}, {10, 5, 1000}, {10, 10, 200}, {10, 1, 90}, {10, 10, 90}} {
		synctest.Test(t, func(t *testing.T) {
			chains := startChains(t, testCase.chainCount, cluster.Quota{Name: "lab", BytesPerSecond: limit})
			offer := func(seconds int) (admittedBytes int) {
				for index := range seconds * testCase.blobsPerSecond {
					switch refusal := chains[index%testCase.busyCount].write("lab", blobBytes); {
					case refusal == nil:
						admittedBytes += blobBytes
					case refusal.Code != protocol.Overloaded || refusal.RetryAfterMilliseconds == 0 || refusal.RetryAfterMilliseconds > 1001:
						t.Fatalf("refusal = %+v, expected Overloaded with a delay of up to a second", refusal)
					}
					time.Sleep(time.Second / time.Duration(testCase.blobsPerSecond))
				}
				return admittedBytes
			}
			offer(15)
			actual, expected := offer(measuredSeconds)/measuredSeconds, min(limit, testCase.blobsPerSecond*blobBytes)
			if actual < expected*98/100 || actual > expected*102/100 {
				t.Errorf("%+v: %d bytes per second were admitted, expected %d", testCase, actual, expected)
			}
		})
	}
}

func BenchmarkAdmit(b *testing.B) {
	for name, quotas := range map[string][]cluster.Quota{"none": nil, "matching": {{Name: "lab", Bytes: 1 << 60, BytesPerSecond: 1 << 60}}} {
		b.Run(name, func(b *testing.B) {
			e := &Enforcer{Config: Config{Runtime: platform.NewTaskGroup(platform.System{})}}
			e.installQuotas(quotas, time.Second)
			b.ReportAllocs()
			for b.Loop() {
				_ = e.Admit("lab/camera/run", false, 4096)
			}
		})
	}
}
