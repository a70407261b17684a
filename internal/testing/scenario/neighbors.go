package scenario

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/bench"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/testing/scenario/faultproxy"
)

const (
	slowNeighborCount = 200
	bulkNeighborCount = 4
	// slowBytesPerSecond is the rate of each slow neighbor.
	slowBytesPerSecond = 10e3
	// The measured clients have a link that sets their normal latency and rate. The disks of
	// the bulk uploads are slower, and the bulk downloads share the link.
	measuredLinkBytesPerSecond = 25e6
	measuredLinkDelay          = 2 * time.Millisecond
	bulkDiskBytesPerSecond     = 20e6
	largeTransferBytes         = 32 << 20
)

// neighborFunc makes one transfer of content, which storedObject also holds.
type neighborFunc func(ctx context.Context, n neighbor, content []byte) error

// neighbor is a client of the isolated group that competes with the measured clients.
type neighbor struct {
	index  int
	client *client.Client
	// stored is a blob of the maximum size.
	stored     client.Receipt
	httpClient *http.Client
	gatewayURL string
}

// neighborPace is how fast the neighbors transfer.
type neighborPace string

const (
	// Stalled neighbors start as slow ones, and then neither send nor receive a byte.
	paceStalled neighborPace = "stalled"
	paceSlow    neighborPace = "slow"
	paceBulk    neighborPace = "bulk"
)

func listNeighborCases() (cases []Case) {
	for _, pace := range []neighborPace{paceStalled, paceSlow, paceBulk} {
		cases = append(cases,
			Case{string(pace) + "-readers", prepareNeighbors(pace, readRanges, false)},
			Case{string(pace) + "-writers", prepareNeighbors(pace, appendLargestBlob, true)},
			Case{string(pace) + "-http-readers", prepareNeighbors(pace, downloadOverHTTP, false)},
			Case{string(pace) + "-http-writers", prepareNeighbors(pace, uploadOverHTTP, true)})
	}
	return cases
}

// readRanges reads 4 MiB at once. Half of the neighbors do so in small requests.
func readRanges(ctx context.Context, n neighbor, _ []byte) error {
	const totalBytes = 4 << 20
	requestBytes := []int64{64 << 10, totalBytes}[n.index%2]
	var reads errgroup.Group
	for offset := int64(0); offset < totalBytes; offset += requestBytes {
		reads.Go(func() error {
			_, err := n.client.Read(ctx, n.stored.File, n.stored.Offset+offset, requestBytes)
			return err
		})
	}
	return reads.Wait()
}

func appendLargestBlob(ctx context.Context, n neighbor, content []byte) error {
	_, err := n.client.Append(ctx, "neighbor", content[:client.MaxBlobBytes])
	return err
}

func downloadOverHTTP(ctx context.Context, n neighbor, _ []byte) error {
	return n.sendRequest(ctx, http.MethodGet, "/objects/"+storedObject, nil)
}

func uploadOverHTTP(ctx context.Context, n neighbor, content []byte) error {
	return n.sendRequest(ctx, http.MethodPut, fmt.Sprint("/objects/neighbor-", rand.Uint64()), content)
}

func (n neighbor) sendRequest(ctx context.Context, method, path string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, method, n.gatewayURL+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := n.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s %s: %s", method, path, response.Status)
	}
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

// prepareNeighbors returns a case that measures the service of other clients before and while neighbors repeat run.
func prepareNeighbors(pace neighborPace, run neighborFunc, isUpload bool) runFunc {
	return func(ctx context.Context, options Options, report *Report) error {
		if options.Secure {
			return fmt.Errorf("%w: the neighbors use plain HTTP", errUnsupported)
		}
		neighborCount := cmp.Or(options.Connections, slowNeighborCount)
		competitorCount := 1
		if pace == paceBulk {
			neighborCount = bulkNeighborCount
			competitorCount += bulkNeighborCount
		}
		options.Connections = 0 // The measured load keeps its own.
		duration := cmp.Or(options.Duration, 10*time.Second)
		layout := Layout{Chains: 1, HasSlowLinks: true, HasDirectPeers: true, HasLightWorkload: true, HasLoopDisks: pace == paceBulk && isUpload}
		return RunTestbed(ctx, options, layout, func(t *Testbed) error {
			content := history.GeneratePayload(1, largeTransferBytes)
			if _, err := t.admin.PutObject(ctx, storedObject, bytes.NewReader(content)); err != nil {
				return err
			}
			if err := t.limitNeighbors(pace, neighborCount); err != nil {
				return err
			}
			return t.measureServers(ctx, report, func() error {
				before, err := t.measureService(ctx, duration, content, isUpload)
				if err := cmp.Or(err, before.largeError, before.small.Err()); err != nil {
					return fmt.Errorf("without neighbors: %w", err)
				}
				stop, err := t.startNeighbors(ctx, pace, neighborCount, func(ctx context.Context, n neighbor) error { return run(ctx, n, content) })
				defer stop()
				if err != nil {
					return err
				}
				during, err := t.measureService(ctx, duration, content, isUpload)
				if err == nil {
					t.reportService(report, before, during, competitorCount)
				}
				return err
			})
		})
	}
}

