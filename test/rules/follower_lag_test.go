//go:build long

package rules

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/testing/simulation/network"
)

// followedStream is a stream, and a follower of it on a host of its own.
type followedStream struct {
	script *script
	stream *client.Stream
	host   *network.Host
	// While isBlocked, the follower does not return from its latest frame.
	frameCount int64
	isBlocked  bool
}

// startFollowedStream returns once the follower is current.
func (s *script) startFollowedStream() *followedStream {
	f := &followedStream{script: s, host: s.network.AddHost("follower")}
	var err error
	f.stream, err = s.newClient().OpenStream(context.Background(), "followed", client.StreamConfig{})
	s.requireNoError(err)
	follower, err := client.New(platform.Inject(client.Config{Endpoints: []string{s.a.host.Address}}, s.control, f.host.Attach(s.control)))
	s.requireNoError(err)
	s.control.Go(func() {
		for blob, err := range follower.Cat(context.Background(), "followed", client.Follow()) {
			s.requireNoError(err)
			expectEqual(s, "the number of the frame", int64(blob.Data[0]), f.frameCount)
			for f.frameCount++; f.isBlocked; {
				s.sleep(pollInterval)
			}
		}
	})
	f.writeFrame(1)
	s.sleep(time.Second)
	return f
}

func (f *followedStream) writeFrame(sizeBytes int) {
	frame := make([]byte, sizeBytes)
	frame[0] = byte(f.stream.NextFrame())
	f.script.requireNoError(errors.Join(f.stream.WriteFrame(frame), f.stream.Flush()))
}

func (f *followedStream) expectCurrentWithin(limit time.Duration) {
	s := f.script
	start := s.scheduler.Now()
	s.waitUntil("the follower has every frame", func() bool { return f.frameCount == f.stream.NextFrame() })
	if actual := s.scheduler.Now() - start; actual > limit {
		s.Fatalf("the follower needed %v for frame %d, expected at most %v", actual, f.frameCount-1, limit)
	}
}

// Each answer of the member takes 0.4 s, which is below the hedge delay of other large reads.
func TestR33FollowerReadsItsBacklogAroundASlowMember(t *testing.T) {
	t.Parallel()
	runWithFewSeeds := func(t *testing.T, steps func(s *script)) { runScriptWithSeeds(t, 0, 4, steps) }
	runPerRole(t, runWithFewSeeds, func(s *script, member *machine) {
		f := s.startFollowedStream()
		f.isBlocked = true
		for range 16 {
			f.writeFrame(largeReadBytes)
		}
		s.sleep(settleDuration)
		member.host.ExtraLatency, f.isBlocked = 200*time.Millisecond, false
		f.expectCurrentWithin(350 * time.Millisecond)
	})
}

func TestR33FollowerNeedsOnlyOneReachableMember(t *testing.T) {
	t.Parallel()
	runScriptPerMember(t, func(s *script, reachable *machine) {
		f := s.startFollowedStream()
		for _, m := range slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == reachable }) {
			s.network.Block(f.host, m.host)
			s.network.Block(m.host, f.host)
		}
		// The pauses outlast the requests that the other members held.
		for _, sizeBytes := range []int{1, 128 << 10, 1, 128 << 10} {
			f.writeFrame(sizeBytes)
			f.expectCurrentWithin(time.Second)
			s.sleep(observationDuration / 2)
		}
		// The first frame of another writer takes several listings.
		var err error
		f.stream, err = s.newClient().OpenStream(context.Background(), "followed", client.StreamConfig{})
		s.requireNoError(err)
		f.frameCount = 0
		f.writeFrame(1)
		f.expectCurrentWithin(time.Second)
	})
}
