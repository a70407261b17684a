package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

const (
	maxOverloadMemoryMebibytes = 1024
	floodBlobBytes             = 1 << 20
	// floodPause stays below the longest failure timeout, which its case sets.
	floodPause   = 3 * time.Second
	floodTimeout = client.DefaultTimeout
)

// overloadFunc overloads the only chain of t with clientCount clients.
type overloadFunc func(ctx context.Context, t *Testbed, clientCount int, report *Report) error

func listOverloadCases() []Case {
	return []Case{{"full-queue", prepareOverload(floodHead, 2000, cluster.MaxFailureTimeout)}, {"reconnect", prepareOverload(connectAtOnce, 9000, 0)}}
}

// prepareOverload returns a case in which overload must cost neither an epoch nor unbounded memory.
func prepareOverload(overload overloadFunc, defaultClientCount int, failureTimeout time.Duration) runFunc {
	return func(ctx context.Context, options Options, report *Report) error {
		clientCount := cmp.Or(options.Connections, defaultClientCount)
		options.Connections = 0 // The measured load keeps its own.
		return RunTestbed(ctx, options, Layout{Chains: 1, FailureTimeout: failureTimeout}, func(t *Testbed) error {
			measured, err := t.measureFaults(ctx, report, backgroundLoad, func() error { return overload(ctx, t, clientCount, report) })
			if err != nil {
				return err
			}
			peakBytes, err := t.MeasurePeakMemory(t.listServers(0)...)
			report.add(newFigure("clients", clientCount), newFigure("epoch_changes", measured.epochChanges).atMost(0),
				newFigure("peak_memory_mib", peakBytes>>20).atMost(maxOverloadMemoryMebibytes))
			return err
		})
	}
}

// runClients calls run on clientCount new clients, all at the same moment.
func (t *Testbed) runClients(clientCount int, run func(index int, c *client.Client) error) error {
	var group errgroup.Group
	var ready, done sync.WaitGroup
	ready.Add(clientCount)
	done.Add(clientCount)
	for index := range clientCount {
		group.Go(func() error {
			opened, err := t.NewClient()
			ready.Done()
			ready.Wait()
			if err == nil {
				defer opened.Close()
				err = run(index, opened)
			}
			done.Done()
			done.Wait() // The servers hold all connections at once.
			return err
		})
	}
	return group.Wait()
}

// floodHead sends more than the head can queue while the tail is paused. Nothing
// commits then, so a refusal before the resumption did not wait for the queue. The clients
// connect first and share one payload, so that their own work cannot prolong the pause.
func floodHead(ctx context.Context, t *Testbed, clientCount int, report *Report) error {
	members, epoch, err := t.ListMembers(ctx, 0)
	if err != nil {
		return err
	}
	connections := make([]*transport.Client, clientCount)
	for index := range connections {
		connections[index] = transport.NewClient(platform.System{}, t.selectNetwork(OrdinaryClients), t.FindAddress(members[0]), t.ClientConfig().Token)
		defer connections[index].Disconnect()
		if err := connections[index].CallJSON(ctx, protocol.TypeTopology, protocol.TopologyRequest{}, nil, floodTimeout); err != nil {
			return fmt.Errorf("connect client %d: %w", index, err)
		}
	}
	payload := buffer.Copy(history.GeneratePayload(1, floodBlobBytes))
	defer payload.Release()
	blob := record.Record{Kind: record.KindAppend, Name: "flood", Length: floodBlobBytes, Checksum: client.ComputeChecksum(payload.Bytes)}
	resume, err := t.Pause(members[len(members)-1])
	if err != nil {
		return err
	}
	var isResumed atomic.Bool
	var accepted, refused, refusedDuringPause atomic.Uint64
	var group errgroup.Group
	group.Go(func() error {
		defer isResumed.Store(true)
		return errors.Join(platform.SleepContext(ctx, floodPause), resume())
	})
	for index, connection := range connections {
		write := protocol.WriteRequest{Epoch: cluster.EpochID{Number: epoch}, Record: blob}
		write.Request = record.RequestID{Writer: record.Digest{1}, Sequence: uint64(index + 1)}
		group.Go(func() error {
			receipt, err := connection.Call(ctx, protocol.TypeWrite, write.Append(nil), payload.Retain(), floodTimeout)
			receipt.Release()
			switch {
			case err == nil:
				accepted.Add(1)
			case !errors.Is(err, client.ErrOverloaded):
				return fmt.Errorf("append to a full queue: %w", err)
			case !isResumed.Load():
				refusedDuringPause.Add(1)
				fallthrough
			default:
				refused.Add(1)
			}
			return nil
		})
	}
	err = group.Wait()
	report.add(newFigure("accepted", accepted.Load()).atLeast(1), newFigure("refused", refused.Load()),
		newFigure("refused_during_pause", refusedDuringPause.Load()).atLeast(1))
	return err
}

// connectAtOnce makes all clients connect and append at the same moment, several times.
func connectAtOnce(ctx context.Context, t *Testbed, clientCount int, report *Report) error {
	const waveCount = 3
	var longestWave time.Duration
	for wave := range waveCount {
		start := time.Now()
		err := t.runClients(clientCount, func(index int, c *client.Client) error {
			recorded := t.recorder.Wrap(fmt.Sprint("instrument-", index), c)
			appended := recorded.Append(ctx, fmt.Sprint("instrument/", index), uint64(wave*clientCount+index), 4096, false, "")
			if appended.Error != "" {
				return fmt.Errorf("append of a new client: %s", appended.Message)
			}
			recorded.Read(ctx, appended.Result.Name, appended.Result.Offset, appended.Result.Length)
			return nil
		})
		if err != nil {
			return err
		}
		longestWave = max(longestWave, time.Since(start))
	}
	report.add(newFigure("all_clients_served_s", longestWave.Seconds()).atMost(history.RecoveryTimeout.Seconds()).markSpeed())
	return nil
}