func (t *Testbed) limitNeighbors(pace neighborPace, neighborCount int) error {
	servers := t.listServerProxies()
	measured := []string{OrdinaryClients}
	neighbors := []string{IsolatedClients}
	t.limitLink(measured, servers, faultproxy.NewLink(measuredLinkBytesPerSecond, measuredLinkDelay))
	t.limitLink(servers, append(measured, neighbors...), faultproxy.NewLink(measuredLinkBytesPerSecond, measuredLinkDelay))
	if pace != paceBulk {
		t.limitLink(neighbors, servers, faultproxy.NewLink(float64(neighborCount)*slowBytesPerSecond, 0))
		t.limitLink(servers, neighbors, faultproxy.NewLink(float64(neighborCount)*slowBytesPerSecond, 0))
	}
	if t.layout.HasLoopDisks {
		return t.limitDisks(bulkDiskBytesPerSecond)
	}
	return nil
}

// startNeighbors returns once the neighbors have had time to fill the servers' queues. They are not a fault.
// The caller calls stop, also after an error.
func (t *Testbed) startNeighbors(ctx context.Context, pace neighborPace, count int, run func(context.Context, neighbor) error) (stop func(), err error) {
	const rampTime, retryDelay = 3 * time.Second, time.Second
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	unblock := func() {}
	stop = func() {
		cancel()
		running.Wait()
		unblock()
	}
	stored, err := t.admin.Append(ctx, storedPrefix, history.GeneratePayload(2, client.MaxBlobBytes))
	if err != nil {
		return stop, err
	}
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: clientHosts[IsolatedClients]}}
	for index := range count {
		opened, err := t.OpenClient(IsolatedClients, 0)
		if err != nil {
			return stop, err
		}
		context.AfterFunc(ctx, func() { opened.Close() })
		n := neighbor{index, opened, stored, &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}, t.findGatewayURL()}
		running.Go(func() {
			for ctx.Err() == nil {
				if run(ctx, n) != nil {
					_ = platform.SleepContext(ctx, retryDelay) // The loop tests ctx.
				}
			}
		})
	}
	err = platform.SleepContext(ctx, rampTime)
	if pace == paceStalled {
		unblock = t.proxies.Apply(faultproxy.Partition([]string{IsolatedClients}, t.listServerProxies())...)
	}
	return stop, err
}

// service is what the measured clients got: first small appends and reads, then large transfers.
type service struct {
	small               bench.Result
	largeBytesPerSecond float64
	largeError          error
}

func (t *Testbed) measureService(ctx context.Context, duration time.Duration, content []byte, isUpload bool) (measured service, err error) {
	config := bench.Config{Profile: "4k", Connections: 8, Rate: 100, ReadFraction: 0.5, VerifyEvery: verifyInterval}
	measured.small, err = t.RunLoad(ctx, config, func(*bench.Load) error { return platform.SleepContext(ctx, duration) })
	if err != nil {
		return measured, err
	}
	start := time.Now()
	transferredBytes := 0
	for time.Since(start) < duration/2 && measured.largeError == nil {
		measured.largeError = t.transferLargeObject(ctx, content, isUpload)
		if measured.largeError == nil {
			transferredBytes += len(content)
		}
	}
	measured.largeBytesPerSecond = float64(transferredBytes) / time.Since(start).Seconds()
	if errors.Is(measured.largeError, errWrongContent) {
		return measured, measured.largeError
	}
	return measured, nil
}

func (t *Testbed) transferLargeObject(ctx context.Context, content []byte, isUpload bool) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if isUpload {
		_, err := t.admin.PutObject(ctx, fmt.Sprint("large/", rand.Uint64()), bytes.NewReader(content))
		return err
	}
	reader, err := t.admin.OpenObject(ctx, storedObject)
	if err != nil {
		return err
	}
	var downloaded bytes.Buffer
	err = reader.WriteRange(ctx, &downloaded, 0, reader.Size)
	if err == nil && !bytes.Equal(downloaded.Bytes(), content) {
		return errWrongContent
	}
	return err
}

// reportService takes the fair share of a large transfer to be its earlier rate divided by competitorCount.
func (t *Testbed) reportService(report *Report, before, during service, competitorCount int) {
	failedTransferCount := 0
	if during.largeError != nil {
		t.options.Logger.Warn("a large transfer failed", "error", during.largeError)
		failedTransferCount = 1
	}
	report.add(newFigure("failed_small_operations", during.small.Errors).atMost(0), newFigure("failed_large_transfers", failedTransferCount).atMost(0),
		newFigure("slowest_small_operation_s", max(during.small.MaxMilliseconds, during.small.ReadMaxMilliseconds)/1000).atMost(history.RecoveryTimeout.Seconds()),
		newFigure("normal_append_p99_ms", before.small.P99Milliseconds), newFigure("append_p99_ms", during.small.P99Milliseconds),
		newFigure("append_p99_ratio", during.small.P99Milliseconds/before.small.P99Milliseconds).atMost(2).markSpeed(),
		newFigure("normal_read_p99_ms", before.small.ReadP99Milliseconds), newFigure("read_p99_ms", during.small.ReadP99Milliseconds),
		newFigure("read_p99_ratio", during.small.ReadP99Milliseconds/before.small.ReadP99Milliseconds).atMost(2).markSpeed(),
		newFigure("normal_large_mb_per_s", before.largeBytesPerSecond/1e6),
		newFigure("large_of_fair_share", during.largeBytesPerSecond*float64(competitorCount)/before.largeBytesPerSecond).atLeast(0.8).markSpeed())
}
