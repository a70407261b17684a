// Package lineage decides whether a cluster's history contains what a generation of its mirror holds (R34).
// Epochs are compared with their checksums, and maps by their content. It does no I/O.
package lineage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/mirror/layout"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// ErrNotContained marks a difference that shows that the cluster is behind its mirror, if the cluster's side is current.
var ErrNotContained = errors.New("the mirror has data that the cluster has lost")

// ErrMapNotContained wraps ErrNotContained. A later map can end that difference, as when servers merge the branches of a forked registry.
var ErrMapNotContained = fmt.Errorf("%w", ErrNotContained)

// CheckMapVersion fails if current precedes mirroredVersion.
func CheckMapVersion(current *cluster.Map, mirroredVersion uint64) error {
	if current.Version < mirroredVersion {
		return fmt.Errorf("%w: the cluster map has version %d, but had version %d", ErrMapNotContained, current.Version, mirroredVersion)
	}
	return nil
}

// CheckMap fails unless current equals mirrored, or is a later map with all its chains, gaps and revocations. mirrored may be nil.
// lists has the known revocation lists by name. Any other list of current may have every token.
func CheckMap(current, mirrored *cluster.Map, lists map[string]*cluster.RevocationList) error {
	if mirrored == nil || mirrored == current {
		return nil
	}
	if err := CheckMapVersion(current, mirrored.Version); err != nil {
		return err
	}
	if current.Version == mirrored.Version && !current.HasContentOf(mirrored) {
		return fmt.Errorf("%w: version %d of the cluster map had other content", ErrMapNotContained, current.Version)
	}
	if len(current.Chains) < len(mirrored.Chains) {
		return fmt.Errorf("%w: cluster map version %d lacks chain %d, which version %d had", ErrMapNotContained, current.Version, len(current.Chains), mirrored.Version)
	}
	for _, chain := range mirrored.Chains {
		isMissing := func(log cluster.GapLog) bool { return current.Chains[chain.ID].Gap.FindLog(log.Epoch) == nil }
		if chain.Gap != nil && slices.ContainsFunc(chain.Gap.Logs, isMissing) {
			return fmt.Errorf("%w: cluster map version %d lacks a restore of chain %d, which version %d had", ErrMapNotContained, current.Version, chain.ID, mirrored.Version)
		}
	}
	missing := slices.DeleteFunc(slices.Clone(mirrored.RevokedTokens), func(tokenID string) bool {
		mayHaveToken := func(name string) bool { return lists[name] == nil || lists[name].HasToken(tokenID) }
		return slices.Contains(current.RevokedTokens, tokenID) || slices.ContainsFunc(current.RevocationLists, mayHaveToken)
	})
	missing = append(missing, slices.DeleteFunc(slices.Clone(mirrored.RevocationLists), func(name string) bool { return slices.Contains(current.RevocationLists, name) })...)
	if len(missing) > 0 {
		return fmt.Errorf("%w: cluster map version %d lacks the revocation %s, which version %d had", ErrMapNotContained, current.Version, missing[0], mirrored.Version)
	}
	return nil
}

// Evidence is what the keys of a generation show that one chain has committed. Only committed epochs and
// bytes get a key, so that holds also for an object that is damaged or unreadable.
// The zero value is empty. It is not safe for concurrent use.
type Evidence struct {
	// epochs has the writable ones by their number. last has the highest one.
	epochs  map[uint64][]cluster.EpochID
	last    cluster.EpochID
	logEnds map[cluster.EpochID]uint64
}

// AddProjection records an epoch. A read-only one is left out: it has no log, and a rebuild of the registry may abandon
// it without a loss. A damaged or unreadable projection may be such a one, so only the keys of its log show that epoch.
func (e *Evidence) AddProjection(projection *cluster.Projection) {
	if projection.IsWritable() {
		e.addEpoch(projection.ID())
	}
}

func (e *Evidence) addEpoch(id cluster.EpochID) {
	if e.epochs == nil {
		e.epochs = map[uint64][]cluster.EpochID{}
	}
	if !slices.Contains(e.epochs[id.Number], id) {
		e.epochs[id.Number] = append(e.epochs[id.Number], id)
	}
	if id.Number > e.last.Number {
		e.last = id
	}
}

// AddKey records the key of an object with a log range. That also shows its epoch, whose projection
// the store may have lost, unless it is inherited: a restore may have given that epoch up.
func (e *Evidence) AddKey(key layout.Key) {
	if e.addLogEnd(key.Log, key.Range.End); key.Ancestor == 0 {
		e.addEpoch(key.Log)
	}
}

// AddPosition records that the chain has committed position, which is zero or in a writable epoch.
func (e *Evidence) AddPosition(position protocol.ChainPosition) {
	if position.Epoch.Number > 0 {
		e.addLogEnd(position.Epoch, position.Bytes)
		e.addEpoch(position.Epoch)
	}
}

func (e *Evidence) addLogEnd(log cluster.EpochID, end uint64) {
	if e.logEnds == nil {
		e.logEnds = map[cluster.EpochID]uint64{}
	}
	e.logEnds[log] = max(e.logEnds[log], end)
}

// LastEpoch returns an epoch with the highest number, or zero.
func (e *Evidence) LastEpoch() cluster.EpochID { return e.last }

// FindLogEnd returns the end of the last range of log.
func (e *Evidence) FindLogEnd(log cluster.EpochID) uint64 { return e.logEnds[log] }

// CheckEpoch fails if e has another epoch with the number of id.
func (e *Evidence) CheckEpoch(chainID uint32, id cluster.EpochID) error {
	for _, mirrored := range e.epochs[id.Number] {
		if mirrored != id {
			return fmt.Errorf("%w: chain %d has epoch %v, but the mirror has %v", ErrNotContained, chainID, id, mirrored)
		}
	}
	return nil
}

// CheckSeal fails if e has bytes beyond the final seal of epoch, unless an operator has waived that log's end.
// Only a waiver makes the seal of a gap final, so that counts also if chain is from before the waiver.
func (e *Evidence) CheckSeal(chain *cluster.Chain, history *cluster.History, epoch uint64) error {
	seal, mirroredEnd := history.FindSeal(epoch), e.logEnds[history.FindID(epoch)]
	if !seal.IsFinal || seal.Bytes >= mirroredEnd || slices.Contains(chain.WaivedEpochs, epoch) || chain.Gap.FindLog(epoch) != nil {
		return nil
	}
	return fmt.Errorf("%w: the log of epoch %d of chain %d has its final seal at %d bytes, but %d bytes in the mirror", ErrNotContained, epoch, chain.ID, seal.Bytes, mirroredEnd)
}

// CheckEpochs fails unless history, which is complete, has every epoch of e.
func (e *Evidence) CheckEpochs(chainID uint32, history *cluster.History) (err error) {
	if e.last.Number > history.Length() {
		return fmt.Errorf("%w: chain %d is in epoch %d, but the mirror has epoch %v", ErrNotContained, chainID, history.Length(), e.last)
	}
	for epoch := uint64(1); epoch <= history.Length() && err == nil; epoch++ {
		err = e.CheckEpoch(chainID, history.FindID(epoch))
	}
	return err
}

// CheckHistory is CheckEpoch and CheckSeal for every epoch of history.
func (e *Evidence) CheckHistory(chain *cluster.Chain, history *cluster.History) error {
	for epoch := uint64(1); epoch <= history.Length(); epoch++ {
		if err := e.CheckEpoch(chain.ID, history.FindID(epoch)); err != nil {
			return err
		}
		if err := e.CheckSeal(chain, history, epoch); err != nil {
			return err
		}
	}
	return nil
}
