// Package demo runs the product's main job on a temporary local cluster: simulated
// instruments append while a server is killed and restarted, and everything that
// was acknowledged is read back and checked.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
)

const (
	// phaseDuration is how long the load runs before, during and after the outage.
	phaseDuration = 1500 * time.Millisecond
	// timeout bounds the whole demonstration, and with it the disk space that it uses.
	timeout = 90 * time.Second
)

// Report is the outcome of a demonstration in which every check passed.
type Report struct {
	Instruments   int     `json:"instruments"`
	Appends       int     `json:"appends"`
	AppendedBytes uint64  `json:"appended_bytes"`
	Verified      int     `json:"verified"`
	KilledServer  string  `json:"killed_server"`
	MaxLatencyMS  float64 `json:"max_ms"`
}

type demonstration struct {
	output  io.Writer
	start   time.Time
	cluster *localcluster.Cluster
	// reader reads. It shares nothing with the instruments' clients.
	reader *client.Client
	report Report
}

// Run narrates the demonstration to output. However it ends, it stops its
// processes and deletes its files.
func Run(ctx context.Context, output io.Writer) (report Report, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "chainstore-demo-")
	if err != nil {
		return Report{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()

	d := &demonstration{output: output, start: time.Now(), report: Report{Instruments: instrumentCount}}
	d.printStep("Starting 3 registry nodes and 2 chains of 3 servers in %s", directory)
	if d.cluster, err = localcluster.Start(ctx, localcluster.Config{Directory: directory, Chains: 2, RegistryNodes: 3}); err != nil {
		return Report{}, fmt.Errorf("start the cluster: %w", err)
	}
	defer d.cluster.Stop()
	if d.reader, err = client.New(d.cluster.ClientConfig()); err != nil {
		return Report{}, err
	}
	defer d.reader.Close()

	d.printStep("%d instruments append blobs of 4 KiB to 2 MiB, each with its own client", instrumentCount)
	blobs, err := runInstruments(ctx, d.cluster.ClientConfig(), d.killAndRestartHead)
	if err != nil {
		return Report{}, err
	}
	for _, blob := range blobs {
		d.report.Appends++
		d.report.AppendedBytes += uint64(blob.receipt.Length)
		d.report.MaxLatencyMS = max(d.report.MaxLatencyMS, float64(blob.latency.Microseconds())/1000)
	}
	d.printStep("%s appends (%s) were acknowledged and none failed; the slowest took %.0f ms",
		humanize.Comma(int64(d.report.Appends)), humanize.Bytes(d.report.AppendedBytes), d.report.MaxLatencyMS)
	if err := d.runChecks(ctx, blobs); err != nil {
		return Report{}, err
	}
	d.printStep("All checks passed. Removing the cluster; 'chainstore dev' starts one that stays")
	return d.report, nil
}

func (d *demonstration) printStep(format string, arguments ...any) {
	fmt.Fprintf(d.output, "%5.1f s  %s\n", time.Since(d.start).Seconds(), fmt.Sprintf(format, arguments...))
}

func (d *demonstration) killAndRestartHead(ctx context.Context) error {
	if err := platform.SleepContext(ctx, phaseDuration); err != nil {
		return err
	}
	before, err := d.findLatestEpoch(ctx)
	if err != nil {
		return err
	}
	d.report.KilledServer = before.Head().Name
	d.printStep("Killing %s, the head of chain 0, with SIGKILL", d.report.KilledServer)
	if err := d.cluster.Kill(d.report.KilledServer); err != nil {
		return err
	}
	for latest := before; latest.Epoch == before.Epoch; {
		if latest, err = d.findLatestEpoch(ctx); err != nil {
			return err
		}
		if latest.Epoch > before.Epoch {
			d.printStep("Chain 0 continues in epoch %d with head %s: %s", latest.Epoch, latest.Head().Name, latest.Reason)
		} else if err := platform.SleepContext(ctx, 20*time.Millisecond); err != nil {
			return fmt.Errorf("wait for chain 0 to leave epoch %d: %w", before.Epoch, err)
		}
	}
	if err := platform.SleepContext(ctx, phaseDuration); err != nil {
		return err
	}
	d.printStep("Restarting %s", d.report.KilledServer)
	if err := d.cluster.Restart(d.report.KilledServer); err != nil {
		return err
	}
	if err := d.cluster.WaitUntilHealthy(ctx); err != nil {
		return err
	}
	d.printStep("%s has copied what it missed and is a full member again", d.report.KilledServer)
	return platform.SleepContext(ctx, phaseDuration)
}

func (d *demonstration) findLatestEpoch(ctx context.Context) (*client.Projection, error) {
	projections, err := d.reader.Epochs(ctx, 0)
	if err != nil {
		return nil, err
	}
	if len(projections) == 0 {
		return nil, errors.New("no server of chain 0 reports an epoch")
	}
	return projections[len(projections)-1], nil
}
