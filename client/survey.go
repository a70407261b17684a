package client

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// surveyTimeout is how long a request to many servers waits for the silent ones.
	surveyTimeout = 800 * time.Millisecond
	// A survey has at most surveyConcurrency requests in flight, not counting those older
	// than surveySlotTimeout. A thousand TLS handshakes at once would all time out.
	surveyConcurrency = 64
	surveySlotTimeout = 200 * time.Millisecond
	// registryReporterCount is the number of servers that are asked about the registry.
	registryReporterCount = 3
	// mapSampleSize is the number of servers that ClusterMap asks.
	mapSampleSize = 16
)

// computeSurveyTimeout lengthens surveyTimeout for a slow link or name server. The last poll may have
// needed one round trip, whereas a request on a new connection needs three.
func (c *Client) computeSurveyTimeout() time.Duration {
	return max(surveyTimeout, min(4*c.topology.mapPoller.getAnswerDuration(), platform.MaxLinkDelay))
}

// surveyResult is the outcome of a survey at one server.
type surveyResult[T any] struct {
	response T
	err      error
	// isInterrupted is true if the operation was stopped, or expired before the server had surveySlotTimeout to respond.
	isInterrupted bool
}

// surveyServers sends one request to each address, and waits for the silent ones until
// surveyTimeout after the last request. onResponse may be nil. It is called for each
// successful response.
func surveyServers[T any](o *operation, addresses []string, requestType protocol.Type, body []byte, onResponse func(index int)) []surveyResult[T] {
	c := o.client
	results := make([]surveyResult[T], len(addresses))
	calls := make([]pooledCall, 0, len(addresses))
	var deadline time.Time
	for finishedCount := 0; finishedCount < len(addresses); {
		now := c.runtime.Now()
		cause := o.checkExpiry(now)
		isExpired := cause != nil
		for len(calls) < len(addresses) && (isExpired || countRecentCalls(calls, now) < surveyConcurrency) {
			calls = append(calls, c.pool.start(addresses[len(calls)], requestType, body, nil, o.signal))
			deadline = now.Add(c.computeSurveyTimeout())
		}
		isOver := isExpired || len(calls) == len(addresses) && !now.Before(deadline)
		if len(calls) < len(addresses) {
			o.wait(now.Add(surveySlotTimeout))
		} else if !isOver {
			o.wait(deadline)
		}
		for index, call := range calls {
			if call.Call == nil || !isOver && !call.IsDone() {
				continue
			}
			isSilent := errors.Is(cause, context.DeadlineExceeded) && now.Sub(call.sendTime) >= surveySlotTimeout
			results[index].isInterrupted = isExpired && !isSilent && !call.IsDone()
			response, err := c.pool.finish(call, regularIdleTimeout)
			if err == nil {
				err = decodeJSON(response, &results[index].response)
			}
			calls[index] = pooledCall{}
			results[index].err = err
			finishedCount++
			if err == nil && onResponse != nil {
				onResponse(index)
			}
		}
	}
	return results
}

// countRecentCalls counts the calls in flight that are younger than surveySlotTimeout.
// calls are ordered by their send time.
func countRecentCalls(calls []pooledCall, now time.Time) (count int) {
	for _, call := range slices.Backward(calls) {
		if call.Call == nil {
			continue
		}
		if now.Sub(call.sendTime) >= surveySlotTimeout {
			break
		}
		count++
	}
	return count
}

// findInterruption returns an error if the end of o has left the state of a server unknown.
func findInterruption[T any](o *operation, results []surveyResult[T]) error {
	if !slices.ContainsFunc(results, func(result surveyResult[T]) bool { return result.isInterrupted }) {
		return nil
	}
	return o.classifyFailure(protocol.Errorf(ErrUnavailable, "stopped before all of %d servers could answer", len(results)))
}

// findSurveyFailure returns nil if the survey was not interrupted and any server responded, or else the most informative failure.
func findSurveyFailure[T any](o *operation, results []surveyResult[T]) error {
	if err := findInterruption(o, results); err != nil {
		return err
	}
	var failure *Error
	for _, result := range results {
		if result.err == nil {
			return nil
		}
		if failure == nil || isRetryable(failure.Code) {
			failure = classifyError(result.err)
		}
	}
	return o.classifyFailure(protocol.Errorf(failure.Code, "none of %d servers answered: %s", len(results), failure.Message))
}

