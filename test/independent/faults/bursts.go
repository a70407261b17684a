package faults

import (
	"context"
	"errors"
	"time"

	"github.com/rivenmoor/chainstore/test/independent/load"
)

const burstDuration = 3 * time.Second

func (i *injector) newBurst() *load.Burst {
	return &load.Burst{Target: i.target, Recorder: i.recorder, Seed: i.random.Uint64(), AppendBytes: i.burstBytes, Duration: burstDuration}
}

func (i *injector) sendOverload(ctx context.Context) error {
	return i.newBurst().SendOverload(ctx)
}

// pauseAllUnderOverload pauses every server while an overload is in progress, and returns when that has ended.
func (i *injector) pauseAllUnderOverload(ctx context.Context) error {
	const maxPauseDelay = 500 * time.Millisecond
	burst := i.newBurst()
	result := make(chan error)
	go func() { result <- burst.SendOverload(ctx) }()
	sleep(ctx, time.Duration(i.random.Int64N(int64(maxPauseDelay))))
	err := pauseNodes(ctx, i.cluster.listNodes("server"), shortPause)
	return errors.Join(err, <-result)
}

func (i *injector) scanAndVerify(ctx context.Context) error {
	burst := i.newBurst()
	result := make(chan error)
	go func() { result <- burst.ScanPrefixes(ctx) }()
	err := i.verifyReplicas(ctx)
	return errors.Join(err, <-result)
}

func (i *injector) sendOverSlowLinks(ctx context.Context) error {
	return i.newBurst().SendOverSlowLinks(ctx)
}
