package simulation

// After a restore, whatever preceded a successful wait for the mirror must read exactly, and so must each receipt that the
// mirror has below its chain's seals. No other receipt may read as other bytes or as unwritten, and no stream may be silently short.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/ops/history"
)

// sampledOperationCount operations are examined before the waiver, when each lost receipt costs listings of the store.
const sampledOperationCount = 60

// restorePhase is when receipts are read.
type restorePhase int

const (
	// phaseCopying has a short timeout, after which a read may be unavailable.
	phaseCopying restorePhase = iota
	phaseUnwaived
	phaseWaived
)

func (s *simulation) countOmissions(effects []string) {
	for _, effect := range effects {
		if strings.Contains(effect, "which it got in a handover") {
			s.counters["restore: log ended before an object of an unmirrored handover"]++
		}
	}
}

// listRestorableBatches returns, by log, the batches of the intact chunks, and of the intact packs that have their record.
func (s *simulation) listRestorableBatches() map[cluster.EpochID]rangeset.Set {
	hasRecord, batches := map[layout.Key]bool{}, map[cluster.EpochID]rangeset.Set{}
	for _, object := range s.mirror.store.objects {
		if object.isIntact && object.key.Kind == layout.KindVerified {
			hasRecord[object.key.LocatePack()] = true
		}
	}
	for _, object := range s.mirror.store.objects {
		if object.isIntact && (object.key.Kind == layout.KindChunk || hasRecord[object.key]) {
			batches[object.key.Log] = batches[object.key.Log].Union(object.batches)
		}
	}
	return batches
}

// hasCorruptedObject reports whether the store has batches of the chain of receipt only in a chunk or pack with injected damage.
// A server may have to search that for any record which it has not located.
func (s *simulation) hasCorruptedObject(restorable map[cluster.EpochID]rangeset.Set, receipt history.Descriptor) bool {
	file, _ := record.ParseFileName(receipt.Name) // A server has issued it.
	for _, object := range s.mirror.store.objects {
		if object.isPresent && !object.isIntact && object.key.Chain == file.Chain && len(object.batches.Subtract(restorable[object.key.Log])) > 0 {
			return true
		}
	}
	return false
}

// isRestorable reports whether batches have one with receipt, below a seal of the restored history.
func (s *simulation) isRestorable(batches map[cluster.EpochID]rangeset.Set, receipt history.Descriptor) bool {
	file, _ := record.ParseFileName(receipt.Name) // A server has issued it.
	return slices.ContainsFunc(s.records.byReceipt[receiptKey{receipt.Name, receipt.Offset, receipt.Length, receipt.Checksum}], func(id batchID) bool {
		// A redirect on another chain has the same receipt.
		seal, isAncestor := s.registry.findSealAt(s.registry.findLatestProjection(file.Chain), id.log)
		return isAncestor && id.logRange.End <= seal.Length && batches[id.log].Contains(id.logRange)
	})
}

// checkRestoredReceipts reads every receipt in phaseWaived, and otherwise a sample.
func (s *simulation) checkRestoredReceipts(store *client.Client, phase restorePhase) error {
	isEarly := phase == phaseCopying
	ctx, batches := context.Background(), s.listRestorableBatches()
	var hasAwaitedDeclaration bool
	for index, o := range s.operations {
		isReceipt := o.Error == "" && (o.Kind == history.KindAppend || o.Kind == history.KindWrite)
		if !isReceipt || phase != phaseWaived && s.Random.IntN(len(s.operations)) > sampledOperationCount {
			continue
		}
		receipt := o.Result
		// The seals can grow during a read, so this is evaluated again afterwards.
		isRequired := func() bool { return index < s.mirror.waitedOperationCount || s.isRestorable(batches, receipt) }
		mayAwaitDeclaration := phase == phaseUnwaived && !isRequired() && s.hasCorruptedObject(batches, receipt)
		// Each such read takes the client's whole timeout, so the sample has one.
		if mayAwaitDeclaration && hasAwaitedDeclaration {
			continue
		}
		data, err := store.Read(ctx, receipt.Name, int64(receipt.Offset), int64(receipt.Length))
		// An upload that was in flight during the restore may add to a log.
		for attempt := 0; attempt < 3 && !isEarly && err != nil && strings.Contains(err.Error(), "run 'chainstore mirror restore"); attempt++ {
			file, _ := record.ParseFileName(receipt.Name) // A server has issued it.
			s.extendRestore(file.Chain)
			data, err = store.Read(ctx, receipt.Name, int64(receipt.Offset), int64(receipt.Length))
		}
		// The servers list the mirror periodically, also for a range that was declared lost before its upload arrived.
		if errors.Is(err, client.ErrDataLost) && phase == phaseWaived && s.isRestorable(batches, receipt) && !s.isRestorable(s.mirror.batchesBeforeWaivers, receipt) {
			s.counters["restore: upload after a declaration"]++
			err = s.waitUntil(restoreTimeout, func() (err error) {
				data, err = store.Read(ctx, receipt.Name, int64(receipt.Offset), int64(receipt.Length))
				return err
			})
		}
		switch {
		case err == nil && checksum.Compute(data) == receipt.Checksum:
			s.counters["restore: receipt read"]++
		case isEarly && errors.Is(err, client.ErrUnavailable):
			s.counters["restore: receipt unavailable during the copy"]++
		case mayAwaitDeclaration && isDamagedInMirror(err):
			hasAwaitedDeclaration = true
			s.counters["restore: damaged copy awaits the declaration"]++
		case !errors.Is(err, client.ErrDataLost):
			return fmt.Errorf("R27: the receipt %+v reads as %d other bytes, or fails with %w", receipt, len(data), err)
		case isRequired():
			return fmt.Errorf("R26: the receipt %+v is in the mirror, but: %w", receipt, err)
		case isEarly:
		default:
			s.counters["restore: receipt lost"]++
			if err := s.checkWriteToLostRange(store, receipt); err != nil {
				return err
			}
		}
	}
	return nil
}

