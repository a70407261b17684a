package logreader

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// Opening a pack costs two requests, so maxIdlePackCount stay open. Each keeps the buffer of its last read.
const maxIdlePackCount = 16

// openPack reads a pack with zeros for its damaged parts, which the pack's own checksums then show. One task uses it at a time.
type openPack struct {
	key    layout.Key
	file   io.ReaderAt
	reader pack.Reader
	// header is zero until a call has needed it.
	header pack.Header
	// damagedBlocks are the ranges of the file that have failed since usePack took the pack, and damage is their error.
	damagedBlocks rangeset.Set
	damage        error
	// invalidBlockErr is nil if the pack's record names the blocks that it was uploaded without. Otherwise each read looks for those.
	invalidBlockErr error
}

func (p *openPack) ReadAt(destination []byte, offset int64) (int, error) {
	count, err := p.readUnits(destination, offset)
	if p.invalidBlockErr != nil && offset%pack.BlockBytes == 0 {
		if invalid := p.reader.ID.FindInvalidBlocks(destination[:count-count%pack.BlockBytes], uint64(offset)); len(invalid) > 0 {
			p.damagedBlocks, p.damage = p.damagedBlocks.Union(invalid), cmp.Or(p.damage, p.invalidBlockErr)
		}
	}
	return count, err
}

// readUnits returns zeros for the units of encryption that fail.
func (p *openPack) readUnits(destination []byte, offset int64) (int, error) {
	count, err := p.file.ReadAt(destination, offset)
	if !isDamage(err) {
		return count, err
	}
	for count = 0; count < len(destination); {
		start := offset + int64(count)
		unit := destination[count:min(count+int(repository.EncryptionUnitBytes-start%repository.EncryptionUnitBytes), len(destination))]
		unitBytes, err := p.file.ReadAt(unit, start)
		if isDamage(err) {
			clear(unit)
			p.damage = repository.SelectFailure(p.damage, err)
			p.damagedBlocks = p.damagedBlocks.Add(rangeset.Range{Start: uint64(start), End: uint64(start) + uint64(len(unit))})
		} else if err != nil {
			return count + unitBytes, err
		}
		count += len(unit)
	}
	return count, nil
}

func (p *openPack) loadHeader() (err error) {
	if p.header == (pack.Header{}) {
		p.header, err = p.reader.RecoverHeader()
	}
	return err
}

func (p *openPack) readLog(destination []byte, offset uint64) error {
	if err := p.loadHeader(); err != nil {
		return err
	}
	return p.reader.ReadLog(p.header, destination, offset)
}

// listAffectedBatches returns the log ranges that depend on damagedBlocks.
func (p *openPack) listAffectedBatches() (affected rangeset.Set, err error) {
	if err = p.loadHeader(); err == nil {
		affected, err = p.reader.ListAffectedBatches(p.header, p.damagedBlocks)
	}
	if errors.Is(err, pack.ErrCorrupt) {
		return rangeset.Set{p.key.Range}, nil
	}
	return affected, err
}

func (r *Reader) takePack(entry object) (*openPack, error) {
	r.mutex.Lock()
	if index := slices.IndexFunc(r.idlePacks, func(idle *openPack) bool { return idle.key == entry.Key }); index >= 0 && entry.damage.cause == nil {
		defer r.mutex.Unlock()
		opened := r.idlePacks[index]
		r.idlePacks = slices.Delete(r.idlePacks, index, index+1)
		return opened, nil
	}
	r.mutex.Unlock()
	return r.openPack(entry)
}

func (r *Reader) openPack(entry object) (*openPack, error) {
	reader, err := r.Repository.RecoverPack(r.Context, entry.Entry)
	r.recordWholeRead(entry.Key, err)
	opened := &openPack{key: entry.Key, file: reader.File}
	opened.reader = pack.Reader{ID: reader.ID, File: opened}
	if !entry.hasRecord {
		opened.invalidBlockErr = r.Repository.NewDamageError(entry.Key, errors.New("it was uploaded with invalid blocks"))
	}
	return opened, err
}

// usePack calls read, and returns the batches that depend on the damage which that has met.
func (r *Reader) usePack(entry object, read func(*openPack) error) (affected rangeset.Set, err error) {
	opened, err := r.takePack(entry)
	if err != nil {
		return nil, err
	}
	if err = read(opened); errors.Is(err, pack.ErrCorrupt) {
		// Without its header or its table, the pack reproduces no batch reliably.
		affected, err = rangeset.Set{entry.Range}, cmp.Or(opened.damage, r.Repository.NewDamageError(entry.Key, err))
	} else if err == nil && len(opened.damagedBlocks) > 0 {
		affected, err = opened.listAffectedBatches()
	}
	if len(affected) > 0 {
		// Authentic bytes of an incomplete pack are those of the servers, so another upload would be no better.
		damage := objectDamage{blocks: opened.damagedBlocks, batches: affected, isInStore: opened.damage != nil || !entry.isIncomplete, cause: cmp.Or(opened.damage, err)}
		r.recordDamage(entry.Key, damage, false)
	}
	if err == nil && opened.damage == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.idlePacks = append(slices.Delete(r.idlePacks, 0, max(len(r.idlePacks)+1-maxIdlePackCount, 0)), opened)
	}
	return affected, err
}

// ReadPack returns blocks of the file of the pack with packRange, merged from the mirror's copies. The caller releases them.
func (r *Reader) ReadPack(log Log, packRange, blocks rangeset.Range) (*buffer.Buffer, error) {
	objects, err := r.listObjects(log)
	if err != nil {
		return nil, err
	}
	data, unread := buffer.Get(int(blocks.Length())), rangeset.Set{blocks}
	var hasCopy bool
	var damage error
	for _, listed := range r.applyDamage(objects) {
		if !listed.hasRecord || listed.damage.isUnusable || listed.Range != packRange || len(unread) == 0 {
			continue
		}
		_, err = r.usePack(listed, func(opened *openPack) error {
			for _, part := range slices.Clone(unread) {
				destination := data.Bytes[part.Start-blocks.Start : part.End-blocks.Start]
				if err := opened.reader.ReadBlocks(destination, part.Start); err != nil {
					return err
				}
				unread = unread.Subtract(opened.reader.ID.FindInvalidBlocks(destination, part.Start).Gaps(part))
			}
			damage = cmp.Or(damage, opened.damage)
			return nil
		})
		hasCopy = hasCopy || err == nil
	}
	// A server would store the pack with that damage, whereas it can still fetch the batches that other objects have.
	if len(unread) > 0 && damage != nil {
		hasCopy, err = false, damage
	}
	if !hasCopy {
		data.Release()
		return nil, cmp.Or[error](err, protocol.Errorf(protocol.NotFound, "the mirror has no pack with range %v of log %v", packRange, log.ID))
	}
	return data, nil
}
