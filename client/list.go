package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/timerange"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	// listConcurrency bounds the requests that one listing has in flight.
	listConcurrency = 64
	// mergeBufferEntries is divided among the chains of a listing, to bound its memory.
	mergeBufferEntries = 16_000
	minPageEntries     = 100
)

// errStopped unwinds a listing whose caller has left its loop.
var errStopped = errors.New("iteration was stopped")

// errNotSelective ends a listing with protocol.Query.Times whose page is not protocol.ListResponse.IsSelective.
var errNotSelective = errors.New("the page depends on objects outside the time range")

// File is an entry of ListFiles.
type File struct {
	Name string `json:"name"`
	// Size is the end of the last written range. There may be holes below it.
	Size int64 `json:"size"`
}

// Chunk is the range that one Append or Write stored.
type Chunk struct {
	Offset   int64    `json:"offset"`
	Length   int64    `json:"length"`
	Checksum Checksum `json:"checksum"`
	// Time is from the head's clock. No guarantee depends on it.
	Time time.Time `json:"time,omitzero"`
}

// ListOption changes one listing.
type ListOption func(*listOptions)

type listOptions struct {
	after       string
	isDelimited bool
	pageEntries int
	times       timerange.Range
	acceptsLoss bool
}

func collectListOptions(options []ListOption) (settings listOptions) {
	for _, option := range options {
		option(&settings)
	}
	return settings
}

// StoredBetween makes ListObjects select the objects with since <= Time < until. A zero
// time is no bound. A directory is selected if an object below it is.
func StoredBetween(since, until time.Time) ListOption {
	return func(o *listOptions) { o.times = timerange.Range{Since: since, Until: until} }
}

// StartAfter resumes a listing with the first name that is greater than name.
func StartAfter(name string) ListOption { return func(o *listOptions) { o.after = name } }

// Delimited makes ListObjects list one directory level: names that have a "/" after
// the prefix collapse into one entry, whose name ends in that "/".
// StartAfter("a/b/c") then omits the directory "a/b/", which sorts before it.
func Delimited() ListOption { return func(o *listOptions) { o.isDelimited = true } }

// PageEntries makes a listing fetch at most count entries of a chain at a time, for a caller
// that is likely to stop there. It does not change the result.
func PageEntries(count int) ListOption { return func(o *listOptions) { o.pageEntries = max(count, 1) } }

func newNameQuery(kind protocol.QueryKind, namePrefix string, settings listOptions) (protocol.Query, error) {
	if kind != protocol.QueryObjects && !settings.times.IsUnbounded() {
		return protocol.Query{}, protocol.Errorf(ErrInvalidArgument, "a file has no time, so StoredBetween applies only to ListObjects")
	}
	if err := settings.times.Validate(); err != nil {
		return protocol.Query{}, err
	}
	// JSON would replace invalid bytes, and so change the query.
	for _, name := range []string{namePrefix, settings.after} {
		if len(name) > 2*record.MaxNameBytes || !utf8.ValidString(name) {
			return protocol.Query{}, protocol.Errorf(ErrInvalidArgument, "name %.1100q in a listing is too long or not valid UTF-8", name)
		}
	}
	return protocol.Query{Kind: kind, Name: namePrefix, After: settings.after, Limit: settings.pageEntries, Delimited: settings.isDelimited && kind == protocol.QueryObjects}, nil
}

