package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// FileRange is a range of a file, as in a receipt.
type FileRange struct {
	File           string
	Offset, Length uint64
	// Generation, unless zero, excludes the other generations.
	Generation uint32
	// ReadsBeyondSeal includes the bytes beyond a final seal. They were committed, but the cluster has given them up.
	ReadsBeyondSeal bool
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
	roots = slices.DeleteFunc(roots, func(root layout.Root) bool { return target.Generation != 0 && root.Generation != target.Generation })
	if len(roots) == 0 {
		return protocol.Errorf(protocol.InvalidArgument, "store %s holds no mirror, or not that generation", store)
	}
	// An older generation may hold what a rolled-back cluster has lost.
	var readers []*fileReader
	var failure error
	unread := rangeset.Range{Start: target.Offset, End: target.Offset + target.Length}
	for _, root := range roots {
		reader := &fileReader{FileRange: target, ctx: ctx, name: name, unread: unread, output: output, warn: warn}
		if reader.repository, err = Open(ctx, store, keys, root); err == nil {
			err = reader.loadMetadata()
		}
		if err == nil {
			readers = append(readers, reader)
		} else if failure = cmp.Or(failure, err); len(roots) > 1 {
			warn(err)
		}
	}
	if err := checkAgreement(readers); err != nil {
		return err
	}
	for _, reader := range readers {
		reader.unread = unread
		if err = reader.readGeneration(); err == nil || reader.hasOutputFailed {
			return err
		}
		unread, failure = reader.unread, cmp.Or(failure, err)
	}
	return failure
}

// checkAgreement fails if two generations have different records for one offset, as when a reservation was written again after a rollback.
func checkAgreement(readers []*fileReader) error {
	if len(readers) < 2 {
		return nil
	}
	type origin struct {
		piece
		generation uint32
	}
	var all []origin
	for _, reader := range readers {
		pieces, err := reader.findPieces()
		if err != nil {
			return err
		}
		for _, p := range pieces {
			all = append(all, origin{p, reader.repository.Root.Generation})
		}
	}
	slices.SortStableFunc(all, func(a, b origin) int { return cmp.Compare(a.Offset, b.Offset) })
	for index, first := range all {
		for _, second := range all[index+1:] {
			if !second.Range().Overlaps(first.Range()) {
				break
			}
			isSameRecord := first.Location.Log == second.Location.Log && (first.isUnindexed || second.isUnindexed || first.Location.Position == second.Location.Position)
			if first.generation != second.generation && !isSameRecord {
				return protocol.Errorf(protocol.InvalidArgument, "generations %d and %d of the mirror have different writes at offset %d of file %s: select one with --generation",
					min(first.generation, second.generation), max(first.generation, second.generation), second.Offset, first.Name)
			}
		}
	}
	return nil
}

// fileReader reads one range of one file.
type fileReader struct {
	FileRange
	ctx        context.Context
	repository *Repository
	name       record.FileName
	unread     rangeset.Range
	output     io.Writer
	warn       func(error)

	hasOutputFailed bool
	// hasBytesBeyondSeal is true once a record of the range has been ignored for that reason.
	hasBytesBeyondSeal bool
	// projections has the keys of the chain's projections by epoch number, and clusterMap may be nil.
	projections map[uint64][]layout.Key
	clusterMap  *cluster.Map
	// failures has the objects that have failed since the last progress, and damage the error of a damaged or unreadable one.
	failures map[layout.Key]bool
	damage   error
}

// piece is a record of the file and an object that has it.
type piece struct {
	record.Entry
	object Entry
	// position is that of the payload in the content of a pack, or in the log bytes of another object.
	position uint64
	// isUnindexed marks a part of a run whose index is lost. It has no checksum, so its blocks must be valid.
	isUnindexed bool
	// isLost is true if the cluster has declared the record lost, and may have written its range again.
	isLost bool
}

func (f *fileReader) loadMetadata() (err error) {
	f.projections, f.failures = map[uint64][]layout.Key{}, map[layout.Key]bool{}
	if err = f.repository.List(f.ctx, layout.KindProjection.ChainPrefix(f.name.Chain), func(entry Entry) {
		f.projections[entry.Log.Number] = append(f.projections[entry.Log.Number], entry.Key)
	}); err != nil {
		return err
	}
	f.clusterMap, _, err = f.repository.ReadLatestMap(f.ctx)
	return err
}

// readGeneration lists the store again after each object that fails, since the agent may have replaced that by a pack.
func (f *fileReader) readGeneration() error {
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
		case f.hasBytesBeyondSeal:
			return protocol.Errorf(protocol.Unavailable, "the mirror has bytes of file %s from offset %d on beyond the final seal of their log, which the cluster has given up: add --beyond-seal to read them",
				f.name, f.unread.Start)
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
	if !errors.Is(err, protocol.NotFound) {
		f.damage = SelectFailure(err, f.damage)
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

// findSuccessor returns the projection that follows log, or nil. Of several, it prefers one that
// leads to a writable epoch, since a rebuild of the registry may have abandoned a read-only branch.
func (f *fileReader) findSuccessor(log cluster.EpochID) (*cluster.Projection, error) {
	keys := f.projections[log.Number+1]
	isForked := slices.ContainsFunc(keys, func(key layout.Key) bool { return key.Log != keys[0].Log })
	var first *cluster.Projection
	var branchErr error
	selected, err := f.findProjection(log.Number+1, func(projection *cluster.Projection) bool {
		if projection.Parent != log {
			return false
		}
		first = cmp.Or(first, projection)
		for isForked && branchErr == nil && projection != nil && !projection.IsWritable() {
			projection, branchErr = f.findSuccessor(projection.ID())
		}
		return projection != nil
	})
	return cmp.Or(selected, first), cmp.Or(err, branchErr)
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
				f.warn(fmt.Errorf("the mirror has bytes of the log of epoch %d beyond the final seal at %d", log.Number, finalLength))
			}
			added, err := f.searchObject(object)
			if err != nil {
				if err = f.recordFailure(object.Key, err); err != nil {
					return nil, err
				}
				continue
			}
			for _, p := range added {
				if p.Location.Batch.End > finalLength && !f.ReadsBeyondSeal {
					f.hasBytesBeyondSeal = true
					continue
				}
				p.isLost = p.isLost || p.Location.Batch.End > finalLength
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

// listObjects returns the packs, the chunks and then the salvaged ranges of log. It lists the chunks before the packs, because one is deleted only after its pack exists.
func (f *fileReader) listObjects(log cluster.EpochID) (objects []Entry, err error) {
	for _, kind := range []layout.Kind{layout.KindSalvaged, layout.KindChunk, layout.KindPack} {
		entries, err := f.repository.ListAll(f.ctx, kind.LogPrefix(f.name.Chain, log))
		if err != nil {
			return nil, err
		}
		objects = append(entries, objects...)
	}
	return slices.DeleteFunc(objects, func(object Entry) bool { return f.failures[object.Key] }), nil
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
