package client

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"sync"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ObjectEvent is an object that WatchObjects has found.
type ObjectEvent struct {
	Object
	// HasReadySuccessor promises that the next event needs no wait.
	HasReadySuccessor bool `json:"-"`
	// ID is for ObjectPosition.Add.
	ID *ObjectEventID `json:"-"`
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
	s := w.client.newSubscription(ctx, protocol.WatchRequest{Name: w.namePrefix, IsForObjects: true}, &w.outages, w.signal)
	defer w.takePages()
	defer s.close()
	for {
		s.watchNewChains(w.startChain)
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

// startChain returns the objects that an earlier reader has left of its open intervals.
func (w *objectWatch) startChain(ctx context.Context, chain uint32) (protocol.LogCursor, updateHandler, error) {
	o := &chainObjects{objectWatch: w, chain: chain}
	o.cursor, o.open = w.start[chain].decompose()
	return o.cursor, o.acceptUpdate, o.listIntervals(ctx, 0)
}

// passEvents waits until the caller of WatchObjects takes events.
func (w *objectWatch) passEvents(ctx context.Context, events []ObjectEvent) {
	if len(events) == 0 {
		return
	}
	page := eventPage{events, w.client.runtime.NewSignal()}
	w.mutex.Lock()
	w.pages = append(w.pages, page)
	w.mutex.Unlock()
	w.signal.Notify()
	page.taken.Wait(ctx, platform.NoTimeout)
}
