package agent

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/mirror/repository"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	defaultAuditInterval = 24 * time.Hour
	// Each audit samples one of auditGroupCount groups of packs, so that each pack has its turn monthly.
	auditGroupCount = 30
	sampleBytes     = 1 << 20
	// firstAuditDelay gives a starting agent the time to catch up. It also follows a failed audit.
	firstAuditDelay = 10 * time.Minute
	// packCheckConcurrency is the number of one chain's packs that are read at once.
	packCheckConcurrency = 4
)

// runAudits compares the store with what the session assumes, once per interval.
func (s *session) runAudits() {
	ctx, interval := s.tasks.Context(), cmp.Or(s.AuditInterval, defaultAuditInterval)
	for delay := min(interval, firstAuditDelay); ; {
		s.closure.Wait(ctx, delay)
		if s.checkUploadable() != nil {
			return
		}
		start := s.Runtime.Now()
		group := uint64(start.UnixNano()/int64(interval)) % auditGroupCount
		err := s.loadMetadata(ctx)
		if errors.Is(err, protocol.InvalidArgument) {
			s.withMutex(func() { s.failure = err })
		}
		chains := s.listOwnedChains()
		if err == nil {
			err = s.runParallel(len(chains), chainConcurrency, func(index int) error {
				return s.auditChain(ctx, chains[index], func(stored storedPack) bool { return stored.Attempt%auditGroupCount == group }, s.samplePack)
			})
		}
		s.setProblem(&s.problems, activityAudit, err)
		if delay = min(interval, firstAuditDelay); err == nil {
			s.withMutex(func() { s.auditTime = s.Runtime.Now() })
			// The next audit starts with the next interval, so that no group is skipped.
			delay = max(interval-time.Duration(start.UnixNano()%int64(interval))-s.Runtime.Now().Sub(start).Abs(), 0)
		}
	}
}

// auditChain lists c again, and rejects the selected packs that check finds missing, damaged or unreadable.
func (s *session) auditChain(ctx context.Context, c *chain, isSelected func(storedPack) bool, check func(context.Context, storedPack) error) error {
	packs, err := s.loadChainPacks(ctx, c, isSelected)
	if err != nil {
		return err
	}
	var hasDamage atomic.Bool
	err = s.runParallel(len(packs), packCheckConcurrency, func(index int) error {
		err := check(ctx, packs[index])
		if !repository.IsObjectFailure(err) {
			return err
		}
		hasDamage.Store(true)
		return s.rejectPack(ctx, c, packs[index].Key, err)
	})
	if hasDamage.Load() {
		err = cmp.Or(err, s.loadChain(ctx, c))
	}
	return err
}

// samplePack authenticates the size of a pack and a random part of it.
func (s *session) samplePack(ctx context.Context, stored storedPack) error {
	reader, sizeBytes, err := s.repository.OpenPack(ctx, stored.Entry)
	if err != nil {
		return err
	}
	offset := s.Runtime.Uint64() % uint64(sizeBytes/sampleBytes+1) * sampleBytes
	if _, err = reader.File.ReadAt(make([]byte, sampleBytes), int64(offset)); errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// verifyPack reads all of a pack and compares it with its record.
func (s *session) verifyPack(ctx context.Context, stored storedPack) error {
	record, err := s.readPackRecord(ctx, stored)
	if err != nil {
		return err
	}
	return s.repository.VerifyPack(ctx, stored.Key, record)
}

// rejectPack stops counting a pack, for this process at once and through a record for later ones. Other objects
// may have parts of its range, so a call of loadChain should follow.
func (s *session) rejectPack(ctx context.Context, c *chain, key layout.Key, cause error) error {
	s.Logger.Warn("a pack of the mirror has failed a read", "error", cause)
	s.withMutex(func() {
		log, rejected := c.findLog(key.Log), rangeset.Set{key.Range}
		c.rejectedPacks[key] = cause
		c.damage = append(c.damage, damagedObject{key, cause})
		for _, set := range []*rangeset.Set{&log.covered, &log.added, &log.packed, &log.readBack, &log.skippedPacks} {
			*set = set.Subtract(rejected)
		}
		log.unreadPacks = slices.DeleteFunc(log.unreadPacks, func(entry repository.Entry) bool { return entry.Key == key })
		s.reopenLogs(c)
	})
	s.progress.Notify()
	// The next process may have the key.
	if errors.Is(cause, repository.ErrWrongKey) {
		return nil
	}
	recordKey := s.newKey(layout.Key{Kind: layout.KindDamaged, Chain: key.Chain, Log: key.Log, Range: key.Range, Number: key.Attempt, Ancestor: key.Ancestor})
	return s.repository.WriteJSON(ctx, recordKey, layout.DamageRecord{Key: key.String(), Error: cause.Error()})
}