// Status reports on every chain, server and registry node. Once the client has a
// cluster map it waits for silent servers for about a second, plus 0.2 s per 64 of them.
func (c *Client) Status(ctx context.Context) (Status, error) {
	o := c.startOperation(ctx)
	m, err := o.waitForMap(0)
	if err != nil {
		return Status{}, err
	}
	status := Status{Registry: []RegistryNode{}, Servers: []ServerStatus{}, CertificateErrors: map[string]string{}}
	registry := newPipeline(ctx, c.runtime, registryReporterCount+1, func(nodes []RegistryNode) error {
		// A reporter may itself be cut off.
		if len(status.Registry) == 0 || countUnreachable(nodes) < countUnreachable(status.Registry) && len(nodes) > 0 {
			status.Registry = append(status.Registry[:0], nodes...)
		}
		return nil
	})
	defer registry.close()
	reports, failures, err := o.collectReports(m, func(address string) {
		if len(registry.pending) < registryReporterCount {
			// The pipeline has room and its tasks return no error, so submit neither blocks nor fails.
			_ = registry.submit(func(ctx context.Context) ([]RegistryNode, error) {
				return surveyServers[[]RegistryNode](c.startOperation(ctx), []string{address}, protocol.TypeRegistryStatus, nil, nil)[0].response, nil
			})
		}
	})
	for err == nil && (len(status.Registry) == 0 || countUnreachable(status.Registry) > 0) && len(registry.pending) > 0 {
		err = registry.consumeUntil(len(registry.pending) - 1)
	}
	if err != nil {
		return Status{}, err
	}

	m = c.topology.clusterMap.Load()
	status.ClusterID = m.ClusterID
	status.MapVersion = m.Version
	status.Spares = describeMapServers(m.Spares)
	for _, server := range listServers(m) {
		if report := reports[server.Name]; report != nil {
			c.topology.observeProjection(report.Projection)
			status.Servers = append(status.Servers, *report)
		} else {
			status.Unreachable = append(status.Unreachable, server.Name)
			if refusal, isRefused := errors.AsType[*tls.CertificateVerificationError](failures[server.Address]); isRefused {
				status.CertificateErrors[server.Name] = refusal.Err.Error()
			}
		}
	}
	for index := range m.Chains {
		chain := &m.Chains[index]
		status.Chains = append(status.Chains, summarizeChain(chain, c.topology.findChain(chain.ID).projection.Load(), reports))
	}
	addSlots(status.Chains, m)
	status.SimultaneousPeaks = o.measurePeaks(m, status)
	// A cancellation may have ended the requests for the registry's state or the peaks.
	if errors.Is(ctx.Err(), context.Canceled) {
		return Status{}, c.checkDelivery(ctx)
	}
	return status, nil
}

func countUnreachable(nodes []RegistryNode) (count int) {
	for _, node := range nodes {
		if node.Role == "unreachable" {
			count++
		}
	}
	return count
}

// collectReports returns the reports of the servers that respond, by name, and the failures by
// address. It calls onResponse as each report arrives. If one has a newer map, it also asks the added servers.
func (o *operation) collectReports(m *cluster.Map, onResponse func(address string)) (map[string]*ServerStatus, map[string]error, error) {
	failures := map[string]error{}
	reports := map[string]*ServerStatus{}
	latestVersion := m.Version
	latestAddress := ""
	survey := func(addresses []string) []surveyResult[ServerStatus] {
		results := surveyServers[ServerStatus](o, addresses, protocol.TypeStatus, nil, func(index int) { onResponse(addresses[index]) })
		for index := range results {
			failures[addresses[index]] = results[index].err
			if report := &results[index].response; results[index].err == nil && report.ClusterID == m.ClusterID {
				reports[report.Name] = report
				if report.MapVersion > latestVersion {
					latestVersion = report.MapVersion
					latestAddress = addresses[index]
				}
			}
		}
		return results
	}
	asked := listAddresses(listServers(m))
	if err := findSurveyFailure(o, survey(asked)); err != nil {
		return nil, nil, err
	}
	caller, followUp := o, *o
	followUp.deadline = earlierTime(o.deadline, o.client.runtime.Now().Add(o.client.computeSurveyTimeout()/2))
	o = &followUp
	// Just after a change only one server has the new map, so that one is asked.
	if latestVersion > o.client.topology.clusterMap.Load().Version {
		o.surveyTopology([]string{latestAddress})
	}
	if next := o.client.topology.clusterMap.Load(); next != m {
		added := slices.DeleteFunc(listAddresses(listServers(next)), func(address string) bool { return slices.Contains(asked, address) })
		if err := findInterruption(caller, survey(added)); err != nil && caller.checkExpiry(o.client.runtime.Now()) != nil {
			return nil, nil, err
		}
	}
	return reports, failures, nil
}

