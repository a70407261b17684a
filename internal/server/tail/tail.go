// Package tail serves reads and listings. Every answer that depends on the log,
// including "unwritten", follows a confirmation of the epoch.
//
// The members before the tail give the same answers, for clients whose tail is stalled or saturated.
package tail

import (
	"strings"
	"time"
	"unicode/utf8"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/lookup"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// listedEntryBytes is the memory that is reserved per entry of a listing.
	listedEntryBytes = 2 << 10
)

// Tail is safe for concurrent use.
type Tail struct {
	Config
	batcher readBatcher
	queue   readQueue
}

// New returns the read path of a server.
func New(config Config) *Tail { return &Tail{Config: config} }

// serveConfirmed runs serve, which may block, once the epoch requested is confirmed. serve replies unless it returns an error.
func (t *Tail) serveConfirmed(request *transport.Request, requested cluster.EpochID, serve func(view *epoch.View) error) {
	t.confirmEpoch(pendingRead{dataRead: dataRead{request: request}, serve: serve}, requested)
}

// confirmEpoch queues read once the epoch requested is confirmed, and otherwise fails it. It does not block.
func (t *Tail) confirmEpoch(read pendingRead, requested cluster.EpochID) {
	if view := t.Epochs.TryAdmit(requested); view != nil {
		t.confirmView(read, view)
		return
	}
	t.Runtime.Go(func() {
		if view, err := t.Epochs.Admit(requested); err != nil {
			read.request.Fail(err)
		} else {
			t.confirmView(read, view)
		}
	})
}

func (t *Tail) confirmView(read pendingRead, view *epoch.View) {
	if err := t.checkRole(view); err != nil {
		read.request.Fail(err)
		return
	}
	read.view = view
	if batch := t.batcher.addRead(t.Epochs, read); batch != nil {
		t.Epochs.StartConfirmation(view, func(err error) { t.finishBatch(batch, err) })
	}
}

func (t *Tail) checkRole(view *epoch.View) error {
	if !view.Replica.MayServeBytes() {
		return view.NewWrongEpochError("%s is behind the tail", t.Name)
	}
	return nil
}

// Read answers an authorized read request. It does not block. Unless mayReadContent,
// a manifest is sent without the object's content.
func (t *Tail) Read(request *transport.Request, read *protocol.ReadRequest, mayReadContent bool) {
	arrival := t.Runtime.Now()
	if read.Mode == protocol.ReadManifest {
		t.serveConfirmed(request, read.Epoch, func(view *epoch.View) error { return t.readManifest(view, request, read, mayReadContent, arrival) })
		return
	}
	if read.Mode.ReturnsFileData() {
		request.ExpectResponse(int(read.Length))
	}
	pending := dataRead{read, request, arrival}
	if read.Mode == protocol.ReadData && read.Length > 0 && read.Length <= storage.MaxCachedReadBytes {
		t.confirmEpoch(pendingRead{dataRead: pending}, read.Epoch)
		return
	}
	t.serveConfirmed(request, read.Epoch, func(view *epoch.View) error { return t.serveRead(view, pending) })
}

// serveRead replies unless it returns an error. The epoch of view is confirmed.
func (t *Tail) serveRead(view *epoch.View, read dataRead) error {
	request := read.request
	if read.Mode == protocol.ReadCheck {
		file, err := lookup.ResolveFile(view, t.Finder.FindGap(), read.Name)
		if err != nil {
			return err
		}
		return t.replyWithData(request, 0, read.arrival, func([]byte) error {
			end := read.Offset + read.Length
			start := t.Finder.FindArchivedEnd(view, read.Name, rangeset.Range{Start: read.Offset, End: end})
			rest := protocol.ReadRequest{Name: read.Name, Offset: start, Length: end - start}
			return t.visitChunks(diskqueue.NewReader(request.Caller(), read.Length), view, file, &rest, func([]record.Entry) error { return nil })
		})
	}
	request.SetReloader(func(offset int, part []byte) error { return t.readPart(view, read, offset, part) })
	return t.replyWithData(request, read.Length, read.arrival, func(data []byte) error { return t.readPart(view, read, 0, data) })
}

