package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// changeAttemptTimeout bounds one server's attempt to commit a cluster map.
	changeAttemptTimeout = 5 * time.Second
	// verifyRetryTimeout is how long a verification waits for a server that fails.
	verifyRetryTimeout = 3 * time.Second
)

// ChangeClusterMap commits next, which is an edited result of ClusterMap.Next. It fails
// with ErrWritten if another change took that version first.
func (c *Client) ChangeClusterMap(ctx context.Context, next *ClusterMap) error {
	if err := next.Validate(); err != nil {
		return protocol.Errorf(ErrInvalidArgument, "cluster map: %v", err)
	}
	next = next.StateFormat()
	o := c.startOperation(ctx)
	if _, err := o.waitForMap(0); err != nil {
		return err
	}
	addresses := c.topology.listAllAddresses()
	// A series of changes thus waits for a silent server only once.
	if last := c.topology.lastChangeAddress.Load(); last != nil && slices.Contains(addresses, *last) {
		addresses[slices.Index(addresses, *last)], addresses[0] = addresses[0], *last
	}
	isAmbiguous := false
	for attempt := 0; ; attempt++ {
		address := addresses[attempt%len(addresses)]
		body, err := o.callServer(address, protocol.TypeChangeMap, transport.EncodeJSON(next), nil, c.runtime.Now().Add(changeAttemptTimeout))
		body.Release()
		switch {
		case err == nil:
			committed, _ := cluster.DecodeMap(next.Encode()) // A copy of a valid map.
			c.topology.observeMap(committed)
			c.topology.lastChangeAddress.Store(&address)
			return nil
		case errors.Is(err, ErrWritten):
			return o.resolveMapConflict(next, err, isAmbiguous)
		case !isRetryable(classifyError(err).Code):
			return reportAmbiguity(classifyError(err), isAmbiguous)
		}
		isAmbiguous = isAmbiguous || mayHaveStored(err)
		if cause := o.pause(recheckInterval); cause != nil {
			return reportAmbiguity(newExpiryError(cause, classifyError(err)), isAmbiguous)
		}
	}
}

// resolveMapConflict learns the map that took next's version, which is next itself if
// an attempt without a response committed it.
func (o *operation) resolveMapConflict(next *ClusterMap, conflict error, isAmbiguous bool) error {
	m, err := o.waitForMap(next.Version)
	switch {
	case !isAmbiguous:
		return conflict
	case err != nil:
		return err
	case m.Version > next.Version:
		return protocol.Errorf(ErrUnavailable, "version %d of the cluster map may be this change, but version %d has replaced it", next.Version, m.Version)
	case m.HasContentOf(next):
		return nil
	}
	return conflict
}

// VerifyResult is the progress or the outcome of the verification of one server.
type VerifyResult struct {
	Server string `json:"server"`
	Chain  int    `json:"chain"`
	// CheckedBytes were examined. DamagedBytes of them were missing or damaged, and
	// UnrepairedBytes of those still are.
	CheckedBytes    uint64 `json:"checked_bytes"`
	DamagedBytes    uint64 `json:"damaged_bytes"`
	UnrepairedBytes uint64 `json:"unrepaired_bytes"`
	// LostEpochs are those whose members were all declared lost, so that an unknown part of their appends is lost.
	LostEpochs []uint64 `json:"lost_epochs,omitempty"`
	// Done is true once the whole replica was examined, and found to have every epoch of its chain.
	Done bool `json:"done"`
	// Error says why the verification of this server ended early.
	Error string `json:"error,omitempty"`
}

// Verify makes every server of every chain read, check and repair its replica, all in
// parallel. It calls progress, unless that is nil, with a server's totals after each
// step, and never concurrently. It returns one result per server, along with the first
// error if any server did not finish.
func (c *Client) Verify(ctx context.Context, progress func(VerifyResult)) ([]VerifyResult, error) {
	m, err := c.ClusterMap(ctx)
	if err != nil {
		return nil, err
	}
	var results []VerifyResult
	var servers []cluster.Server
	for _, chain := range m.Chains {
		for _, server := range chain.UsableServers() {
			results = append(results, VerifyResult{Server: server.Name, Chain: int(chain.ID)})
			servers = append(servers, server)
		}
	}
	var progressLock platform.Lock
	failures := make([]*Error, len(results))
	platform.RunParallel(c.runtime, len(results), len(results), func(index int) {
		result := &results[index]
		request := protocol.VerifyRequest{Disks: map[string]protocol.DiskCursor{}}
		for !result.Done && result.Error == "" {
			step, failure := c.verifyStep(ctx, servers[index].Address, request)
			if step.IsDone {
				failure = c.waitForCurrentCopy(ctx, m, servers[index], result.UnrepairedBytes+step.UnrepairedBytes > 0)
				step.IsDone = failure == nil
			}
			if failure != nil {
				result.Error = failure.Error()
				failures[index] = protocol.Errorf(failure.Code, "verify server %s: %s", result.Server, failure.Message)
			}
			request = protocol.VerifyRequest{Cursor: step.Next, Disks: step.Disks, FirstStep: step.FirstStep, HasWaited: step.HasWaited}
			result.Done = step.IsDone
			result.LostEpochs = step.LostEpochs
			result.CheckedBytes += step.CheckedBytes
			result.DamagedBytes += step.DamagedBytes
			result.UnrepairedBytes += step.UnrepairedBytes
			if progress != nil {
				progressLock.Acquire(c.runtime)
				progress(*result)
				progressLock.Release()
			}
		}
	})
	for _, failure := range failures {
		if failure != nil {
			return results, failure
		}
	}
	return results, nil
}

func (c *Client) verifyStep(ctx context.Context, address string, request protocol.VerifyRequest) (protocol.VerifyResponse, *Error) {
	o := c.startOperation(ctx)
	for retryEnd := c.runtime.Now().Add(verifyRetryTimeout); ; {
		var step protocol.VerifyResponse
		body, err := o.callServer(address, protocol.TypeVerify, transport.EncodeJSON(request), nil, o.deadline)
		if err == nil {
			err = decodeJSON(body, &step)
		}
		if err == nil {
			return step, nil
		}
		if failure := classifyError(err); !isRetryable(failure.Code) || c.runtime.Now().After(retryEnd) || o.pause(recheckInterval) != nil {
			return protocol.VerifyResponse{}, failure
		}
	}
}
