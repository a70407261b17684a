package simulation

// This file stores objects beside the streams, and checks a subscriber to them (R33).

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/client"
)

const eventPrefix = "events/"

// eventState is the state of the objects below eventPrefix.
type eventState struct {
	// acknowledged is in order. isReturned has every name that was sent.
	acknowledged []string
	isReturned   map[string]bool
	position     []byte
}

func (s *simulation) startObjectEvents() error {
	s.streams.events = eventState{isReturned: map[string]bool{}, position: []byte(`{"objects_version":1}`)}
	for _, step := range []func(*client.Client){s.putEventObjects, s.followObjects} {
		if err := s.startStreamClient(step); err != nil {
			return err
		}
	}
	return nil
}

// putEventObjects uses names whose order differs from that of the log.
func (s *simulation) putEventObjects(store *client.Client) {
	e := &s.streams.events
	for range s.Random.IntN(12) {
		name := fmt.Sprintf("%s%d/%d", eventPrefix, s.Random.IntN(10), len(e.isReturned))
		e.isReturned[name] = false
		if _, err := store.PutObject(context.Background(), name, strings.NewReader("event")); err != nil {
			return
		}
		e.acknowledged = append(e.acknowledged, name)
	}
}

// followObjects resumes the subscriber for a while.
func (s *simulation) followObjects(store *client.Client) {
	s.resumeObjectWatch(store, s.DrawDuration(0, 20*time.Second), func() bool { return s.DrawBool(0.1) })
}

func (s *simulation) resumeObjectWatch(store *client.Client, duration time.Duration, isDone func() bool) {
	e := &s.streams.events
	ctx, cancel := context.WithCancel(context.Background())
	s.After(duration, cancel)
	var position client.ObjectPosition
	if err := json.Unmarshal(e.position, &position); err != nil {
		s.failf("%w", err)
	}
	startTime := s.control.Now().UnixNano()
	for event, err := range store.WatchObjects(ctx, eventPrefix, client.WatchConfig{Start: &position}) {
		if err != nil {
			isAwaitingWaiver := errors.Is(err, client.ErrDataLost) && s.hasUndeclaredLossSince(startTime)
			if !errors.Is(err, context.Canceled) && !errors.Is(err, client.ErrUnavailable) && !isAwaitingWaiver {
				s.failf("the subscriber to %s fails: %w", eventPrefix, err)
			}
			break
		}
		if isReturned, exists := e.isReturned[event.Name]; isReturned || !exists {
			s.failf("R33: the subscriber got %q: is_repeated=%t", event.Name, isReturned)
		}
		e.isReturned[event.Name] = true
		s.counters["stream: object event"]++
		if position.Add(event); isDone() {
			break
		}
	}
	e.position, _ = json.Marshal(position) // Every position has an encoding.
}

// checkObjectEvents follows the recovery.
func (s *simulation) checkObjectEvents(store *client.Client) error {
	e := &s.streams.events
	isComplete := func() bool {
		for len(e.acknowledged) > 0 && e.isReturned[e.acknowledged[0]] {
			e.acknowledged = e.acknowledged[1:]
		}
		return len(e.acknowledged) == 0
	}
	if !isComplete() {
		s.resumeObjectWatch(store, 10*time.Second, isComplete)
	}
	if !isComplete() {
		return fmt.Errorf("R33: the subscriber has skipped %q; its position is %s", e.acknowledged[0], e.position)
	}
	return nil
}