// readPart fills part with the response's data from offset on. Visible bytes never change, so it can be repeated without a confirmation.
func (t *Tail) readPart(view *epoch.View, read dataRead, offset int, part []byte) error {
	file, err := lookup.ResolveFile(view, t.Finder.FindGap(), read.Name)
	if err != nil {
		return err
	}
	caller := read.request.Caller()
	if read.Mode == protocol.ReadData {
		return t.readRange(diskqueue.NewReader(caller, read.Length), view, file, read.Name, read.Offset+uint64(offset), part)
	}
	return t.readRanges(read.Ranges, uint64(offset), part, func(fileOffset uint64, destination []byte) error {
		return t.readRange(diskqueue.NewReader(caller, uint64(len(destination))), view, file, read.Name, fileOffset, destination)
	})
}

// readRange fills data with the bytes at offset of file, which is the parsed name.
func (t *Tail) readRange(requester diskqueue.Requester, view *epoch.View, file record.FileName, name string, offset uint64, data []byte) error {
	count, err := t.Finder.ReadArchived(requester, view, name, offset, data)
	if err != nil {
		return err
	}
	data = data[count:]
	part := protocol.ReadRequest{Name: name, Offset: offset + uint64(count), Length: uint64(len(data))}
	return t.visitChunks(requester, view, file, &part, func(chunks []record.Entry) error { return t.readChunks(requester, chunks, part.Offset, data) })
}

func (t *Tail) replyWithData(request *transport.Request, length uint64, arrival time.Time, fill func(data []byte) error) error {
	return t.replyWithBuffer(request, length, arrival, func(data *buffer.Buffer) error { return fill(data.Bytes) })
}

// replyWithBuffer is replyWithData for a fill that may change the length.
func (t *Tail) replyWithBuffer(request *transport.Request, length uint64, arrival time.Time, fill func(data *buffer.Buffer) error) error {
	if err := request.ReserveResponse(int(length)); err != nil {
		return err
	}
	data := buffer.Get(int(length))
	if err := fill(data); err != nil {
		data.Release()
		return err
	}
	t.sendData(request, data, length, arrival)
	return nil
}

// sendData takes over data. length is what the statistics count.
func (t *Tail) sendData(request *transport.Request, data *buffer.Buffer, length uint64, arrival time.Time) {
	t.Reads.Record(length, t.Runtime.Now().Sub(arrival))
	var field [protocol.ReadChecksumBytes]byte
	request.Reply(codec.AppendUint64(field[:0], uint64(checksum.Compute(data.Bytes))), data)
}

// visitChunks calls visit with successive pages of the contiguous chunks that
// cover the range of read, or returns Unwritten at the first proven hole.
func (t *Tail) visitChunks(requester diskqueue.Requester, view *epoch.View, file record.FileName, read *protocol.ReadRequest, visit func(chunks []record.Entry) error) error {
	for remaining := (rangeset.Range{Start: read.Offset, End: read.Offset + read.Length}); !remaining.IsEmpty(); {
		coversStart := func(chunks []record.Entry) bool { return len(chunks) > 0 && chunks[0].Offset <= remaining.Start }
		query := protocol.Query{Kind: protocol.QueryChunks, Name: read.Name, Range: remaining, Limit: protocol.MaxQueryLimit}
		found, err := t.Finder.FindCurrent(view, lookup.Search{Query: query, Requester: requester, FromEpoch: file.Epoch.Number, IsSufficient: coversStart})
		if err != nil {
			return err
		}
		chunks, count := found.Entries, 0
		for ; coversStart(chunks[count:]); count++ {
			remaining.Start = chunks[count].Range().End
		}
		if count == 0 {
			return protocol.Errorf(protocol.Unwritten, "offset %d of file %q is not written", remaining.Start, read.Name)
		}
		if err := visit(chunks[:count]); err != nil {
			return err
		}
	}
	return nil
}

