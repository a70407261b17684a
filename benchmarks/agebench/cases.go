//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
)

const (
	operationCount = 20_000
	listingCount   = 200
	commandCount   = 20
	idleDuration   = 5 * time.Second
)

// benchmarkCase yields one number, of which less is better.
type benchmarkCase struct {
	name    string
	measure func(context.Context, *subject) (float64, error)
}

func listCases() []benchmarkCase {
	return []benchmarkCase{
		{"memory at rest, MiB", measureMemory},
		{"idle CPU of a server, ms/s", measureIdleProcessorTime},
		newOperationCase("append", operationCount, func(ctx context.Context, s *subject, _ int) error {
			_, err := s.store.Append(ctx, "measured", payload)
			return err
		}),
		newOperationCase("keyed append", operationCount, func(ctx context.Context, s *subject, _ int) error {
			_, err := s.store.Append(ctx, "measured", payload, client.WithIdempotencyKey(rand.Text()))
			return err
		}),
		newOperationCase("put", operationCount, func(ctx context.Context, s *subject, _ int) error {
			return s.putObject(ctx, "measured/"+rand.Text())
		}),
		newOperationCase("get", operationCount, getFixtureObject),
		newOperationCase("absent object", operationCount, func(ctx context.Context, s *subject, _ int) error {
			if _, err := s.store.StatObject(ctx, rand.Text()); !errors.Is(err, client.ErrNotFound) {
				return errors.Join(errors.New("expected not found"), err)
			}
			return nil
		}),
		newOperationCase("list objects", listingCount, func(ctx context.Context, s *subject, _ int) error {
			return requireCount(s.store.ListObjects(ctx, "fixture/"), fixtureCount)
		}),
		newOperationCase("list files", operationCount, func(ctx context.Context, s *subject, _ int) error {
			return requireCount(s.store.ListFiles(ctx, "fixture"), 1)
		}),
		newOperationCase("cat", listingCount, func(ctx context.Context, s *subject, _ int) error {
			return requireCount(s.store.Cat(ctx, "fixture"), fixtureCount)
		}),
		newCommandCase("status"),
		newCommandCase("append", "measured"),
		newCommandCase("get", formatFixtureName(0), "-"),
		newCommandCase("ls", "fixture/"),
		{"epochs command for the last one, ms", func(ctx context.Context, s *subject) (float64, error) {
			latest, err := s.readLatestProjection(s.writableChain)
			if err != nil {
				return 0, err
			}
			return newCommandCase("epochs", fmt.Sprint(latest.Chain), "--from", fmt.Sprint(latest.Epoch)).measure(ctx, s)
		}},
		{"memory after the load, MiB", measureMemory},
		{"epoch change, ms", measureEpochChange},
		{"append after the head is killed, ms", measureFailover},
		{"restart until the server answers, ms", func(ctx context.Context, s *subject) (float64, error) {
			answerTime, _, err := restartTail(ctx, s)
			return toMilliseconds(answerTime), err
		}},
		{"restart until the chain is complete, ms", func(ctx context.Context, s *subject) (float64, error) {
			_, completionTime, err := restartTail(ctx, s)
			return toMilliseconds(completionTime), err
		}},
	}
}

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

func newOperationCase(name string, count int, run func(ctx context.Context, s *subject, index int) error) benchmarkCase {
	return benchmarkCase{name + ", µs", func(ctx context.Context, s *subject) (float64, error) {
		start := time.Now()
		err := runConcurrently(count, func(index int) error { return run(ctx, s, index) })
		return time.Since(start).Seconds() * 1e6 / float64(count), err
	}}
}

func newCommandCase(arguments ...string) benchmarkCase {
	return benchmarkCase{arguments[0] + " command, ms", func(ctx context.Context, s *subject) (float64, error) {
		start := time.Now()
		for range commandCount {
			if err := s.runCommand(ctx, arguments...); err != nil {
				return 0, err
			}
		}
		return toMilliseconds(time.Since(start)) / commandCount, nil
	}}
}

func getFixtureObject(ctx context.Context, s *subject, index int) error {
	reader, err := s.store.OpenObject(ctx, formatFixtureName(index))
	if err != nil {
		return err
	}
	var actual bytes.Buffer
	err = reader.WriteRange(ctx, &actual, 0, int64(len(payload)))
	if err == nil && !bytes.Equal(actual.Bytes(), payload) {
		return fmt.Errorf("object %s has other bytes", formatFixtureName(index))
	}
	return err
}

func requireCount[Item any](items iter.Seq2[Item, error], expected int) error {
	actual := 0
	for _, err := range items {
		if err != nil {
			return err
		}
		actual++
	}
	if actual != expected {
		return fmt.Errorf("the listing has %d items, expected %d", actual, expected)
	}
	return nil
}

// readHeadProcess returns the process of the writable chain's head.
func readHeadProcess(s *subject) (procfs.Proc, error) {
	projection, err := s.readLatestProjection(s.writableChain)
	if err != nil {
		return procfs.Proc{}, err
	}
	nodes := s.cluster.Nodes()
	return procfs.NewProc(nodes[slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.Name == projection.Head().Name })].PID)
}

func measureMemory(_ context.Context, s *subject) (float64, error) {
	process, err := readHeadProcess(s)
	if err != nil {
		return 0, err
	}
	status, err := process.NewStatus()
	return float64(status.VmRSS) / (1 << 20), err
}

func measureIdleProcessorTime(_ context.Context, s *subject) (float64, error) {
	process, err := readHeadProcess(s)
	if err != nil {
		return 0, err
	}
	before, beforeErr := process.Stat()
	time.Sleep(idleDuration)
	after, afterErr := process.Stat()
	return (after.CPUTime() - before.CPUTime()) * 1000 / idleDuration.Seconds(), errors.Join(beforeErr, afterErr)
}

func measureEpochChange(ctx context.Context, s *subject) (float64, error) {
	const changeCount = 50
	current, err := s.readLatestProjection(s.writableChain)
	start := time.Now()
	for index := 0; index < changeCount && err == nil; index++ {
		current, err = s.changeEpoch(ctx, current)
		if err == nil {
			err = s.putObject(ctx, "measured/"+rand.Text())
		}
	}
	return toMilliseconds(time.Since(start)) / changeCount, err
}

func measureFailover(ctx context.Context, s *subject) (float64, error) {
	current, err := s.readLatestProjection(s.writableChain)
	if err != nil {
		return 0, err
	}
	start := time.Now()
	killErr := s.cluster.Kill(current.Head().Name)
	_, appendErr := s.store.Append(ctx, "measured", payload)
	duration := time.Since(start)
	return toMilliseconds(duration), errors.Join(killErr, appendErr, s.cluster.Restart(current.Head().Name), s.cluster.WaitUntilHealthy(ctx))
}

func restartTail(ctx context.Context, s *subject) (answerTime, completionTime time.Duration, err error) {
	var current *cluster.Projection
	if current, err = s.readLatestProjection(s.writableChain); err != nil {
		return 0, 0, err
	}
	start := time.Now()
	if err := s.cluster.Restart(current.Tail().Name); err != nil {
		return 0, 0, err
	}
	for ctx.Err() == nil {
		if _, err := s.fetchStatus(ctx, current.Tail().Address); err == nil {
			break
		}
		time.Sleep(time.Millisecond)
	}
	answerTime = time.Since(start)
	err = s.cluster.WaitUntilHealthy(ctx)
	return answerTime, time.Since(start), err
}
