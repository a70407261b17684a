package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/format/usage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// usageConcurrency chains are asked at once.
	usageConcurrency = 8
	// usageAttemptTimeout bounds the wait for one server.
	usageAttemptTimeout = 3 * time.Second
)

// Usage holds the stored bytes and the time of the last write of the names in the token's scopes.
type Usage struct {
	// Prefixes has the first segments of all prefixes and object names, sorted by name.
	Prefixes []UsageEntry `json:"prefixes"`
	// Instruments has the first two segments of all prefixes and of all objects' directories, sorted by name.
	Instruments []UsageEntry `json:"instruments"`
	// Quotas are sorted by name. They include that of a lab for the token of one of its instruments.
	Quotas []QuotaEntry `json:"quotas,omitempty"`
	// IsTruncated is true if there were too many top-level prefixes, so that Prefixes lacks small ones.
	IsTruncated bool `json:"truncated,omitempty"`
	// TruncatedPrefixes have too many instruments, so that Instruments lacks small ones.
	// They need not be in Prefixes.
	TruncatedPrefixes []string `json:"truncated_prefixes,omitempty"`
	// IncompleteChains did not report all their writes. If there are any, names may be missing.
	IncompleteChains []IncompleteChain `json:"incomplete_chains,omitempty"`
}

// UsageEntry holds the totals of a name and of everything below it.
type UsageEntry struct {
	Name string `json:"name"`
	// Bytes counts one copy of the blobs and manifests.
	Bytes uint64 `json:"bytes"`
	// LastWrite is the highest time of a write, by the clock of the head that stored it. A clock error can put it in the future.
	LastWrite time.Time `json:"last_write"`
	// IsLowerBound is true if Bytes may be higher, and LastWrite later.
	IsLowerBound bool `json:"lower_bound,omitempty"`
	// IsTruncated is true if the prefix has too many instruments, so that Instruments lacks small ones.
	IsTruncated bool `json:"truncated,omitempty"`
}

// QuotaEntry holds the limits of a top-level prefix or an instrument. Zero is no limit.
type QuotaEntry struct {
	Name           string `json:"name"`
	LimitBytes     uint64 `json:"limit_bytes,omitempty"`
	BytesPerSecond uint64 `json:"limit_bytes_per_s,omitempty"`
}

// IncompleteChain says why a chain's usage is partly or wholly unknown.
type IncompleteChain struct {
	Chain  int    `json:"chain"`
	Reason string `json:"reason"`
}

// chainUsage is the best answer of a chain's servers. response is nil if err is not.
type chainUsage struct {
	chain    int
	response *protocol.UsageResponse
	err      error
}

// Usage sums the usage of all chains. It includes every write that was acknowledged before the call,
// except on Usage.IncompleteChains. It fails if no chain answers.
func (c *Client) Usage(ctx context.Context) (Usage, error) {
	m, err := c.ClusterMap(ctx)
	if err != nil {
		return Usage{}, err
	}
	var total usage.Table
	total.Pin(m.ListQuotaNames())
	var incomplete []IncompleteChain
	var failures []*Error
	chains := newPipeline(ctx, c.runtime, usageConcurrency, func(result chainUsage) error {
		if result.err != nil {
			failure := classifyError(result.err)
			if failure.Code == ErrUnauthenticated || failure.Code == ErrPermissionDenied {
				return failure
			}
			failures = append(failures, failure)
			incomplete = append(incomplete, IncompleteChain{result.chain, "no member answers: " + failure.Message})
			return nil
		}
		total.Merge(result.response.Table)
		if result.response.HasProvisionalSeal {
			incomplete = append(incomplete, IncompleteChain{result.chain, "a seal is provisional"})
		} else if uncounted := result.response.UncountedBytes; uncounted > 0 {
			incomplete = append(incomplete, IncompleteChain{result.chain, fmt.Sprintf("%d bytes of its logs are not counted yet", uncounted)})
		}
		return nil
	})
	defer chains.close()
	for chain := 0; chain < len(m.Chains) && err == nil; chain++ {
		err = chains.submit(func(ctx context.Context) (chainUsage, error) { return c.fetchChainUsage(ctx, chain), nil })
	}
	if err == nil {
		err = chains.consumeUntil(0)
	}
	if err != nil {
		return Usage{}, err
	}
	if len(failures) > 0 && len(failures) == len(m.Chains) {
		return Usage{}, protocol.Errorf(ErrUnavailable, "no chain reports its usage: %s", failures[0].Message)
	}
	result := newUsage(&total, incomplete)
	for _, quota := range m.Quotas {
		result.Quotas = append(result.Quotas, QuotaEntry{quota.Name, quota.Bytes, quota.BytesPerSecond})
	}
	return result, nil
}

// fetchChainUsage asks the chain's servers in turn until one has counted everything. It asks them
// again after a failure of all, which a change of the epoch can cause.
func (c *Client) fetchChainUsage(ctx context.Context, chain int) chainUsage {
	o := c.startOperation(ctx)
	best := chainUsage{chain: chain}
	request := transport.EncodeJSON(protocol.UsageRequest{Chain: uint32(chain)})
	for retryEnd := c.runtime.Now().Add(usageAttemptTimeout); ; {
		for _, address := range c.topology.listChainAddresses(c.topology.findChain(uint32(chain))) {
			response := &protocol.UsageResponse{}
			body, err := o.callServer(address, protocol.TypeUsage, request, nil, c.runtime.Now().Add(usageAttemptTimeout))
			if err == nil {
				err = response.Decode(body.Bytes)
				body.Release()
			}
			switch {
			case err == nil && response.IsComplete():
				return chainUsage{chain: chain, response: response}
			case err == nil && (best.response == nil || response.UncountedBytes < best.response.UncountedBytes):
				best = chainUsage{chain: chain, response: response}
			case err != nil && best.response == nil && (best.err == nil || isRetryable(classifyError(best.err).Code)):
				best.err = err
			}
		}
		if best.response != nil || !isRetryable(classifyError(best.err).Code) || c.runtime.Now().After(retryEnd) || o.pause(recheckInterval) != nil {
			return best
		}
	}
}

func newUsage(table *usage.Table, incomplete []IncompleteChain) Usage {
	result := Usage{Prefixes: []UsageEntry{}, Instruments: []UsageEntry{}, IsTruncated: table.Root.IsTruncated, IncompleteChains: incomplete}
	appendEntry := func(entries []UsageEntry, name string, node *usage.Node) []UsageEntry {
		// A node above the token's scope has no totals.
		if node.Bytes == 0 {
			return entries
		}
		return append(entries, UsageEntry{name, node.Bytes, time.Unix(0, node.LastUnixNanos).UTC(), node.IsLowerBound || len(incomplete) > 0, node.IsTruncated})
	}
	for _, prefix := range slices.Sorted(maps.Keys(table.Root.Children)) {
		node := table.Root.Children[prefix]
		result.Prefixes = appendEntry(result.Prefixes, prefix, node)
		if node.IsTruncated {
			result.TruncatedPrefixes = append(result.TruncatedPrefixes, prefix)
		}
		for _, instrument := range slices.Sorted(maps.Keys(node.Children)) {
			result.Instruments = appendEntry(result.Instruments, prefix+"/"+instrument, node.Children[instrument])
		}
	}
	return result
}