// surveyTopology asks addresses for their topology and adopts what is newer.
func (o *operation) surveyTopology(addresses []string) []surveyResult[protocol.TopologyResponse] {
	t := o.client.topology
	results := surveyServers[protocol.TopologyResponse](o, addresses, protocol.TypeTopology, t.encodeRequest(0, 0), nil)
	for index := range results {
		if result := &results[index]; result.err == nil {
			result.err = t.observeResponse(addresses[index], &result.response)
		}
	}
	return results
}

// ClusterMap returns the newest cluster map that a sample of the servers has. The
// caller must not modify it: ClusterMap.Next returns a copy for that.
func (c *Client) ClusterMap(ctx context.Context) (*ClusterMap, error) {
	o := c.startOperation(ctx)
	if _, err := o.waitForMap(0); err != nil {
		return nil, err
	}
	m, _, err := o.sampleMap()
	return m, err
}

// sampleMap refreshes the cluster map from the first sample of servers in which any
// responds. isConfirmed is true if most of that sample did, and none has an epoch that knows a chain which m lacks.
func (o *operation) sampleMap() (m *cluster.Map, isConfirmed bool, err error) {
	c := o.client
	for addresses := range slices.Chunk(c.topology.listAllAddresses(), mapSampleSize) {
		results := o.surveyTopology(addresses)
		if err = findSurveyFailure(o, results); err == nil {
			responses := slices.DeleteFunc(results, func(result surveyResult[protocol.TopologyResponse]) bool { return result.err != nil })
			m = c.topology.clusterMap.Load()
			knowsLaterChain := slices.ContainsFunc(responses, func(result surveyResult[protocol.TopologyResponse]) bool {
				return result.response.Projection != nil && result.response.Projection.MapVersion > m.ChainsVersion
			})
			return m, 2*len(responses) > len(addresses) && !knowsLaterChain, nil
		}
		if o.checkExpiry(c.runtime.Now()) != nil {
			break
		}
	}
	return nil, false, err
}

// Epochs returns the projections of a chain, oldest first, from the responding server
// that has the most.
func (c *Client) Epochs(ctx context.Context, chain int) ([]*Projection, error) {
	return c.EpochsFrom(ctx, chain, 1)
}

// EpochsFrom is Epochs without those before firstEpoch.
func (c *Client) EpochsFrom(ctx context.Context, chain int, firstEpoch uint64) ([]*Projection, error) {
	if chain < 0 {
		return nil, protocol.Errorf(ErrInvalidArgument, "chain %d is negative", chain)
	}
	o := c.startOperation(ctx)
	m, err := o.findMapWithChain(uint64(chain))
	if err != nil {
		return nil, err
	}
	addresses := c.topology.listChainAddresses(c.topology.findChain(uint32(chain)))
	history := []*Projection{}
	for {
		request := transport.EncodeJSON(protocol.HistoryRequest{FromEpoch: max(firstEpoch, 1) + uint64(len(history))})
		results := surveyServers[protocol.HistoryResponse](o, addresses, protocol.TypeHistory, request, nil)
		if err := findSurveyFailure(o, results); err != nil {
			return nil, err
		}
		var longest []*Projection
		var responders []string
		for index, result := range results {
			page := result.response.Projections
			if result.err != nil || slices.ContainsFunc(page, func(p *Projection) bool { return p == nil || p.ClusterID != m.ClusterID || int(p.Chain) != chain }) {
				continue
			}
			responders = append(responders, addresses[index])
			if len(page) > len(longest) {
				longest = page
			}
		}
		history = append(history, longest...)
		addresses = responders
		if len(longest) < protocol.MaxHistoryPage {
			return history, nil
		}
	}
}
