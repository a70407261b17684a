package client

import (
	"context"
	"encoding/binary"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	maxHintCount = 256
	// hintTimeout bounds a read from an earlier owner, which may be down although the owner can answer.
	hintTimeout = 250 * time.Millisecond
)

// holderHints remembers, by directory, which of its slot's owners held the last objects that were
// read. A directory was mostly written at one time, so its next object is asked of that owner
// directly, instead of through the current one. It is safe for concurrent use.
type holderHints struct {
	mutex sync.Mutex
	hints *simplelru.LRU[string, holderHint]
}

type holderHint struct {
	// tenureIndex is -1 for the current owner.
	tenureIndex int
	isRepeated  bool
}

func newHolderHints() *holderHints {
	hints, _ := simplelru.NewLRU[string, holderHint](maxHintCount, nil) // The size is valid.
	return &holderHints{hints: hints}
}

// findTenureIndex returns -1 unless the last two objects of directory had the same earlier owner.
func (h *holderHints) findTenureIndex(directory string) int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if hint, _ := h.hints.Get(directory); hint.isRepeated {
		return hint.tenureIndex
	}
	return -1
}

func (h *holderHints) recordTenureIndex(directory string, tenureIndex int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous, exists := h.hints.Peek(directory)
	h.hints.Add(directory, holderHint{tenureIndex, exists && previous.tenureIndex == tenureIndex})
}

// fetchManifest returns the encoded manifest of the object called name, which the caller releases.
func (c *Client) fetchManifest(ctx context.Context, name string) (*buffer.Buffer, error) {
	o := c.startOperation(ctx)
	m, err := o.waitForMap(0)
	if err != nil {
		return nil, err
	}
	slot, directory := cluster.ComputeSlot([]byte(name)), path.Dir(name)
	_, earlier := m.TraceSlot(slot)
	r := &readRequest{ReadRequest: protocol.ReadRequest{Mode: protocol.ReadManifest, Name: name}}
	if len(earlier) == 0 || c.direct != nil {
		_, _, err := o.callSlot(slot, r)
		return r.data, err
	}
	r.NeedsHolder = true
	tenureIndex := c.holders.findTenureIndex(directory)
	if tenureIndex >= 0 && tenureIndex < len(earlier) && o.tryChain(earlier[tenureIndex].Chain, r) {
		_, err := takeHolder(r.data)
		return r.data, err
	}
	var holder uint32
	tenureIndex = -1
	if _, _, err = o.callSlot(slot, r); err == nil {
		holder, err = takeHolder(r.data)
		tenureIndex = slices.IndexFunc(earlier, func(tenure cluster.Tenure) bool { return tenure.Chain == holder })
	}
	c.holders.recordTenureIndex(directory, tenureIndex)
	return r.data, err
}

// tryChain reports whether a chain answers r successfully within hintTimeout.
func (o *operation) tryChain(chainID uint32, r request) bool {
	attempt := *o
	attempt.deadline = earlierTime(o.deadline, o.client.runtime.Now().Add(hintTimeout))
	attempt.isDeadlineFixed = true
	_, err := attempt.callChain(chainID, r)
	return err == nil
}

// takeHolder removes the chain's ID from the end of data.
func takeHolder(data *buffer.Buffer) (chain uint32, err error) {
	length := len(data.Bytes) - protocol.HolderBytes
	if length < 0 {
		return 0, protocol.Errorf(ErrUnavailable, "response of %d bytes names no chain", len(data.Bytes))
	}
	chain = binary.LittleEndian.Uint32(data.Bytes[length:])
	data.Bytes = data.Bytes[:length]
	return chain, nil
}
