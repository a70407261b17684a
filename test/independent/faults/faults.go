// Package faults breaks a local cluster in episodes, and records when each began and ended.
// Every episode leaves an intact copy of each acknowledged byte, and the next one starts
// only after the cluster has recovered.
package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/session"
)

// episodeGap lets the load run on a healthy cluster between two episodes.
const episodeGap = time.Second

// Options describe a series of episodes.
type Options struct {
	Seed      uint64
	Namespace string
	// Duration is the time after which no episode starts. With 0, each episode runs once.
	Duration time.Duration
	// EpisodeNames selects episodes. If it is empty, all are selected.
	EpisodeNames []string
	// BurstBytes is the total payload of one overload.
	BurstBytes int64
	// UpgradeBinary, unless empty, replaces the cluster's release host by host. The episodes then run between the hosts, and Duration is ignored.
	UpgradeBinary string
}

// injector is the state that an episode works with.
type injector struct {
	cluster    *Cluster
	target     session.Target
	session    *session.Session
	random     *rand.Rand
	recorder   *history.Recorder[history.Operation]
	burstBytes int64
	// chains is the status of the healthy cluster before the episode.
	chains []client.ChainStatus
	// handoverCounts holds how often each chain was closed.
	handoverCounts map[int]int
}

// Run injects episodes in random order, each once before any is repeated. It records the
// requests that episodes send in operations. It stops at the first failed recovery.
func Run(ctx context.Context, cluster *Cluster, options Options, faults *history.Recorder[history.Fault], operations *history.Recorder[history.Operation]) error {
	// The workers of the load use the streams from 0 upwards.
	random := rand.New(rand.NewPCG(options.Seed, math.MaxUint64))
	i := &injector{
		cluster: cluster, target: cluster.NewTarget(options.Namespace), random: random, recorder: operations,
		burstBytes: options.BurstBytes, handoverCounts: map[int]int{},
	}
	var err error
	i.session, err = session.Open(i.target, 0, operations)
	if err != nil {
		return err
	}
	defer i.session.Close()
	if err := i.waitUntilHealthy(ctx); err != nil {
		return err
	}
	selected, err := selectEpisodes(options.EpisodeNames, len(cluster.listNodes("server")[0].ArchiveDirectories) > 0, len(i.chains))
	if err != nil {
		return err
	}
	listOrder := random.Perm
	if options.UpgradeBinary != "" {
		selected, listOrder, options.Duration = planUpgrade(options.UpgradeBinary, selected), listIndexes, 0
	}
	deadline := time.Now().Add(options.Duration)
	for {
		for _, index := range listOrder(len(selected)) {
			if options.Duration > 0 && time.Now().After(deadline) {
				return nil
			}
			fault, err := i.runEpisode(ctx, selected[index])
			faults.Add(fault)
			if err != nil || fault.RecoveryError != "" {
				return errors.Join(err, ctx.Err())
			}
		}
		if options.Duration == 0 {
			return nil
		}
	}
}

func listIndexes(count int) (indexes []int) {
	for index := range count {
		indexes = append(indexes, index)
	}
	return indexes
}

func (i *injector) runEpisode(ctx context.Context, selected episode) (*history.Fault, error) {
	fault := &history.Fault{Name: selected.name, Start: time.Now(), IsLoadOnly: selected.isLoadOnly}
	err := selected.inject(i, ctx)
	fault.End = time.Now()
	if err != nil {
		return fault, fmt.Errorf("episode=%s: %w", selected.name, err)
	}
	if err := i.waitForRecovery(ctx, selected.damagesFiles); err != nil {
		fault.RecoveryError = err.Error()
	}
	slog.Info("episode ended", "name", fault.Name, "duration", fault.End.Sub(fault.Start), "recovery", time.Since(fault.End))
	return fault, nil
}
