package client

import (
	"cmp"
	"context"
	"encoding/json"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const objectPositionVersion = 1

// ObjectEvent is an object that WatchObjects has found.
type ObjectEvent struct {
	Object
	// HasReadySuccessor promises that the next event needs no wait.
	HasReadySuccessor bool `json:"-"`
	// ID is for ObjectPosition.Add.
	ID *ObjectEventID `json:"-"`
}

// ObjectEventID is the position of one chain after an event.
type ObjectEventID struct {
	namePrefix string
	chain      uint32
	position   chainPosition
}

// Chain returns the chain of the event. Of several events of one chain, ObjectPosition.Add needs only the last.
func (id *ObjectEventID) Chain() int { return int(id.chain) }

// chainPosition covers the objects before Interval.Start, and those of Interval up to the name After.
type chainPosition struct {
	// Interval has no End between two intervals.
	Interval protocol.LogInterval `json:"interval"`
	After    string               `json:"after,omitempty"`
}

// ObjectPosition says which objects of WatchObjects a reader has processed. Its JSON has about 100 bytes
// for each chain. The zero value is the start. It is not safe for concurrent use.
type ObjectPosition struct {
	namePrefix string
	chains     map[uint32]chainPosition
}

// Add records event, and every earlier one of its call of WatchObjects that came from the same chain, as processed.
func (p *ObjectPosition) Add(event ObjectEvent) {
	if p.chains == nil {
		p.chains = map[uint32]chainPosition{}
	}
	p.namePrefix = event.ID.namePrefix
	p.chains[event.ID.chain] = event.ID.position
}

type encodedObjectPosition struct {
	Version    int                      `json:"objects_version"`
	NamePrefix string                   `json:"name_prefix"`
	Chains     map[uint32]chainPosition `json:"chains"`
}

// MarshalJSON implements json.Marshaler.
func (p ObjectPosition) MarshalJSON() ([]byte, error) {
	return json.Marshal(encodedObjectPosition{objectPositionVersion, p.namePrefix, p.chains})
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *ObjectPosition) UnmarshalJSON(data []byte) error {
	var encoded encodedObjectPosition
	if err := json.Unmarshal(data, &encoded); err != nil {
		return protocol.Errorf(ErrInvalidArgument, "decode position: %v", err)
	}
	if encoded.Version != objectPositionVersion {
		return protocol.Errorf(ErrInvalidArgument, "position has objects_version %d, expected %d", encoded.Version, objectPositionVersion)
	}
	*p = ObjectPosition{encoded.NamePrefix, encoded.Chains}
	return nil
}

// WatchConfig describes one WatchObjects. The zero value is valid.
type WatchConfig struct {
	// Start, unless nil, omits the objects that it has at the time of the call.
	Start *ObjectPosition
	// OnOutage is told, once per Config.Timeout, why the call waits for a chain. It must not block.
	OnOutage func(error)
}

// WatchObjects returns each object whose name starts with namePrefix once, in any order: those that exist, and then each new one as
// the servers push it. Once it has reached the cluster, it waits out every outage. The iteration ends only with an error,
// which wraps the context's error once that has ended. It omits SystemDirectory unless namePrefix starts with it.
func (c *Client) WatchObjects(ctx context.Context, namePrefix string, config WatchConfig) iter.Seq2[ObjectEvent, error] {
	start := *cmp.Or(config.Start, &ObjectPosition{})
	start.chains = maps.Clone(start.chains)
	return iterate(ctx, c, func(emit func(ObjectEvent) error) error {
		switch _, err := newNameQuery(protocol.QueryObjects, namePrefix, listOptions{}); {
		case err != nil:
			return err
		case c.direct != nil:
			return protocol.Errorf(ErrInvalidArgument, "objects are on many chains, and a Direct view has one server")
		case len(start.chains) > 0 && start.namePrefix != namePrefix:
			return protocol.Errorf(ErrInvalidArgument, "the position is for names that start with %.1100q, expected %q", start.namePrefix, namePrefix)
		}
		if _, err := c.startOptionalOperation(ctx).waitForStreamFormat(); err != nil {
			return err
		}
		w := &objectWatch{client: c, namePrefix: namePrefix, start: start.chains, outages: outageReporter{report: config.OnOutage}, signal: c.runtime.NewSignal()}
		return w.run(ctx, emit)
	})
}

// objectWatch is the state of one WatchObjects.
type objectWatch struct {
	client     *Client
	namePrefix string
	start      map[uint32]chainPosition
	outages    outageReporter
	// signal wakes the task that called WatchObjects.
	signal platform.Signal

	mutex sync.Mutex
	// pages has at most one page of each chain, whose task waits for it to be taken.
	pages []eventPage
}

type eventPage struct {
	events []ObjectEvent
	taken  platform.Signal
}

func (w *objectWatch) run(ctx context.Context, emit func(ObjectEvent) error) error {
	s := w.client.newSubscription(ctx, protocol.WatchRequest{Name: w.namePrefix, IsForObjects: true}, &w.outages, w.signal, w.acceptUpdate)
	defer w.takePages()
	defer s.close()
	for {
		s.watchNewChains(w.finishInterval)
		for _, page := range w.takePages() {
			for index, event := range page.events {
				event.HasReadySuccessor = index+1 < len(page.events)
				if err := emit(event); err != nil {
					return err
				}
			}
		}
		if err := s.checkFailure(); err != nil {
			return err
		}
		w.signal.Wait(context.Background(), recheckInterval)
	}
}

func (w *objectWatch) takePages() []eventPage {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	pages := w.pages
	w.pages = nil
	for _, page := range pages {
		page.taken.Notify()
	}
	return pages
}

// finishInterval returns the objects that an earlier reader has left of its last interval, and the cursor after it.
func (w *objectWatch) finishInterval(ctx context.Context, chain uint32) (protocol.LogCursor, error) {
	position := w.start[chain]
	if position.Interval.End == (protocol.LogCursor{}) {
		return position.Interval.Start, nil
	}
	return position.Interval.End, w.listInterval(ctx, chain, position)
}

// acceptUpdate returns the objects of an interval in the order of their names, as a listing does, so that one position resumes both.
func (w *objectWatch) acceptUpdate(ctx context.Context, update *chainUpdate) error {
	if update.NeedsListing {
		return w.listInterval(ctx, update.chain, chainPosition{Interval: update.interval})
	}
	slices.SortFunc(update.Entries, func(a, b record.Entry) int { return strings.Compare(a.Name, b.Name) })
	w.passEntries(ctx, update.chain, update.interval, update.Entries, true)
	return nil
}

func (w *objectWatch) listInterval(ctx context.Context, chain uint32, position chainPosition) error {
	c := w.client
	query := protocol.Query{Kind: protocol.QueryObjects, Name: w.namePrefix, After: position.After, Interval: position.Interval, IsBrief: true, Limit: protocol.MaxQueryLimit}
	for {
		var entries []record.Entry
		listPage := func(m *cluster.Map) (err error) {
			entries, err = c.requestPage(ctx, chain, protocol.ListRequest{MapVersion: m.ChainsVersion, CoversAllChains: true, AcceptsUnidentifiedLoss: true, Query: query})
			return err
		}
		if err := w.outages.repeat(ctx, c, func() error { return c.runWithCurrentMap(ctx, listPage) }); err != nil {
			return err
		}
		isLast := len(entries) < query.Limit
		w.passEntries(ctx, chain, position.Interval, entries, isLast)
		if isLast {
			return nil
		}
		query.After = entries[len(entries)-1].Name
	}
}

// passEntries waits until the caller of WatchObjects takes the objects of entries. If isLast, they end interval.
func (w *objectWatch) passEntries(ctx context.Context, chain uint32, interval protocol.LogInterval, entries []record.Entry, isLast bool) {
	// The caller also looks for added chains.
	defer w.signal.Notify()
	page := eventPage{taken: w.client.runtime.NewSignal()}
	for index := range entries {
		if name := entries[index].Name; !strings.HasPrefix(name, SystemDirectory) || strings.HasPrefix(w.namePrefix, SystemDirectory) {
			id := &ObjectEventID{w.namePrefix, chain, chainPosition{interval, name}}
			page.events = append(page.events, ObjectEvent{Object: newListedObject(&entries[index]), ID: id})
		}
	}
	if len(page.events) == 0 {
		return
	}
	if isLast {
		page.events[len(page.events)-1].ID.position = chainPosition{Interval: protocol.LogInterval{Start: interval.End}}
	}
	w.mutex.Lock()
	w.pages = append(w.pages, page)
	w.mutex.Unlock()
	w.signal.Notify()
	page.taken.Wait(ctx, platform.NoTimeout)
}