// isDamagedInMirror reports whether err asks for the declaration after which the servers salvage the mirror's damaged copy (R26).
func isDamagedInMirror(err error) bool {
	return errors.Is(err, client.ErrUnavailable) && strings.Contains(err.Error(), "only the mirror has a damaged copy")
}

// checkWriteToLostRange accepts `written` only if a late upload has brought the receipt's own bytes back since its read.
func (s *simulation) checkWriteToLostRange(store *client.Client, receipt history.Descriptor) error {
	_, err := store.Write(context.Background(), receipt.Name, int64(receipt.Offset), make([]byte, receipt.Length))
	if errors.Is(err, client.ErrDataLost) || errors.Is(err, client.ErrUnavailable) {
		return nil
	}
	if errors.Is(err, client.ErrWritten) {
		if data, err := store.Read(context.Background(), receipt.Name, int64(receipt.Offset), int64(receipt.Length)); err == nil && checksum.Compute(data) == receipt.Checksum {
			s.counters["restore: lost receipt returned with a late upload"]++
			return nil
		}
	}
	return fmt.Errorf("R27: a write to the lost range %+v ends with %w, expected data_lost or unavailable", receipt, err)
}

// checkRestoredObjects also requires that each listed object is found by its name, and that new names work.
func (s *simulation) checkRestoredObjects(store *client.Client) error {
	ctx, isListed := context.Background(), map[string]bool{}
	var listingErr error
	for object, err := range store.ListObjects(ctx, "load") {
		if listingErr = err; err == nil {
			isListed[object.Name] = true
			_, err = store.StatObject(ctx, object.Name)
		}
		if err != nil && !errors.Is(err, client.ErrDataLost) {
			return fmt.Errorf("list the objects, and find %q: %w", object.Name, err)
		}
	}
	for index, o := range s.operations {
		if o.Kind != history.KindPutObject || o.Error != "" {
			continue
		}
		var content bytes.Buffer
		reader, err := store.OpenObject(ctx, o.Name)
		if err == nil {
			err = reader.WriteRange(ctx, &content, 0, int64(o.Length))
		}
		isLost := errors.Is(err, client.ErrDataLost) || errors.Is(err, client.ErrNotFound) && client.HasUnidentifiedLoss(err)
		if isLost && index >= s.mirror.waitedOperationCount {
			s.counters["restore: object lost"]++
		} else if err != nil || checksum.Compute(content.Bytes()) != o.Checksum || !isListed[o.Name] {
			return fmt.Errorf("R27: object %q reads as %d bytes, %w, with is_listed=%t; expected those of %v", o.Name, content.Len(), cmp.Or(err, listingErr), isListed[o.Name], &o)
		}
	}
	for index := range 4 {
		if _, err := store.PutObject(ctx, fmt.Sprint("restored/", index), strings.NewReader("new")); err != nil {
			return fmt.Errorf("put a new object: %w", err)
		}
	}
	return nil
}

func (s *simulation) checkRestoredStreams(store *client.Client) error {
	readFrames := func(i *instrument, allowsIncomplete bool) (*frameChecker, error) {
		checker := &frameChecker{}
		var options []client.CatOption
		if allowsIncomplete {
			options = []client.CatOption{client.AllowIncomplete(), checker.allowOmissions()}
		}
		for blob, err := range store.Cat(context.Background(), i.prefix, options...) {
			if err == nil {
				err = checker.checkFrame(i, blob)
			}
			if err != nil {
				return checker, err
			}
		}
		return checker, nil
	}
	for index, i := range s.streams.instruments {
		// A chain that was destroyed before its first epoch has lost nothing.
		hasGap := slices.ContainsFunc(s.registry.clusterMap.Chains, func(chain cluster.Chain) bool { return chain.Gap != nil })
		if _, err := readFrames(i, false); hasGap && !errors.Is(err, client.ErrDataLost) {
			return fmt.Errorf("R27: a read of the stream %s across the gap ends with %w, expected data_lost", i.prefix, err)
		}
		checker, err := readFrames(i, true)
		if err != nil && !errors.Is(err, client.ErrDataLost) {
			return fmt.Errorf("read what is left of the stream %s: %w", i.prefix, err)
		}
		if len(checker.firstOmitted) > 0 {
			s.counters["restore: frames read beyond a lost part"]++
		}
		if s.mirror.waitedFrames != nil {
			s.counters["restore: stream checked"]++
			if incompleteErr := checker.checkComplete(i.prefix, s.mirror.waitedFrames[index]); incompleteErr != nil {
				return errors.Join(incompleteErr, err)
			}
		}
	}
	return nil
}
