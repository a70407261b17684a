package agent

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// packFetchDepth requests of packFetchBytes are in flight, so that the servers' disks and the store work at once.
const packFetchBytes, packFetchDepth = 2 << 20, 6

// packSource is the file of a pack, merged block by block from the servers' copies. It is safe for concurrent use.
type packSource struct {
	*session
	id        pack.ID
	addresses []string
	// firstIndex is that of the server to ask first. It moves past one that fails.
	firstIndex atomic.Int64
}

// fetchBlocks returns blocks, and the file ranges in them of which no server has supplied a valid copy.
func (p *packSource) fetchBlocks(blocks rangeset.Range) (merged *buffer.Buffer, invalid rangeset.Set, err error) {
	request := transport.EncodeJSON(protocol.PackFetchRequest{Pack: protocol.LogRange{Log: p.id.Log, Range: p.id.Range}, Blocks: blocks})
	firstIndex := int(p.firstIndex.Load())
	var failures []error
	for index := firstIndex; index < firstIndex+len(p.addresses) && (merged == nil || len(invalid) > 0); index++ {
		address := p.addresses[index%len(p.addresses)]
		p.limiter.waitForTurn(lanePacks, blocks.Length())
		body, err := p.servers.findClient(address, selectLane(lanePacks, blocks.Start/packFetchBytes)).Call(p.tasks.Context(), protocol.TypeFetchPack, request, nil, fetchTimeout)
		if err == nil && uint64(len(body.Bytes)) != blocks.Length() {
			err = fmt.Errorf("the response has %d bytes, expected %d", len(body.Bytes), blocks.Length())
			body.Release()
		}
		switch {
		case err != nil:
			failures = append(failures, addAddress(address, err))
			p.firstIndex.CompareAndSwap(int64(index), int64(index+1))
		case merged == nil:
			merged, invalid = body, p.id.FindInvalidBlocks(body.Bytes, blocks.Start)
		default:
			supplied := invalid.Subtract(p.id.FindInvalidBlocks(body.Bytes, blocks.Start))
			for _, r := range supplied {
				copy(merged.Bytes[r.Start-blocks.Start:], body.Bytes[r.Start-blocks.Start:r.End-blocks.Start])
			}
			invalid = invalid.Subtract(supplied)
			body.Release()
		}
	}
	if merged == nil {
		return nil, nil, fmt.Errorf("no server supplies blocks %v of %v: %w", blocks, p.id, selectFailure(failures))
	}
	return merged, invalid, nil
}

// ReadAt implements io.ReaderAt for the aligned reads of a pack.Reader.
func (p *packSource) ReadAt(destination []byte, offset int64) (count int, err error) {
	for count < len(destination) {
		start := uint64(offset) + uint64(count)
		merged, _, err := p.fetchBlocks(rangeset.Range{Start: start, End: start + uint64(min(len(destination)-count, packFetchBytes))})
		if err != nil {
			return count, err
		}
		count += copy(destination[count:], merged.Bytes)
		merged.Release()
	}
	return count, nil
}

// packStream reads a packSource sequentially and ahead.
type packStream struct {
	source      *packSource
	unrequested rangeset.Range
	fetches     []*packFetch
	// unread is the rest of current.
	current *buffer.Buffer
	unread  []byte
	// invalid has the invalid blocks that were returned, and err the failure of the source.
	invalid rangeset.Set
	err     error
}

type packFetch struct {
	finished platform.Signal
	data     *buffer.Buffer
	invalid  rangeset.Set
	err      error
}

func (s *packStream) Read(destination []byte) (int, error) {
	for len(s.unread) == 0 {
		if s.err != nil {
			return 0, s.err
		}
		s.current.Release()
		s.current = nil
		s.startFetches()
		if len(s.fetches) == 0 {
			return 0, io.EOF
		}
		fetch := s.fetches[0]
		s.fetches = s.fetches[1:]
		fetch.finished.Wait(context.Background(), platform.NoTimeout)
		if s.current, s.err = fetch.data, fetch.err; s.err == nil {
			s.unread, s.invalid = fetch.data.Bytes, s.invalid.Union(fetch.invalid)
		}
	}
	count := copy(destination, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

func (s *packStream) startFetches() {
	for len(s.fetches) < packFetchDepth && !s.unrequested.IsEmpty() {
		blocks := rangeset.Range{Start: s.unrequested.Start, End: min(s.unrequested.Start+packFetchBytes, s.unrequested.End)}
		s.unrequested.Start = blocks.End
		fetch := &packFetch{finished: s.source.tasks.NewSignal()}
		s.fetches = append(s.fetches, fetch)
		s.source.tasks.Go(func() {
			fetch.data, fetch.invalid, fetch.err = s.source.fetchBlocks(blocks)
			fetch.finished.Notify()
		})
	}
}

// close waits for the fetches in flight.
func (s *packStream) close() {
	s.current.Release()
	for _, fetch := range s.fetches {
		fetch.finished.Wait(context.Background(), platform.NoTimeout)
		fetch.data.Release()
	}
}
