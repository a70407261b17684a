package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
)

const readConcurrency = 64

func (d *demonstration) runChecks(ctx context.Context, blobs []blob) error {
	if err := d.compareBlobs(ctx, blobs); err != nil {
		return err
	}
	d.report.Verified = len(blobs)
	d.printStep("Verified: another client read all %s blobs back, byte for byte", humanize.Comma(int64(len(blobs))))

	receipt := blobs[0].receipt
	if _, err := d.reader.Write(ctx, receipt.File, receipt.Offset, []byte("other bytes")); !errors.Is(err, client.ErrWritten) {
		return errors.Join(fmt.Errorf("a second write to %+v was not refused as written", receipt), err)
	}
	const unwrittenOffset = 1 << 50
	if _, err := d.reader.Read(ctx, receipt.File, unwrittenOffset, 1); !errors.Is(err, client.ErrUnwritten) {
		return errors.Join(fmt.Errorf("a read past the end of %q was not refused as unwritten", receipt.File), err)
	}
	d.printStep(`Verified: an overwrite is refused as "written", a read past the end as "unwritten"`)

	results, err := d.reader.Verify(ctx, nil)
	if err != nil {
		return err
	}
	for _, result := range results {
		if result.DamagedBytes > 0 {
			return fmt.Errorf("server %s has %d missing or damaged bytes, expected 0", result.Server, result.DamagedBytes)
		}
	}
	d.printStep("Verified: all %d replicas on disk are complete and match their checksums, %s included", len(results), d.report.KilledServer)
	return nil
}

func (d *demonstration) compareBlobs(ctx context.Context, blobs []blob) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for _, blob := range blobs {
		group.Go(func() error {
			actual, err := d.reader.ReadReceipt(ctx, blob.receipt)
			if err != nil {
				return fmt.Errorf("read %+v: %w", blob.receipt, err)
			}
			if !bytes.Equal(actual, generateContent(blob.seed)) {
				return fmt.Errorf("read %+v: the bytes differ from those appended", blob.receipt)
			}
			return nil
		})
	}
	return group.Wait()
}
