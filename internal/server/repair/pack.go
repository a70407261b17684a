package repair

import (
	"errors"
	"iter"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// A source whose response memory is in use is asked again, overloadAttemptCount times in all.
	overloadAttemptCount = 5
	overloadDelay        = 100 * time.Millisecond
)

// ListPacks answers a peer. It does no I/O.
func (r *Repairer) ListPacks(request protocol.PackListRequest) (response protocol.PackListResponse) {
	ranges := request.Ranges[:min(len(request.Ranges), protocol.MaxListedPacks)]
	if request.ListsSegments {
		response.Segments = r.Inventory.ListSegments(request.Log, ranges)
	} else {
		response = r.Inventory.ListPacks(request.Log, ranges)
	}
	for _, files := range [...][]protocol.FileLocation{response.Packs, response.Segments} {
		for index := range files {
			files[index].IsDiskFast = r.Inventory.IsDiskFast(files[index].DiskID)
		}
	}
	return response
}

// ServePackFetch answers a peer's request for blocks of a pack. It blocks.
func (r *Repairer) ServePackFetch(request *transport.Request, fetch protocol.PackFetchRequest) {
	blocks := fetch.Blocks
	if blocks.IsEmpty() || blocks.Length() > protocol.MaxPackFetchBytes || (blocks.Start|blocks.End)%pack.BlockBytes != 0 {
		request.Fail(protocol.Errorf(protocol.InvalidArgument, "blocks %v are empty, exceed %d bytes or are not aligned to %d",
			blocks, protocol.MaxPackFetchBytes, pack.BlockBytes))
		return
	}
	err := request.ReserveResponse(int(blocks.Length()))
	var data *buffer.Buffer
	if err == nil {
		requester := diskqueue.NewReader(request.Caller(), blocks.Length())
		requester.Class = diskqueue.Repair
		data, err = r.Reader.ReadPack(requester, pack.ID{Log: fetch.Pack.Log, Range: fetch.Pack.Range}, blocks)
	}
	if err != nil {
		request.Fail(err)
		return
	}
	request.Reply(nil, data)
}

// packFetcher supplies the blocks of one pack. It is safe for concurrent use.
type packFetcher struct {
	*Repairer
	id      pack.ID
	sources []Source
	// pacer is nil if somebody waits for the pack.
	pacer *pacer
	// firstIndex is that of the source to ask first. It moves past a source that fails.
	firstIndex atomic.Int64
	// hasServed is set once a source has supplied blocks, and isInterrupted once the connection to one has failed.
	hasServed, isInterrupted atomic.Bool
	// hasFailed is set once a source has not supplied its copy, for any reason.
	hasFailed atomic.Bool
}

// copyPack makes this server hold a pack that sources have, and returns whether its
// batches must be fetched instead. That takes a hard disk 100 times as long, so an
// interrupted copy is left to the next attempt, which resumes it.
func (r *Repairer) copyPack(id pack.ID, sources []Source, pacer *pacer) (needsBatches bool) {
	fetcher := &packFetcher{Repairer: r, id: id, sources: sources, pacer: pacer}
	err := r.Restorer.ReceivePack(id, fetcher.fetchCopies)
	if err == nil {
		return false
	}
	r.Logger.Warn("copying a pack failed", "epoch", id.Log.Number, "range", id.Range, "error", err)
	return !fetcher.hasServed.Load() || !fetcher.isInterrupted.Load()
}

func (f *packFetcher) fetchCopies(blocks rangeset.Range) iter.Seq[*buffer.Buffer] {
	return func(yield func(*buffer.Buffer) bool) {
		firstIndex := int(f.firstIndex.Load())
		for index := firstIndex; index < firstIndex+len(f.sources) && !f.Runtime.IsStopped(); index++ {
			body, err := f.fetchBlocks(f.sources[index%len(f.sources)], blocks)
			if err != nil {
				f.hasFailed.Store(true)
				f.firstIndex.Store(int64(index + 1))
				if refusal, isRefusal := errors.AsType[*protocol.Error](err); !isRefusal || refusal.Code == protocol.Overloaded {
					f.isInterrupted.Store(true)
				}
				continue
			}
			f.hasServed.Store(true)
			f.repairedBytes.Add(uint64(len(body.Bytes)))
			f.speed.recordBytes(uint64(len(body.Bytes)))
			if !yield(body) {
				return
			}
		}
	}
}

func (f *packFetcher) fetchBlocks(source Source, blocks rangeset.Range) (body *buffer.Buffer, err error) {
	request := protocol.PackFetchRequest{Pack: protocol.LogRange{Log: f.id.Log, Range: f.id.Range}, Blocks: blocks}
	f.pacer.waitForTurn(blocks.Length())
	for range overloadAttemptCount {
		body, err = source.StartPackFetch(request).Wait(packTimeout)
		if refusal, isRefusal := errors.AsType[*protocol.Error](err); !isRefusal || refusal.Code != protocol.Overloaded {
			break
		}
		f.Runtime.Sleep(overloadDelay)
	}
	return body, err
}
