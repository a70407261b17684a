package client

// This file finds the objects of one chain for WatchObjects, on that chain's task.

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// chainObjects has passed on the objects before cursor, apart from those of open, which is in log order.
// Between two updates, open has only waived intervals.
type chainObjects struct {
	*objectWatch
	chain  uint32
	cursor protocol.LogCursor
	open   []openInterval
}

// acceptUpdate returns the objects of an interval in the order of their names, as a listing does, so that one position resumes both.
func (o *chainObjects) acceptUpdate(ctx context.Context, update *chainUpdate) error {
	index := len(o.open)
	o.cursor, o.open = update.interval.End, append(o.open, openInterval{Interval: update.interval})
	switch {
	case !update.NeedsListing:
		slices.SortFunc(update.Entries, func(a, b record.Entry) int { return strings.Compare(a.Name, b.Name) })
		o.passEntries(ctx, index, update.Entries, false, true)
		return nil
	case update.interval.Start.Log != update.interval.End.Log:
		// A restored record is listed only after an epoch has ended its waiver.
		return o.listIntervals(ctx, 0)
	}
	return o.listIntervals(ctx, index)
}

// listIntervals passes on the objects of o.open from firstIndex on.
func (o *chainObjects) listIntervals(ctx context.Context, firstIndex int) error {
	for index := len(o.open) - 1; index >= firstIndex; index-- {
		pieces, err := o.listInterval(ctx, index)
		if err != nil {
			return err
		}
		if pieces != nil {
			o.open = slices.Replace(o.open, index, index+1, pieces...)
			index += len(pieces)
		}
	}
	return nil
}

// listInterval passes on the objects of o.open[index], and removes that unless it is waived. If only
// a part of it is waived, it returns the pieces that must be listed instead.
func (o *chainObjects) listInterval(ctx context.Context, index int) (pieces []openInterval, err error) {
	open := &o.open[index]
	returned := collectDigests(open.Returned)
	for after := open.After; ; {
		page, err := o.requestPage(ctx, open.Interval, after)
		if err != nil {
			return nil, err
		}
		pieces, arePiecesWaived := open.splitAtWaivers(page.WaivedIntervals)
		if len(pieces) > 1 {
			return pieces, nil
		}
		// A server of v0.6 names no intervals.
		isWaived := slices.Contains(arePiecesWaived, true) || open.WasWaived && page.HasUnidentifiedLoss && page.WaivedIntervals == nil
		open.WasWaived = open.WasWaived || isWaived
		if !isWaived && after != open.After {
			// The waiver has ended since the previous page.
			after, returned = open.After, collectDigests(open.Returned)
			continue
		}
		entries, isLast := page.Entries, len(page.Entries) < protocol.MaxQueryLimit
		if !isLast {
			after = entries[len(entries)-1].Name
		}
		if open.WasWaived {
			if entries, err = o.selectRestored(ctx, entries, returned); err != nil {
				return nil, err
			}
		}
		o.passEntries(ctx, index, entries, isWaived, isLast)
		if isLast {
			return nil, nil
		}
		if !isWaived {
			open.After = after
		}
	}
}

func (o *chainObjects) requestPage(ctx context.Context, interval protocol.LogInterval, after string) (page protocol.ListResponse, err error) {
	c := o.client
	request := protocol.ListRequest{
		CoversAllChains: true, AcceptsUnidentifiedLoss: true, AcceptsWaivedIntervals: true,
		Query: protocol.Query{Kind: protocol.QueryObjects, Name: o.namePrefix, After: after, Interval: interval, IsBrief: true, Limit: protocol.MaxQueryLimit},
	}
	listPage := func(m *cluster.Map) (err error) {
		request.MapVersion = m.ChainsVersion
		page, err = c.requestListResponse(ctx, o.chain, request)
		return err
	}
	err = o.outages.repeat(ctx, c, func() error { return c.runWithCurrentMap(ctx, listPage) })
	return page, err
}

// selectRestored omits the entries of a waived interval that were returned, or whose name was written again.
func (o *chainObjects) selectRestored(ctx context.Context, entries []record.Entry, returned map[shortDigest]bool) ([]record.Entry, error) {
	c := o.client
	entries = slices.DeleteFunc(entries, func(entry record.Entry) bool { return returned[computeNameDigest(entry.Name)] })
	err := runParallel(ctx, c.runtime, len(entries), scanConcurrency, func(ctx context.Context, index int) error {
		entry := &entries[index]
		query := protocol.Query{Kind: protocol.QueryObjects, Name: entry.Name, IsBrief: true, Limit: 1}
		compareCurrent := func(current *record.Entry) error {
			if current.Name == entry.Name && !current.IsUnreadable() && !entry.IsUnreadable() && !bytes.Equal(current.Attributes, entry.Attributes) {
				entry.Name = ""
			}
			return errStopped
		}
		return o.outages.repeat(ctx, c, func() error {
			if err := c.listNames(ctx, query, compareCurrent); !errors.Is(err, errStopped) {
				return err
			}
			return nil
		})
	})
	return slices.DeleteFunc(entries, func(entry record.Entry) bool { return entry.Name == "" }), err
}

// passEntries waits until the caller of WatchObjects takes the objects of entries, which are of o.open[index].
// If isLast, they end that interval, unless it isWaived.
func (o *chainObjects) passEntries(ctx context.Context, index int, entries []record.Entry, isWaived, isLast bool) {
	var events []ObjectEvent
	open := &o.open[index]
	for entryIndex := range entries {
		entry := &entries[entryIndex]
		if strings.HasPrefix(entry.Name, SystemDirectory) && !strings.HasPrefix(o.namePrefix, SystemDirectory) {
			continue
		}
		if isWaived {
			digest := computeNameDigest(entry.Name)
			open.Returned = append(open.Returned, digest[:]...)
		} else {
			open.After = entry.Name
		}
		events = append(events, ObjectEvent{Object: newListedObject(entry), ID: &ObjectEventID{o.namePrefix, o.chain, newChainPosition(o.cursor, o.open)}})
	}
	if isLast && !isWaived {
		o.open = slices.Delete(o.open, index, index+1)
		if len(events) > 0 {
			events[len(events)-1].ID.position = newChainPosition(o.cursor, o.open)
		}
	}
	o.passEvents(ctx, events)
}
