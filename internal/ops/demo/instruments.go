package demo

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/platform"
)

const (
	instrumentCount = 200
	// meanAppendInterval keeps the load near 2,000 appends/s, which 2 cores sustain.
	meanAppendInterval = 100 * time.Millisecond
)

// blob is an acknowledged append. Its content is a function of its seed.
type blob struct {
	seed    uint64
	receipt client.Receipt
	latency time.Duration
}

func generateContent(seed uint64) []byte {
	source := rand.NewChaCha8([32]byte(codec.AppendUint64(make([]byte, 24), seed)))
	sizeBytes := 4 << 10
	switch permille := source.Uint64() % 1000; {
	case permille < 1:
		sizeBytes = 2 << 20
	case permille < 5:
		sizeBytes = 256 << 10
	case permille < 50:
		sizeBytes = 32 << 10
	}
	content := make([]byte, sizeBytes)
	_, _ = source.Read(content) // ChaCha8 never fails.
	return content
}

// runInstruments appends until injectFaults returns. Any failed append is an error.
func runInstruments(ctx context.Context, config client.Config, injectFaults func(context.Context) error) ([]blob, error) {
	group, ctx := errgroup.WithContext(ctx)
	var isFinished atomic.Bool
	blobs := make([][]blob, instrumentCount)
	for index := range blobs {
		group.Go(func() (err error) {
			blobs[index], err = runInstrument(ctx, config, fmt.Sprintf("lab/instrument-%d", index), &isFinished)
			return err
		})
	}
	group.Go(func() error {
		defer isFinished.Store(true)
		return injectFaults(ctx)
	})
	err := group.Wait()
	return slices.Concat(blobs...), err
}

func runInstrument(ctx context.Context, config client.Config, prefix string, isFinished *atomic.Bool) (blobs []blob, err error) {
	store, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	for !isFinished.Load() {
		if err := platform.SleepContext(ctx, rand.N(2*meanAppendInterval)); err != nil {
			return nil, err
		}
		seed := rand.Uint64()
		content := generateContent(seed)
		start := time.Now()
		receipt, err := store.Append(ctx, prefix, content)
		if err != nil {
			return nil, fmt.Errorf("append to prefix %q: %w", prefix, err)
		}
		blobs = append(blobs, blob{seed, receipt, time.Since(start)})
	}
	return blobs, nil
}