// readChunks copies the parts of chunks that overlap data, which starts at file offset dataOffset.
func (t *Tail) readChunks(requester diskqueue.Requester, chunks []record.Entry, dataOffset uint64, data []byte) error {
	reads := make([]storage.PayloadRead, len(chunks))
	for index := range chunks {
		chunk := &chunks[index]
		part := chunk.Range().Intersect(rangeset.Range{Start: dataOffset, End: dataOffset + uint64(len(data))})
		reads[index] = storage.PayloadRead{Entry: chunk, Offset: part.Start - chunk.Offset, Destination: data[part.Start-dataOffset : part.End-dataOffset]}
	}
	return t.Finder.ReadPayloads(requester, reads)
}

// List answers an authorized listing request. It does not block. Unless
// includesSystem, it omits the names in record.SystemDirectory.
func (t *Tail) List(request *transport.Request, list *protocol.ListRequest, includesSystem bool) {
	request.ExpectResponse(list.Query.Limit * listedEntryBytes)
	t.serveConfirmed(request, list.Epoch, func(view *epoch.View) error {
		requester := diskqueue.Requester{Class: diskqueue.SmallRead, Caller: request.Caller()}
		search := lookup.Search{Query: list.Query, Requester: requester, FromEpoch: 1, AcceptsUnidentifiedLoss: list.AcceptsUnidentifiedLoss}
		if list.Query.Kind == protocol.QueryChunks {
			file, err := lookup.ResolveFile(view, t.Finder.FindGap(), list.Query.Name)
			if err != nil {
				return err
			}
			search.FromEpoch = file.Epoch.Number
			// It reads one index from each pack, and clients list many parts at once.
			search.Requester.Class = diskqueue.Scan
		} else if required := view.Projection.MapVersion; list.MapVersion < required {
			refusal := protocol.AsError(view.NewWrongEpochError("the listing names cluster map version %d, but version %d added a chain", list.MapVersion, required))
			refusal.MapVersion = required
			return refusal
		}
		if list.Query.Kind == protocol.QueryObjects && !list.CoversAllChains && view.History.CountHandovers() > 0 {
			return t.Slots.ReferTo(view.Projection.Chain)
		}
		if err := request.ReserveResponse(list.Query.Limit * listedEntryBytes); err != nil {
			return err
		}
		page, err := t.findPage(view, search, includesSystem)
		if err != nil {
			return err
		}
		if page.HasUnidentifiedLoss && !list.AcceptsUnidentifiedLoss && !list.Query.IsOccupancy && t.Finder.FindGap() != nil {
			return protocol.Errorf(protocol.DataLost, "chain %d was restored from the mirror, so the listing may be incomplete, which this client cannot report: upgrade it", view.Projection.Chain)
		}
		if err := list.CheckStreamParts(page.Entries); err != nil {
			return err
		}
		if list.Query.IsOccupancy && len(page.Entries) > 0 {
			page.Entries = []record.Entry{{Record: record.Record{Name: list.Query.Name}}}
		}
		response := protocol.ListResponse{Entries: page.Entries, HasUnidentifiedLoss: page.HasUnidentifiedLoss && list.AcceptsUnidentifiedLoss}
		response.IsSelective = !list.Query.Times.IsZero() && t.Finder.AreFinal(view.History, page.Entries)
		if response.HasUnidentifiedLoss && list.AcceptsWaivedIntervals {
			response.WaivedIntervals = page.ListWaivedIntervals(view.History)
		}
		request.Reply(response.Append(nil), nil)
		return nil
	})
}

// findPage replaces the entries that it omits with later ones, because a short page ends a listing.
func (t *Tail) findPage(view *epoch.View, search lookup.Search, includesSystem bool) (page lookup.Result, err error) {
	if includesSystem {
		return t.Finder.FindCurrent(view, search)
	}
	for {
		found, err := t.Finder.FindCurrent(view, search)
		if err != nil {
			return lookup.Result{}, err
		}
		page.AddLoss(found)
		omittedCount := 0
		for _, entry := range found.Entries {
			search.After = entry.Name
			if strings.HasPrefix(entry.Name, record.SystemDirectory) {
				search.After = max(entry.Name, record.SystemDirectory+string(utf8.MaxRune))
				omittedCount++
			} else {
				page.Entries = append(page.Entries, entry)
			}
		}
		if omittedCount == 0 || len(found.Entries) < search.Limit {
			return page, nil
		}
		search.Limit = omittedCount
	}
}
