package client

// This file handles a part of a stream that is listed but unreadable (journal/bugs/lost-part-1.md). Another copy
// replaces it. Without one, it may have had a receipt, so it is no gap at which a read could end without an error.
// Another copy also replaces an unreadable plain blob.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/assembly"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// lostPart has had no readable copy since startTime.
type lostPart struct {
	request   record.RequestID
	loss      error
	startTime time.Time
}

// readBatchWithLoss reads each of records by itself. A lost one gets the location and the data of another copy, or else its loss.
func (c *Client) readBatchWithLoss(ctx context.Context, records []fetchedRecord) (fetchedBatch, error) {
	records = slices.Clone(records)
	err := runParallel(ctx, c.runtime, len(records), catBatchConcurrency, func(ctx context.Context, index int) error {
		return c.readCopy(ctx, &records[index], records[index].Record)
	})
	if err != nil {
		return fetchedBatch{}, err
	}
	copies, err := c.listCopiesOfLostParts(ctx, records)
	for index := range records {
		r := &records[index]
		for _, other := range copies[r.Identity()] {
			if err == nil && r.loss != nil && ordering.CompareLocations(other, r.Record) != 0 {
				err = c.readCopy(ctx, r, other)
			}
		}
	}
	return fetchedBatch{records: records}, err
}

// readCopy gives r the location and the data of source. If source is lost, it only sets r.loss.
func (c *Client) readCopy(ctx context.Context, r *fetchedRecord, source ordering.Record) error {
	data, err := c.ReadReceipt(ctx, Receipt{File: source.File, Offset: int64(source.Offset), Length: int64(source.Length), Checksum: source.Checksum})
	switch {
	case err == nil:
		r.File, r.Offset, r.data, r.loss = source.File, source.Offset, slices.Clip(data), nil
	case errors.Is(err, ErrDataLost):
		r.loss = err
		return nil
	}
	return err
}

// listCopiesOfLostParts lists the whole prefix again, since a reader keeps no copies, and a newer one may exist.
func (c *Client) listCopiesOfLostParts(ctx context.Context, records []fetchedRecord) (map[ordering.Identity][]ordering.Record, error) {
	copies := map[ordering.Identity][]ordering.Record{}
	for index := range records {
		if r := &records[index]; r.loss != nil && (r.IsPart() || r.IsPlainBlob()) {
			copies[r.Identity()] = nil
		}
	}
	if len(copies) == 0 {
		return copies, nil
	}
	prefix, _ := record.SplitFileName(records[0].File)
	scanner := newPrefixScanner(c, prefix)
	scanner.acceptsLoss = true // No absence is concluded from this scan.
	return copies, c.runWithCurrentMap(ctx, func(m *cluster.Map) error {
		return scanner.listNewRecords(ctx, m, func(found ordering.Record) error {
			if known, isLost := copies[found.Identity()]; isLost {
				copies[found.Identity()] = append(known, found)
			}
			return nil
		})
	})
}

// recordLostParts precedes the emission of records, so that no piece of a held frame with a lost part is emitted.
func (o *catOutput) recordLostParts(records []fetchedRecord) {
	for index := range records {
		r := &records[index]
		switch {
		case r.loss == nil || r.group == nil || o.findLoss(r.group) != nil || o.skipped[r.group] != nil:
		case o.maySkipPart != nil && o.maySkipPart(r.Request):
			o.skipped[r.group] = r.loss
		default:
			o.lostParts = append(o.lostParts, lostPart{r.Request, r.loss, o.client.runtime.Now()})
		}
	}
}

// skipRecord drops the data of r, whose frames are omitted.
func (o *catOutput) skipRecord(r *fetchedRecord, loss error) error {
	if o.isInsideFrame {
		return loss
	}
	o.frame = o.frame[:0]
	if r.remainingBytes > 0 {
		return nil
	}
	group, first := r.group, &r.group.Parts[0]
	delete(o.skipped, group)
	parts := assembly.PartRange{Writer: first.Request.Writer, Range: rangeset.Range{Start: first.Request.Sequence, End: r.Request.Sequence + 1}}
	o.omitted.Omitted = append(append(o.omitted.Omitted, group.Omitted...), parts)
	o.omitted.Copies = append(append(o.omitted.Copies, group.Copies...), group.Parts...)
	o.settings.reportOmission(parts.DescribeOmission(fmt.Sprintf(", which start at offset %d of file %q", first.Offset, first.File)))
	return nil
}

