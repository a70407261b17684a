package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
)

// connection is one independent client and the appends that it must verify.
type connection struct {
	load   *Load
	index  int
	client *client.Client
	// bare, unless nil, takes the appends instead of client.
	bare *bareWriter
	// dataSet is this connection's part of a read-only load.
	dataSet []blobRun

	mutex        sync.Mutex
	receiptCount int
	blobs        []blob
}

// runOperation runs and measures one append of sizeBytes, or one read if
// sizeBytes is zero. Its latency counts from scheduled.
func (c *connection) runOperation(ctx context.Context, sizeBytes int, scheduled time.Time) error {
	var err error
	if sizeBytes == 0 {
		if target := c.chooseBlobRun(); target != nil {
			err = c.measureRead(ctx, target, scheduled)
		}
	} else {
		err = c.measureAppend(ctx, sizeBytes, scheduled)
	}
	if err != nil {
		c.load.meter.recordError(c.index)
		c.load.reportFailure(err)
	}
	return err
}

func (c *connection) measureAppend(ctx context.Context, sizeBytes int, scheduled time.Time) error {
	if timeout := c.load.config.AppendTimeout; timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	stored, copies, err := c.appendBlob(ctx, sizeBytes)
	if err != nil {
		return err
	}
	c.load.meter.recordAppend(c.index, sizeBytes, copies, scheduled, time.Now())
	c.keepBlob(stored, c.load.config.VerifyEvery)
	return nil
}

func (c *connection) measureRead(ctx context.Context, target blobRun, scheduled time.Time) error {
	if err := c.load.checkBlobRun(ctx, c.client, target); err != nil {
		return err
	}
	c.load.meter.recordRead(c.index, target.length(), time.Since(scheduled))
	return nil
}

// appendBlob appends a new payload, and returns its location and its number of copies.
func (c *connection) appendBlob(ctx context.Context, sizeBytes int) (blob, int, error) {
	id := rand.Uint64()
	payload := c.load.payloads.generate(id, sizeBytes)
	defer payload.Release()
	prefix := c.load.prefixes.choosePrefix(c.index)
	start := time.Now()
	var receipt client.Receipt
	var err error
	if c.bare != nil {
		receipt, err = c.bare.appendBlob(payload, start)
	} else {
		receipt, err = c.client.Append(ctx, prefix, payload.Bytes, c.load.appendOptions...)
	}
	if onAppend := c.load.config.OnAppend; onAppend != nil {
		onAppend(Append{Connection: c.index, Prefix: prefix, Data: payload.Bytes, Start: start, End: time.Now(), Receipt: receipt, Err: err})
	}
	if err != nil {
		return blob{}, 0, fmt.Errorf("append %d bytes to %q: %w", sizeBytes, prefix, err)
	}
	return blob{id: id, file: receipt.File, offset: receipt.Offset, length: int64(sizeBytes)}, receipt.Copies, nil
}

// keepBlob remembers one of every interval blobs.
func (c *connection) keepBlob(stored blob, interval int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.receiptCount%max(interval, 1) == 0 {
		if count := len(c.blobs); count > 0 && c.blobs[count-1].file == stored.file {
			stored.file = c.blobs[count-1].file // One string serves a whole run of blobs.
		}
		c.blobs = append(c.blobs, stored)
	}
	c.receiptCount++
}

// chooseBlobRun returns a random target for a read, or nil if there is none yet.
func (c *connection) chooseBlobRun() blobRun {
	if len(c.dataSet) > 0 {
		return c.dataSet[rand.IntN(len(c.dataSet))]
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.blobs) == 0 {
		return nil
	}
	index := rand.IntN(len(c.blobs))
	return c.blobs[index : index+1]
}

// warmUp opens the sockets that the timed interval needs.
func (c *connection) warmUp(ctx context.Context) error {
	if len(c.dataSet) > 0 {
		return c.load.checkBlobRun(ctx, c.client, c.dataSet[0][:1])
	}
	stored, _, err := c.appendBlob(ctx, stampInterval)
	if err != nil || c.load.config.ReadFraction == 0 {
		return err
	}
	return c.load.checkBlobRun(ctx, c.client, blobRun{stored})
}
