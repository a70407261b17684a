package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// FileRange is a range of a file, as in a receipt.
type FileRange struct {
	File           string
	Offset, Length uint64
}

// ReadFile writes target to output, using only store. It calls warn for each damaged object that it meets,
// and for bytes beyond a final seal. The mirror cannot prove absence, so a range that it lacks is Unavailable.
// After an error, output has a correct prefix.
func ReadFile(ctx context.Context, store objectstore.Store, keys Keys, target FileRange, output io.Writer, warn func(error)) error {
	name, err := record.ParseFileName(target.File)
	if err = cmp.Or(err, record.ValidateRange(target.Offset, target.Length)); err != nil {
		return protocol.Errorf(protocol.InvalidArgument, "%v", err)
	}
	roots, err := ListRoots(ctx, store)
	if err != nil {
		return err
	}
	if len(roots) == 0 {
		return protocol.Errorf(protocol.InvalidArgument, "store %s holds no mirror", store)
	}
	reader := &fileReader{ctx: ctx, name: name, unread: rangeset.Range{Start: target.Offset, End: target.Offset + target.Length}, output: output, warn: warn}
	var failure error
	// An older generation may hold what a rolled-back cluster has lost.
	for _, root := range roots {
		if reader.repository, err = Open(ctx, store, keys, root); err == nil {
			if err = reader.readGeneration(); err == nil || reader.hasOutputFailed {
				return err
			}
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

// fileReader reads one range of one file.
type fileReader struct {
	ctx        context.Context
	repository *Repository
	name       record.FileName
	unread     rangeset.Range
	output     io.Writer
	warn       func(error)

	hasOutputFailed bool
	// projections has the keys of the chain's projections by epoch number, and clusterMap may be nil.
	projections map[uint64][]layout.Key
	clusterMap  *cluster.Map
	// failures has the objects that have failed since the last progress, and damage the error of a damaged one.
	failures map[layout.Key]bool
	damage   error
}

// piece is a record of the file and an object that has it.
type piece struct {
	record.Entry
	object Entry
	// packPosition is that of the payload, if object is a pack.
	packPosition uint64
	// isLost is true if the cluster has declared the record lost, and may have written its range again.
	isLost bool
}

// readGeneration lists the store again after each object that fails, since the agent may have replaced that by a pack.
func (f *fileReader) readGeneration() (err error) {
	f.projections, f.failures, f.damage = map[uint64][]layout.Key{}, map[layout.Key]bool{}, nil
	if err = f.repository.List(f.ctx, layout.KindProjection.ChainPrefix(f.name.Chain), func(entry Entry) {
		f.projections[entry.Log.Number] = append(f.projections[entry.Log.Number], entry.Key)
	}); err != nil {
		return err
	}
	if f.clusterMap, err = f.repository.ReadLatestMap(f.ctx); err != nil {
		return err
	}
	for {
		start, failureCount := f.unread.Start, len(f.failures)
		pieces, err := f.findPieces()
		if err == nil {
			err = f.writePieces(pieces)
		}
		switch {
		case err != nil || f.unread.IsEmpty():
			return err
		case f.unread.Start > start:
			// An object that is damaged at one offset may be the only one that is intact at the next.
			clear(f.failures)
		case len(f.failures) > failureCount:
		case f.damage != nil:
			return fmt.Errorf("no intact object of the mirror has offset %d of file %s: %w", f.unread.Start, f.name, f.damage)
		default:
			return protocol.Errorf(protocol.Unavailable, "the mirror does not hold offset %d of file %s: it was not mirrored yet, or never written", f.unread.Start, f.name)
		}
	}
}

// recordFailure returns err unless that concerns only the object key.
func (f *fileReader) recordFailure(key layout.Key, err error) error {
	if errors.Is(err, pack.ErrCorrupt) {
		err = f.repository.NewDamageError(key, err)
	}
	if !IsObjectFailure(err) {
		return err
	}
	f.failures[key] = true
	if errors.Is(err, protocol.ChecksumMismatch) {
		f.damage = err
		f.warn(err)
	}
	return nil
}

// findProjection returns a valid projection of epoch number that isExpected accepts, or nil.
func (f *fileReader) findProjection(number uint64, isExpected func(*cluster.Projection) bool) (*cluster.Projection, error) {
	for _, key := range f.projections[number] {
		if f.failures[key] {
			continue
		}
		projection, err := f.repository.ReadProjection(f.ctx, key)
		if err == nil && isExpected(projection) {
			return projection, nil
		}
		if err = f.recordFailure(key, err); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// findSuccessor returns the projection that follows log, or nil.
func (f *fileReader) findSuccessor(log cluster.EpochID) (*cluster.Projection, error) {
	return f.findProjection(log.Number+1, func(projection *cluster.Projection) bool { return projection.Parent == log })
}

// findFinalLength returns the final seal of the log of epoch, starting at its successor next. Without one, all mirrored bytes count.
func (f *fileReader) findFinalLength(epoch uint64, next *cluster.Projection) (length uint64, err error) {
	for ; next != nil; next, err = f.findSuccessor(next.ID()) {
		for _, seal := range next.Seals {
			if seal.Epoch == epoch && seal.IsFinal() {
				return seal.Length, nil
			}
		}
	}
	return record.MaxOffset, err
}

// findPieces searches the log of the file's epoch, and then the later ones, which may have writes to its reservations.
func (f *fileReader) findPieces() (pieces []piece, err error) {
	var found rangeset.Set
	for log := f.name.Epoch; ; {
		next, err := f.findSuccessor(log)
		if err != nil {
			return nil, err
		}
		finalLength, err := f.findFinalLength(log.Number, next)
		if err != nil {
			return nil, err
		}
		objects, err := f.listObjects(log)
		if err != nil {
			return nil, err
		}
		for _, object := range objects {
			if object.Range.End > finalLength {
				f.warn(fmt.Errorf("mirror object %s has bytes beyond the final seal at %d, which are ignored", f.repository.locate(object.Key), finalLength))
			}
			added, err := f.searchObject(object)
			if err != nil {
				if err = f.recordFailure(object.Key, err); err != nil {
					return nil, err
				}
				continue
			}
			for _, p := range added {
				if p.Location.Batch.End > finalLength {
					continue
				}
				pieces = append(pieces, p)
				if !p.isLost {
					found = found.Add(p.Range())
				}
			}
			if found.Contains(f.unread) {
				return pieces, nil
			}
		}
		if next == nil {
			return pieces, nil
		}
		log = next.ID()
	}
}

// listObjects returns the packs and then the chunks of log. It lists the chunks first, because one is deleted only after its pack exists.
func (f *fileReader) listObjects(log cluster.EpochID) (objects []Entry, err error) {
	for _, kind := range []layout.Kind{layout.KindChunk, layout.KindPack} {
		entries, err := f.repository.ListAll(f.ctx, kind.LogPrefix(f.name.Chain, log))
		if err != nil {
			return nil, err
		}
		objects = append(entries, objects...)
	}
	return slices.DeleteFunc(objects, func(object Entry) bool { return f.failures[object.Key] }), nil
}

func (f *fileReader) searchObject(object Entry) (pieces []piece, err error) {
	fileName := f.name.String()
	var lost rangeset.Set
	if f.clusterMap != nil && int(f.name.Chain) < len(f.clusterMap.Chains) {
		lost = f.clusterMap.Chains[f.name.Chain].ListLostRanges(object.Log.Number)
	}
	addEntry := func(entry record.Entry, packPosition uint64) {
		if entry.Name == fileName && (entry.Kind == record.KindAppend || entry.Kind == record.KindWrite) && entry.Range().Overlaps(f.unread) {
			pieces = append(pieces, piece{entry, object, packPosition, slices.ContainsFunc(lost, entry.Location.Batch.Overlaps)})
		}
	}
	if object.Kind == layout.KindChunk {
		err = f.repository.ReadChunk(f.ctx, object.Key, func(b *batch.Batch) {
			for _, entry := range b.Entries {
				addEntry(entry, 0)
			}
		})
	} else {
		err = f.searchPack(object, addEntry)
	}
	return pieces, err
}

// searchPack visits the records of the runs of the file that overlap the unread range.
func (f *fileReader) searchPack(object Entry, visit func(entry record.Entry, packPosition uint64)) error {
	reader, _, err := f.repository.OpenPack(f.ctx, object)
	if err != nil {
		return err
	}
	header, err := reader.RecoverHeader()
	if err != nil {
		return err
	}
	summary, err := reader.ReadSummary(header)
	if errors.Is(err, pack.ErrCorrupt) {
		summary, err = reader.RecoverSummary(header)
	}
	if err != nil {
		return err
	}
	runs, err := summary.ListRuns(object.Range)
	if err != nil {
		return f.repository.NewDamageError(object.Key, err)
	}
	fileName, hasRun := f.name.String(), false
	slices.SortStableFunc(runs, func(a, b index.NamedRun) int { return cmp.Compare(a.Range.Start, b.Range.Start) })
	for _, run := range runs {
		if run.Name != fileName || run.IsObject || !run.Range.Overlaps(f.unread) {
			continue
		}
		entries, err := f.readRun(reader, object, run.Run)
		if err != nil && hasRun {
			// The next search starts after the earlier runs, and then reports this one.
			return nil
		} else if err != nil {
			return err
		}
		hasRun = true
		for _, entry := range entries {
			visit(entry, run.LocatePayload(entry.Offset))
		}
	}
	return nil
}

// readChecked returns the content at position of a pack. Its own checksum decides, since an invalid block may be damaged elsewhere.
func (f *fileReader) readChecked(reader pack.Reader, object Entry, position, length uint64, expected checksum.Sum) ([]byte, error) {
	data := make([]byte, length)
	if err := reader.ReadContent(data, position); err != nil && !errors.Is(err, pack.ErrCorrupt) {
		return nil, err
	}
	if checksum.Compute(data) != expected {
		return nil, f.repository.NewDamageError(object.Key, fmt.Errorf("checksum mismatch in %d bytes at position %d", length, position))
	}
	return data, nil
}

func (f *fileReader) readRun(reader pack.Reader, object Entry, run index.Run) ([]record.Entry, error) {
	encoded, err := f.readChecked(reader, object, run.Offset, run.Length, run.Checksum)
	if err != nil {
		return nil, err
	}
	entries, err := run.DecodeEntries(encoded)
	return entries, f.repository.classifyReadError(object.Key, nil, err)
}

// writePieces writes the prefix of the unread range that pieces have, up to an object that fails.
func (f *fileReader) writePieces(pieces []piece) error {
	// A record that was declared lost yields to a later write of its range.
	all := slices.Clone(pieces)
	pieces = slices.DeleteFunc(pieces, func(p piece) bool {
		return p.isLost && slices.ContainsFunc(all, func(other piece) bool {
			isLater := cmp.Or(cmp.Compare(other.Location.Log.Number, p.Location.Log.Number), cmp.Compare(other.Location.Position, p.Location.Position)) > 0
			return isLater && other.Range().Overlaps(p.Range())
		})
	})
	slices.SortStableFunc(pieces, func(a, b piece) int { return cmp.Compare(a.Offset, b.Offset) })
	var current Entry
	var readPayload func(piece) ([]byte, error)
	for _, p := range pieces {
		if p.Offset > f.unread.Start || !p.Range().Overlaps(f.unread) || f.failures[p.object.Key] {
			continue
		}
		var payload []byte
		var err error
		if p.object != current {
			current = p.object
			readPayload, err = f.openObject(current)
		}
		if err == nil {
			payload, err = readPayload(p)
		}
		if err != nil {
			if err = f.recordFailure(current.Key, err); err != nil {
				return err
			}
			continue
		}
		part := p.Range().Intersect(f.unread)
		if _, err := f.output.Write(payload[part.Start-p.Offset : part.End-p.Offset]); err != nil {
			f.hasOutputFailed = true
			return err
		}
		f.unread.Start = part.End
	}
	return nil
}

// openObject returns a function that reads the verified payload of a piece of object.
func (f *fileReader) openObject(object Entry) (func(piece) ([]byte, error), error) {
	if object.Kind == layout.KindPack {
		reader, _, err := f.repository.OpenPack(f.ctx, object)
		return func(p piece) ([]byte, error) {
			return f.readChecked(reader, object, p.packPosition, p.Length, p.Checksum)
		}, err
	}
	batches := make([]byte, 0, object.Range.Length())
	err := f.repository.ReadChunk(f.ctx, object.Key, func(b *batch.Batch) { batches = append(batches, b.Bytes...) })
	return func(p piece) ([]byte, error) { return batches[p.Location.Position-object.Range.Start:][:p.Length], nil }, err
}