// iterate adapts a function that emits values to an iterator that ends with its error.
func iterate[T any](ctx context.Context, c *Client, produce func(emit func(T) error) error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		err := produce(func(value T) error {
			if err := c.checkDelivery(ctx); err != nil {
				return err
			}
			if !yield(value, nil) {
				return errStopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopped) {
			if _, hasCode := errors.AsType[*Error](err); !hasCode {
				err = fmt.Errorf("%w: %w", protocol.Errorf(ErrUnavailable, "the client failed locally"), err)
			}
			var zero T
			yield(zero, err)
		}
	}
}

// ListFiles returns, in byte order, the files of prefix and of the prefixes below
// it, or every file if prefix is empty. It omits the files that hold only objects' blobs,
// unless prefix is NAME/.object-blobs. It fails if any chain is unreadable.
func (c *Client) ListFiles(ctx context.Context, prefix string, options ...ListOption) iter.Seq2[File, error] {
	return iterate(ctx, c, func(emit func(File) error) error {
		namePrefix := ""
		if prefix != "" {
			if err := protocol.ValidateName(prefix); err != nil {
				return err
			}
			namePrefix = prefix + "/"
		}
		query, err := newNameQuery(protocol.QueryFiles, namePrefix, collectListOptions(options))
		if err != nil {
			return err
		}
		if c.direct == nil && !manifest.IsBlobPrefix(prefix) {
			return c.listStreamFiles(ctx, query, emit)
		}
		return c.listNames(ctx, query, func(entry *record.Entry) error { return emit(File{entry.Name, int64(entry.Length)}) })
	})
}

// FileSize returns the end of the last written range of file. It fails with
// ErrUnwritten if the file has no written byte, and with ErrDataLost if a loss may hide its end.
func (c *Client) FileSize(ctx context.Context, file string) (int64, error) {
	first, err := parseFileRange(file, 0, 1)
	if err != nil {
		return 0, err
	}
	for range 2 {
		if sizeBytes, err := c.findListedSize(ctx, first.chain, file); err != nil || sizeBytes > 0 {
			return int64(sizeBytes), err
		}
		// Only the server can tell an empty file from one of an unknown epoch.
		// If the check succeeds, the file was written meanwhile.
		if err := c.checkRange(ctx, first); err != nil {
			return 0, err
		}
	}
	return 0, protocol.Errorf(ErrUnavailable, "file %q is written but not listed", file)
}

// findListedSize returns zero for a file that chain does not list.
func (c *Client) findListedSize(ctx context.Context, chain uint32, file string) (uint64, error) {
	var entries []record.Entry
	err := c.runWithCurrentMap(ctx, func(m *cluster.Map) (err error) {
		entries, err = c.requestPage(ctx, chain, protocol.ListRequest{MapVersion: m.Version, Query: protocol.Query{Kind: protocol.QueryFiles, Name: file, Limit: 1}})
		return err
	})
	if err != nil || len(entries) == 0 || entries[0].Name != file {
		return 0, err
	}
	return entries[0].Length, nil
}

// ListChunks returns the written ranges of file in offset order. Of the options, only AllowIncompleteChunks applies.
func (c *Client) ListChunks(ctx context.Context, file string, options ...ListOption) iter.Seq2[Chunk, error] {
	return iterate(ctx, c, func(emit func(Chunk) error) error {
		whole, err := parseFileRange(file, 0, record.MaxOffset)
		if err != nil {
			return err
		}
		return c.listChunks(ctx, whole, collectListOptions(options).acceptsLoss, func(entry *record.Entry) error {
			return emit(Chunk{int64(entry.Offset), int64(entry.Length), entry.Checksum, time.Unix(0, entry.UnixNanos).UTC()})
		})
	})
}

// listChunks emits the chunks that overlap r. acceptsLoss is protocol.ListRequest.AcceptsUnidentifiedLoss.
func (c *Client) listChunks(ctx context.Context, r fileRange, acceptsLoss bool, emit func(*record.Entry) error) error {
	query := protocol.Query{Kind: protocol.QueryChunks, Name: r.file, Limit: protocol.MaxQueryLimit}
	for query.Range = (rangeset.Range{Start: r.offset, End: r.offset + r.length}); !query.Range.IsEmpty(); {
		entries, err := c.requestPage(ctx, r.chain, protocol.ListRequest{AcceptsUnidentifiedLoss: acceptsLoss, AcceptsStreamParts: true, Query: query})
		if err != nil {
			return err
		}
		for index := range entries {
			if err := emit(&entries[index]); err != nil {
				return err
			}
		}
		if len(entries) < query.Limit {
			break
		}
		query.Range.Start = entries[len(entries)-1].Range().End
	}
	return nil
}

// runWithCurrentMap calls list, and again whenever a chain refuses its map as old:
// a listing is complete only if it covers every chain of the current map.
func (c *Client) runWithCurrentMap(ctx context.Context, list func(m *cluster.Map) error) error {
	if c.direct != nil {
		// A Direct view lists the one chain of its server, whatever map that has.
		return list(&cluster.Map{Version: math.MaxUint64, ChainsVersion: math.MaxUint64, Chains: []cluster.Chain{{Slots: cluster.SlotRange{End: cluster.SlotCount}}}})
	}
	for minimumVersion := uint64(0); ; {
		m, err := c.startOperation(ctx).waitForMap(minimumVersion)
		if err != nil {
			return err
		}
		err = list(m)
		refusal, isRefusal := errors.AsType[*Error](err)
		if !isRefusal {
			return err
		}
		// After a rollback of the registry, m can lack the chain of a lower version. Its successor then merges both.
		lacksChain := refusal.SlotChain == nil && refusal.MapVersion > m.ChainsVersion
		if refusal.MapVersion <= m.Version && !lacksChain {
			return err
		}
		minimumVersion = max(refusal.MapVersion, m.Version+1)
	}
}

// listNames emits the union of all chains' results for query, in name order.
func (c *Client) listNames(ctx context.Context, query protocol.Query, emit func(*record.Entry) error) error {
	list := func(m *cluster.Map) error {
		listChains := func(coversAllChains bool) error {
			var cursors []*nameCursor
			for _, chain := range m.Chains {
				if coversAllChains || chain.Slots != (cluster.SlotRange{}) {
					cursors = append(cursors, &nameCursor{chain: chain.ID, query: query, coversAllChains: coversAllChains, acceptsLoss: true})
				}
			}
			return c.mergeNames(ctx, m.ChainsVersion, cursors, func(entry *record.Entry) error {
				query.After = entry.Name // A repetition resumes from here.
				return emit(entry)
			})
		}
		// Only the first owners of the slots hold objects, until one of them refuses because of a handover.
		if query.Kind == protocol.QueryObjects && len(m.Handovers) == 0 {
			if err := listChains(false); findReferral(err) == nil {
				return err
			}
		}
		return listChains(true)
	}
	if err := c.runWithCurrentMap(ctx, list); !errors.Is(err, errNotSelective) {
		return err
	}
	query.Times = protocol.TimeSpan{}
	return c.runWithCurrentMap(ctx, list)
}

// nameCursor pages through one chain's results for a query of names.
type nameCursor struct {
	chain uint32
	// query.After is the last name that was fetched.
	query       protocol.Query
	entries     []record.Entry
	isExhausted bool
	// coversAllChains is true if every chain has a cursor.
	coversAllChains bool
	acceptsLoss     bool
}

// mergeNames emits the entries of all cursors in name order, each name once.
func (c *Client) mergeNames(ctx context.Context, mapVersion uint64, cursors []*nameCursor, emit func(*record.Entry) error) error {
	limit := min(max(mergeBufferEntries/len(cursors), minPageEntries), protocol.MaxQueryLimit)
	limit = min(limit, cmp.Or(cursors[0].query.Limit, limit))
	for isFinished := false; !isFinished; {
		due := slices.DeleteFunc(slices.Clone(cursors), func(cursor *nameCursor) bool { return cursor.isExhausted || len(cursor.entries) > limit/2 })
		err := runParallel(ctx, c.runtime, len(due), listConcurrency, func(ctx context.Context, index int) error {
			cursor := due[index]
			cursor.query.Limit = limit
			request := protocol.ListRequest{MapVersion: mapVersion, CoversAllChains: cursor.coversAllChains, AcceptsUnidentifiedLoss: cursor.acceptsLoss, Query: cursor.query}
			page, err := c.requestPage(ctx, cursor.chain, request)
			cursor.entries = append(cursor.entries, page...)
			cursor.isExhausted = len(page) < limit
			if len(page) > 0 {
				cursor.query.After = page[len(page)-1].Name
			}
			return err
		})
		if err != nil {
			return err
		}
		var ready []*record.Entry
		ready, isFinished = takeReadyEntries(cursors)
		for len(ready) > 0 {
			count := 1
			for count < len(ready) && ready[count].Name == ready[0].Name {
				count++
			}
			entry, err := c.selectEntry(ctx, ready[:count])
			if err == nil {
				err = emit(entry)
			}
			if err != nil {
				return err
			}
			ready = ready[count:]
		}
	}
	return nil
}

// takeReadyEntries removes and sorts the entries that no later page can precede.
func takeReadyEntries(cursors []*nameCursor) (ready []*record.Entry, isFinished bool) {
	var bound string
	isFinished = true
	for _, cursor := range cursors {
		if !cursor.isExhausted && (isFinished || cursor.query.After < bound) {
			bound = cursor.query.After
			isFinished = false
		}
	}
	for _, cursor := range cursors {
		for len(cursor.entries) > 0 && (isFinished || cursor.entries[0].Name <= bound) {
			ready = append(ready, &cursor.entries[0])
			cursor.entries = cursor.entries[1:]
		}
	}
	slices.SortFunc(ready, func(a, b *record.Entry) int { return cmp.Compare(a.Name, b.Name) })
	return ready, isFinished
}

func (c *Client) requestPage(ctx context.Context, chainID uint32, request protocol.ListRequest) ([]record.Entry, error) {
	response, err := c.requestListResponse(ctx, chainID, request)
	if err == nil && !request.Query.Times.IsZero() && !response.IsSelective {
		return nil, errNotSelective
	}
	return response.Entries, err
}

func (c *Client) requestListResponse(ctx context.Context, chainID uint32, request protocol.ListRequest) (protocol.ListResponse, error) {
	r := &listRequest{ListRequest: request}
	_, err := c.startOperation(ctx).callChain(chainID, r)
	reportLoss(ctx, r.response.HasUnidentifiedLoss)
	return r.response, err
}

// listRequest is a request for one page of one chain's index.
type listRequest struct {
	protocol.ListRequest
	response protocol.ListResponse
}

func (r *listRequest) describe() (protocol.Type, *buffer.Buffer, int) {
	if r.Query.IsOccupancy {
		return protocol.TypeOccupancy, nil, 0
	}
	return protocol.TypeList, nil, 0
}

func (r *listRequest) encode(epoch cluster.EpochID, _ bool) []byte {
	r.Epoch = epoch
	return transport.EncodeJSON(r.ListRequest)
}

func (r *listRequest) accept(body *buffer.Buffer) error {
	defer body.Release()
	if err := r.response.Decode(body.Bytes); err != nil {
		return protocol.Errorf(ErrUnavailable, "%s", protocol.AsError(err).Message)
	}
	return nil
}
