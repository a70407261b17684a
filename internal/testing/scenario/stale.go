package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	stalePrefix     = "stale"
	staleWriteBytes = 100
	// staleRequestInterval is the time between two requests of one kind to the stale member.
	staleRequestInterval = 50 * time.Millisecond
	// stalePeriod is how long requests continue after the change, and again after the member resumes.
	stalePeriod = 2 * time.Second
)

func listStaleCases() []Case {
	var cases []Case
	for _, role := range []string{"head", "tail"} {
		index := slices.Index(roles, role)
		cases = append(cases,
			Case{"paused-" + role, prepareStaleMember(index, func(t *Testbed, name string) (undoFunc, error) { return t.Pause(name) })},
			Case{"cut-off-" + role, prepareStaleMember(index, func(t *Testbed, name string) (undoFunc, error) { return t.Isolate(name, IsolatedClients), nil })})
	}
	return cases
}

// prepareStaleMember returns a case in which the member at memberIndex is
// replaced without noticing, while clients keep addressing it in its old epoch.
func prepareStaleMember(memberIndex int, inject func(t *Testbed, name string) (undoFunc, error)) runFunc {
	return func(ctx context.Context, options Options, report *Report) error {
		return RunTestbed(ctx, options, Layout{Chains: 1, HasProxies: true}, func(t *Testbed) error {
			members, epoch, err := t.ListMembers(ctx, 0)
			if err != nil {
				return err
			}
			s := staleMember{Testbed: t, name: members[memberIndex], epoch: epoch}
			_, err = t.measureFaults(ctx, report, backgroundLoad, func() error { return s.replace(ctx, inject) })
			report.add(s.summarize()...)
			return err
		})
	}
}

// staleMember is a member of epoch that is about to be replaced.
type staleMember struct {
	*Testbed
	name  string
	epoch uint64
	// changeTime is when the next epoch was seen, in Unix nanoseconds.
	changeTime int64
	// requests holds the outcomes of the direct requests. Testbed.mutex guards it.
	requests []history.Operation
}

func (s *staleMember) replace(ctx context.Context, inject func(t *Testbed, name string) (undoFunc, error)) error {
	saved, err := s.AppendBlob(ctx, stalePrefix)
	if err != nil {
		return err
	}
	reserved := s.Client.Reserve(ctx, stalePrefix, 2*staleWriteBytes)
	if reserved.Error != "" {
		return errors.New(reserved.Message)
	}
	stop, err := s.startRequests(ctx, saved.Result, reserved.Result)
	if err != nil {
		return err
	}
	defer stop()
	if err := platform.SleepContext(ctx, 10*staleRequestInterval); err != nil {
		return err
	}
	if err := platform.PollUntil(ctx, history.RecoveryTimeout, s.checkServedRequest); err != nil {
		return err
	}
	undo, err := inject(s.Testbed, s.name)
	if err != nil {
		return err
	}
	return errors.Join(s.writeInNextEpoch(ctx, reserved.Result), platform.SleepContext(ctx, stalePeriod), undo(), platform.SleepContext(ctx, stalePeriod))
}

// checkServedRequest fails until the member has served a direct request, which a head does only after a commit.
func (s *staleMember) checkServedRequest() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.ContainsFunc(s.requests, isRequestServed) {
		return fmt.Errorf("%s served none of %d requests in epoch %d before the fault", s.name, len(s.requests), s.epoch)
	}
	return nil
}

func isRequestServed(request history.Operation) bool {
	return request.Error == "" || request.Error == protocol.Unwritten || request.Error == protocol.Written
}

// writeInNextEpoch makes the stale member's state wrong: the prefix gets a new
// file, and the end of the reservation gets written.
func (s *staleMember) writeInNextEpoch(ctx context.Context, reserved history.Descriptor) error {
	if _, err := s.WaitForRemoval(ctx, 0, s.name); err != nil {
		return err
	}
	s.changeTime = time.Now().UnixNano()
	_, err := s.AppendBlob(ctx, stalePrefix)
	if written := s.Client.Write(ctx, reserved.Name, reserved.Offset+staleWriteBytes, rand.Uint64(), staleWriteBytes); written.Error != "" {
		return errors.Join(err, fmt.Errorf("write in the next epoch: %s", written.Message))
	}
	return err
}

// startRequests sends every kind of request to the member in its epoch, without
// waiting for earlier answers, so that a paused member finds many when it resumes.
func (s *staleMember) startRequests(ctx context.Context, saved, reserved history.Descriptor) (stop func(), err error) {
	opened, err := s.OpenClient(IsolatedClients, 0)
	if err != nil {
		return nil, err
	}
	direct := s.recorder.Wrap("stale-client", opened).Direct(s.FindAddress(s.name), 0, s.epoch)
	senders := []func() history.Operation{
		func() history.Operation {
			return direct.Append(ctx, stalePrefix, rand.Uint64(), staleWriteBytes, true, "")
		},
		func() history.Operation { return direct.Reserve(ctx, stalePrefix, staleWriteBytes) },
		func() history.Operation {
			return direct.Write(ctx, reserved.Name, reserved.Offset, rand.Uint64(), staleWriteBytes)
		},
		func() history.Operation { return direct.Read(ctx, saved.Name, saved.Offset, saved.Length) },
		func() history.Operation {
			return direct.Read(ctx, reserved.Name, reserved.Offset+staleWriteBytes, staleWriteBytes)
		},
		func() history.Operation { return direct.FileSize(ctx, reserved.Name) },
		func() history.Operation { return direct.ListChunks(ctx, reserved.Name) },
		func() history.Operation { return direct.ListFiles(ctx, stalePrefix) },
	}
	sending, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for platform.SleepContext(sending, staleRequestInterval) == nil {
			for _, send := range senders {
				tasks.Go(func() {
					outcome := send()
					s.mutex.Lock()
					defer s.mutex.Unlock()
					s.requests = append(s.requests, outcome)
				})
			}
		}
	})
	return func() {
		cancel()
		tasks.Wait()
	}, nil
}

// summarize counts the direct requests. Those served before the change show that the requests are valid.
func (s *staleMember) summarize() []Figure {
	var servedBefore, sentAfter, servedAfter, refusedAfter int
	for _, request := range s.requests {
		isServed := isRequestServed(request)
		switch {
		case request.Start < s.changeTime && isServed:
			servedBefore++
		case request.Start < s.changeTime:
		case isServed:
			sentAfter++
			servedAfter++
		case request.Error == protocol.WrongEpoch:
			sentAfter++
			refusedAfter++
		default:
			sentAfter++
		}
	}
	return []Figure{
		newFigure("served_before_change", servedBefore).atLeast(1),
		newFigure("sent_after_change", sentAfter),
		newFigure("wrong_epoch_after_change", refusedAfter).atLeast(1),
		newFigure("served_after_change", servedAfter).atMost(0),
	}
}