// findLoss returns the error of a lost part on which group depends, or nil.
func (o *catOutput) findLoss(group *assembly.Group) error {
	for _, part := range o.lostParts {
		if group.DependsOn(part.request) {
			return part.loss
		}
	}
	return nil
}

// deferRecord drops the data of r, whose frame is read again by retryLostParts.
func (o *catOutput) deferRecord(r *fetchedRecord, loss error) error {
	if o.isInsideFrame {
		return loss
	}
	o.frame = o.frame[:0]
	if r.remainingBytes == 0 {
		o.deferGroup(r.group)
	}
	return nil
}

func (o *catOutput) deferGroup(group *assembly.Group) {
	if !o.isLossFinal {
		o.deferred = append(o.deferred, group)
		o.deferredPartCount += len(group.Parts)
	}
}

// limitDeferred bounds the memory for the deferred groups. Once they are too many, it searches for copies a last time.
func (o *catOutput) limitDeferred() error {
	if o.deferredPartCount <= o.settings.memoryBlobs {
		return nil
	}
	err := o.retryLostParts()
	if o.deferredPartCount > o.settings.memoryBlobs/2 {
		o.deferred, o.deferredPartCount, o.isLossFinal = nil, 0, true
	}
	return err
}

// retryLostParts searches for copies again, and emits the deferred frames that have become readable.
func (o *catOutput) retryLostParts() error {
	if err := o.flush(); err != nil || o.isLossFinal {
		return err
	}
	earlier, groups := o.lostParts, o.deferred
	o.lostParts, o.deferred, o.deferredPartCount = nil, nil, 0
	slices.SortFunc(groups, func(a, b *assembly.Group) int { return cmp.Compare(a.Index, b.Index) })
	for _, group := range groups {
		if err := o.addGroup(group); err != nil {
			return err
		}
	}
	err := o.flush()
	for _, part := range earlier {
		if index := o.findLostPart(part.request); index >= 0 {
			o.lostParts[index].startTime = part.startTime
		}
	}
	return err
}

func (o *catOutput) findLostPart(request record.RequestID) (index int) {
	return slices.IndexFunc(o.lostParts, func(part lostPart) bool { return part.request == request })
}

// checkLostParts reads the lost parts again after a new copy of any part, and once per Config.Timeout. Without AllowIncomplete, it fails if
// one stays lost although it was already known to have a receipt, or after Config.Timeout. With it, that read skips a part that has a receipt.
func (f *follower) checkLostParts() error {
	if len(f.output.lostParts) == 0 {
		return nil
	}
	if f.output.isLossFinal {
		return cmp.Or(f.output.flush(), f.output.lostParts[0].loss)
	}
	now, timeout := f.client.runtime.Now(), f.client.timeout
	f.mutex.Lock()
	copyCount := f.assembler.CopyCount()
	expired := slices.DeleteFunc(slices.Clone(f.output.lostParts), func(part lostPart) bool {
		return !f.assembler.HasReceipt(part.request) && (f.settings.acceptsLoss || now.Sub(part.startTime) < timeout)
	})
	f.mutex.Unlock()
	elapsed := now.Sub(f.retryTime).Abs()
	if elapsed < lossCheckInterval || elapsed < timeout && copyCount == f.retriedCopyCount && len(expired) == 0 {
		return nil
	}
	f.retryTime, f.retriedCopyCount = now, copyCount
	if err := f.output.retryLostParts(); err != nil {
		return err
	}
	for _, part := range expired {
		if f.output.findLostPart(part.request) >= 0 {
			return part.loss
		}
	}
	if len(f.output.lostParts) > 0 {
		f.settings.outages.reportIfDue(f.client, f.output.lostParts[0].loss)
	}
	return nil
}
