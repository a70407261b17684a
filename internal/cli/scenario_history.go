//go:build linux

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/history"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

type recordCommand struct {
	clientFlags
	Path         string        `arg:"" help:"File that receives the history, as JSON lines."`
	Duration     time.Duration `default:"1m" help:"How long to issue operations. The cluster must have recovered by then."`
	Clients      int           `default:"16" help:"Number of independent clients."`
	Interval     time.Duration `default:"10ms" help:"Mean delay between two operations of one client."`
	MaxBlobBytes byteCount     `default:"256KiB" placeholder:"SIZE" help:"Largest blob; most are far smaller."`
	Prefix       string        `help:"Prefix of all files and objects, unused so far (default: a new one below record/)."`
}

func (c *recordCommand) Run(env *environment) error {
	const minBlobBytes = 64
	c.Prefix = cmp.Or(c.Prefix, fmt.Sprintf("record/%08x", rand.Uint32()))
	switch {
	case c.Duration <= 0 || c.Interval < 0 || c.Clients <= 0:
		return protocol.Errorf(protocol.InvalidArgument, "--duration is %v, --interval %v and --clients %d, expected positive values", c.Duration, c.Interval, c.Clients)
	case c.MaxBlobBytes < minBlobBytes || c.MaxBlobBytes > client.MaxBlobBytes:
		return protocol.Errorf(protocol.InvalidArgument, "--max-blob-bytes is %d, expected %d to %d", c.MaxBlobBytes, minBlobBytes, client.MaxBlobBytes)
	}
	return c.withClient(func(store *client.Client) error {
		// The workload would only record the errors of a wrong address, token or prefix.
		for file, err := range store.ListFiles(env.ctx, c.Prefix) {
			return cmp.Or[error](err, protocol.Errorf(protocol.InvalidArgument, "--prefix %q already has file %q", c.Prefix, file.Name))
		}
		return writeHistory(c.Path, func(writer *history.Writer) error {
			return c.recordWorkload(env, history.NewRecorder(platform.System{}, writer.Write), store)
		})
	})
}

func (c *recordCommand) recordWorkload(env *environment, recorder *history.Recorder, reader *client.Client) error {
	workload := history.NewWorkload(history.WorkloadConfig{
		Runtime: platform.System{}, Prefix: c.Prefix, MaxBlobBytes: uint64(c.MaxBlobBytes), Interval: c.Interval,
	})
	fmt.Fprintf(env.stderr, "Recording %d clients under %s for %v.\n", c.Clients, c.Prefix, c.Duration)
	ctx, cancel := context.WithTimeout(env.ctx, c.Duration)
	defer cancel()
	var workers sync.WaitGroup
	errs := make([]error, c.Clients)
	for index := range errs {
		workers.Go(func() {
			errs[index] = c.withClient(func(store *client.Client) error {
				workload.Run(ctx, recorder.Wrap(fmt.Sprintf("%s:%d", c.Prefix, index), store))
				return nil
			})
		})
	}
	workers.Wait()
	if err := cmp.Or(cmp.Or(errs...), env.ctx.Err()); err != nil {
		return err
	}
	fmt.Fprintln(env.stderr, "Reading everything back.")
	if err := workload.ReadBack(env.ctx, recorder.Wrap(c.Prefix+":reader", reader)); err != nil {
		return fmt.Errorf("%w\n%s has every operation, but `chainstore check` cannot detect the loss of data that was not read back", err, c.Path)
	}
	return nil
}

// writeHistory creates the file at path and lets record fill it.
func writeHistory(path string, record func(*history.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := history.NewWriter(file)
	return errors.Join(record(writer), writer.Flush(), file.Close())
}

type checkCommand struct {
	Paths     []string      `arg:"" name:"path" help:"Histories from 'record' or 'bench --history', and files of faults."`
	ClockSkew time.Duration `help:"Bound on the difference between the clocks of the machines that recorded them."`
	JSON      bool          `name:"json" help:"Print the report as JSON."`
}

func (c *checkCommand) Run(env *environment) error {
	if c.ClockSkew < 0 {
		return protocol.Errorf(protocol.InvalidArgument, "--clock-skew is %v, expected at least 0", c.ClockSkew)
	}
	var operations []history.Operation
	for _, path := range c.Paths {
		loaded, err := readHistory(path)
		if err != nil {
			return protocol.Errorf(protocol.InvalidArgument, "%s: %v", path, err)
		}
		operations = append(operations, loaded...)
	}
	if len(operations) == 0 {
		return protocol.Errorf(protocol.InvalidArgument, "%v contain no operation", c.Paths)
	}
	report := history.Check(operations, c.ClockSkew)
	if c.JSON {
		return errors.Join(env.printJSON(report), report.Err())
	}
	for _, outcome := range slices.Sorted(maps.Keys(report.Outcomes)) {
		fmt.Fprintf(env.stdout, "%10d  %s\n", report.Outcomes[outcome], outcome)
	}
	fmt.Fprintf(env.stdout, "%d operations, %d recoveries checked against P5, %d violations\n", len(operations), report.RecoveryCount, len(report.Violations))
	return report.Err()
}

func readHistory(path string) ([]history.Operation, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return history.Read(file)
}
