package repair

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/server/epoch"
	"github.com/rivenmoor/chainstore/internal/server/topology"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/storage/diskqueue"
	"github.com/rivenmoor/chainstore/internal/storage/pack"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// A pass copies whole, valid batches. Salvage copies what is left of the others: their records and their
// intact blocks. A range that was declared lost counts as missing until this server has done that with
// every peer, or with one peer that has.

const (
	// An attempt is repeated as soon as any server's copies change. Otherwise the delay after a failure
	// doubles up to maximumSalvageDelay, and a success lasts for salvageLifetime.
	maximumSalvageDelay = time.Hour
	salvageLifetime     = 24 * time.Hour
	// A RecordList ends at the first batch boundary after maxListedRecords.
	maxListedRecords = 4096
)

// salvageResult is the outcome of the latest attempt for one log. It is immutable.
type salvageResult struct {
	input salvageInput
	// examined and salvaged are the fields of protocol.DamageReport. salvaged rests on the local copies
	// in damaged, which had version.
	examined, salvaged, damaged rangeset.Set
	version                     uint64
	time                        time.Time
	retryDelay                  time.Duration
}

// salvageInput is everything that decides the outcome of an attempt, apart from failures.
type salvageInput struct {
	// unheld holds the visible ranges that are not held, and declared those of them that were declared lost.
	unheld, declared rangeset.Set
	// local has no Examined and no Salvaged.
	local       protocol.DamageReport
	hasAllDisks bool
	// unrepairedPacks overlap declared, and have damage that a peer may not have.
	unrepairedPacks []pack.ID
	partialPacks    []storage.PartialPack
	// reports has the peers that answered, of peerCount.
	reports   map[string]peerReport
	peerCount int
	// fallbackHoldings is restricted to declared. It is empty unless a SalvageSource has answered.
	fallbackHoldings protocol.MirrorHoldings
	// isFallbackUnknown is true if the chain has a mirror, and no SalvageSource has answered.
	isFallbackUnknown bool
}

// peerReport is restricted to salvageInput.unheld.
type peerReport struct {
	protocol.DamageReport
	incarnation uint64
}

func (p peerReport) listOffered() rangeset.Set { return p.Held.Union(p.Damaged) }

func (r *Repairer) findSalvageResult(log cluster.EpochID) *salvageResult {
	if result, isFound := r.salvageResults.Load(log); isFound {
		return result.(*salvageResult)
	}
	return &salvageResult{}
}

// ListSalvaged returns the ranges of log that were declared lost, and of which this server has
// every record and every block that any server has. It does no I/O.
func (r *Repairer) ListSalvaged(log cluster.EpochID) rangeset.Set {
	result := r.findSalvageResult(log)
	if len(result.salvaged) == 0 {
		return nil
	}
	damaged, _ := r.Inventory.ListDamagedCopies(log)
	return result.salvaged.Subtract(result.damaged.Subtract(damaged)).Intersect(r.listLostRanges(log.Number))
}

// ReportDamage answers a peer. It does no I/O.
func (r *Repairer) ReportDamage(log cluster.EpochID) protocol.DamageReport {
	hasAllDisks := r.hasCheckedAllDisks()
	report := protocol.DamageReport{Held: r.Held(log), Salvaged: r.ListSalvaged(log), RetainedDigest: r.computeRetainedDigest(log)}
	report.Damaged, report.Version = r.Inventory.ListDamagedCopies(log)
	if hasAllDisks {
		report.Examined = r.findSalvageResult(log).examined
	}
	for _, partial := range r.Inventory.State(log).PartialPacks {
		if partial.Digest != nil {
			report.PartialPacks = append(report.PartialPacks, cluster.UnidentifiedLoss{Epoch: log.Number, Range: partial.Range, Digest: *partial.Digest})
		}
	}
	return report
}

func (r *Repairer) hasCheckedAllDisks() bool {
	_, isChecked := r.Inventory.ListUnreliable()
	return isChecked && r.Inventory.Health().HasAllDisks
}

// ListRecords answers a peer. It blocks.
func (r *Repairer) ListRecords(target protocol.LogRange) (list protocol.RecordList, err error) {
	if err := checkAligned(target.Range); err != nil {
		return list, err
	}
	list.Entries, list.End, list.IsKnown = r.Reader.ListRecords(target.Log, target.Range)
	for count := maxListedRecords; count < len(list.Entries); count++ {
		if start := list.Entries[count].Location.Batch.Start; start > list.Entries[count-1].Location.Batch.Start {
			list.Entries, list.End = list.Entries[:count], start
		}
	}
	return list, nil
}

// salvageLogs follows a pass. It examines each log that is still not held or not indexed.
func (r *Repairer) salvageLogs() {
	r.loadSalvageResults()
	r.removeRestoredNames()
	view := r.Epochs.View()
	for _, log := range r.FindDeficit(view).incompleteLogs {
		if r.Runtime.IsStopped() {
			return
		}
		r.salvageLog(view, log)
		if err := r.Salvager.CreatePlaceholders(log, r.ListSalvaged(log)); err != nil {
			r.Logger.Warn("creating the placeholder of a lost pack failed", "epoch", log.Number, "error", err)
		}
		r.Salvager.DiscardUnrestorableIndexes(log, r.FindCommittedLength(log))
	}
	r.saveSalvageResults()
}

func (r *Repairer) salvageLog(view *epoch.View, log cluster.EpochID) {
	visible := rangeset.Range{End: view.History.VisibleLength(log, r.findWatermark(view))}
	input := salvageInput{unheld: r.Held(log).Gaps(visible), hasAllDisks: r.hasCheckedAllDisks(), reports: map[string]peerReport{}}
	input.declared = input.unheld.Intersect(r.listLostRanges(log.Number))
	// A pass restores the other Damaged ranges, from damaged copies too.
	input.unheld = input.declared.Union(r.Inventory.State(log).Indexed.Gaps(visible))
	if len(input.unheld) == 0 {
		return
	}
	input.local.Damaged, input.local.Version = r.Inventory.ListDamagedCopies(log)
	input.local.RetainedDigest = r.computeRetainedDigest(log)
	input.unrepairedPacks = r.Salvager.ListUnrepairedPacks(log, input.declared)
	input.partialPacks = r.Inventory.State(log).PartialPacks
	snapshot := r.Topology.Snapshot()
	input.peerCount = len(snapshot.Peers)
	var peers []*topology.Peer
	for _, peer := range snapshot.ListAnsweringPeers() {
		if report, err := fetchDamageReport(peer, log, input.unheld); err == nil {
			input.reports[peer.Name] = report
			peers = append(peers, peer)
		}
	}
	fallback := r.findSalvageSource()
	unsalvaged := input.declared.Subtract(r.ListSalvaged(log))
	input.isFallbackUnknown = len(unsalvaged) > 0 && snapshot.Map.Mirror != nil
	if fallback != nil && len(input.declared) > 0 {
		holdings, err := fallback.ReportHoldings(log, unsalvaged)
		input.isFallbackUnknown = input.isFallbackUnknown && err != nil
		input.fallbackHoldings = protocol.MirrorHoldings{Held: holdings.Held.Intersect(input.declared), Damaged: holdings.Damaged.Intersect(input.declared)}
	}
	previous := r.findSalvageResult(log)
	retryDelay := maximumRetryDelay
	if reflect.DeepEqual(previous.input, input) {
		if r.Runtime.Now().Sub(previous.time).Abs() < previous.retryDelay {
			return
		}
		retryDelay = min(2*previous.retryDelay, maximumSalvageDelay)
	}
	a := &salvageAttempt{Repairer: r, salvageInput: input, log: log, peers: peers, failedPeers: map[string]bool{}}
	if len(input.fallbackHoldings.Held)+len(input.fallbackHoldings.Damaged) > 0 {
		a.fallback = fallback
	}
	// A copy that has turned up is missing from now on.
	interim := *previous
	interim.salvaged = r.ListSalvaged(log).Subtract(a.listOffered().Subtract(input.local.Damaged))
	r.salvageResults.Store(log, &interim)
	r.saveSalvageResults()

	result := a.run(view)
	if input.isFallbackUnknown {
		// The mirror may have records that no server has. A peer that has salvaged a range has heard it.
		result.salvaged = result.salvaged.Subtract(unsalvaged.Subtract(a.listProven(nil)))
	}
	if input.local.Version == previous.version {
		result.salvaged = result.salvaged.Union(r.ListSalvaged(log))
	}
	result.salvaged = result.salvaged.Subtract(r.Held(log))
	result.retryDelay = retryDelay
	if a.err == nil && len(a.failedPeers) == 0 && len(a.listUncopied(result.damaged)) == 0 && !a.hasFailedPack && len(a.listAmbiguousGaps()) == 0 {
		result.retryDelay = salvageLifetime
	}
	r.salvageResults.Store(log, result)
	if pending := input.declared.Subtract(result.salvaged).Subtract(r.Held(log)); len(pending) > 0 {
		r.Logger.Warn("a range that was declared lost counts as missing until every server has answered with all its disks, and its intact blocks are copied",
			"epoch", log.Number, "range", pending[0], "answering_peers", slices.Sorted(maps.Keys(input.reports)),
			"failed_peers", slices.Sorted(maps.Keys(a.failedPeers)), "uncopied_bytes", a.listUncopied(result.damaged).Length(), "is_mirror_silent", input.isFallbackUnknown, "error", a.err)
	}
}

func fetchDamageReport(peer *topology.Peer, log cluster.EpochID, bounds rangeset.Set) (peerReport, error) {
	report := peerReport{incarnation: peer.LastHeartbeat().Incarnation}
	err := peer.Control.CallJSON(context.Background(), protocol.TypeReportDamage, log, &report.DamageReport, holdingsTimeout)
	for _, ranges := range [...]*rangeset.Set{&report.Held, &report.Damaged, &report.Examined, &report.Salvaged} {
		*ranges = ranges.Intersect(bounds)
	}
	return report, err
}

// salvageAttempt copies once what the peers have of one log. One task runs it.
type salvageAttempt struct {
	*Repairer
	salvageInput
	log   cluster.EpochID
	peers []*topology.Peer
	// fallback is nil unless it has a part of declared.
	fallback SalvageSource
	// failedPeers may have bytes that they did not supply.
	failedPeers map[string]bool
	// hasFailedPack is true if a pack could not be repaired or unpacked.
	hasFailedPack bool
	// err holds the local failures.
	err error
}

// addFallback returns sources and then the fallback.
func (a *salvageAttempt) addFallback(sources []Source) []Source {
	if a.fallback == nil {
		return sources
	}
	return append(sources, a.fallback)
}

func (a *salvageAttempt) listSources() []Source { return a.addFallback(a.newPeerSources(a.peers)) }

func (a *salvageAttempt) listOffered() (offered rangeset.Set) {
	for _, report := range a.reports {
		offered = offered.Union(report.listOffered())
	}
	return offered
}

// listUncopied returns what a peer has indexed, and this server neither holds nor has in damaged.
func (a *salvageAttempt) listUncopied(damaged rangeset.Set) rangeset.Set {
	return a.listOffered().Intersect(a.declared).Subtract(a.Held(a.log)).Subtract(damaged)
}

func (a *salvageAttempt) listGaps(ranges rangeset.Set) rangeset.Set {
	return ranges.Subtract(a.Inventory.State(a.log).Indexed)
}

func (a *salvageAttempt) listAmbiguousGaps() rangeset.Set {
	ambiguous := a.Inventory.State(a.log).Ambiguous
	return slices.DeleteFunc(slices.Clone(a.listGaps(a.unheld)), func(gap rangeset.Range) bool { return !slices.ContainsFunc(ambiguous, gap.Overlaps) })
}

// resolveAmbiguousBatches adopts the ambiguous batches that follow a repaired one.
func (a *salvageAttempt) resolveAmbiguousBatches() (err error) {
	for _, gap := range a.listAmbiguousGaps() {
		err = errors.Join(err, a.Restorer.AdoptCorrupt(a.log, gap))
	}
	return err
}

func (a *salvageAttempt) run(view *epoch.View) *salvageResult {
	result := &salvageResult{input: a.salvageInput}
	if a.hasAllDisks {
		result.examined = a.declared
	}
	for _, gap := range a.listGaps(a.declared) {
		if a.Restorer.AdoptCorrupt(a.log, gap) != nil {
			result.examined = nil
		}
	}
	if err := a.resolveAmbiguousBatches(); err != nil {
		a.Logger.Warn("indexing the batches after an invalid header failed", "epoch", a.log.Number, "error", err)
	}
	held, partial := a.fallbackHoldings.Held, a.fallbackHoldings.Damaged
	for _, report := range a.reports {
		held, partial = held.Union(report.Held), partial.Union(report.Damaged)
	}
	// A pack is copied as a file, because its runs stay readable beside a batch that it cannot reproduce.
	if offered := held.Union(partial).Intersect(a.declared); len(a.listGaps(offered)) > 0 {
		_, a.err = a.runPass(a.pacer, a.addFallback(nil), func() []missingLog { return []missingLog{a.newMissingLog(view, a.log, a.listGaps(offered))} })
	}
	mode := fillMode{class: diskqueue.Repair, pacer: a.pacer, readsPacks: true, onFetchError: a.recordFetchError}
	a.err = errors.Join(a.err, a.restoreRanges(a.log, a.declared, a.listSources(), mode))
	for _, gap := range a.listGaps(partial.Subtract(held)) {
		a.err = errors.Join(a.err, a.Salvager.SalvageGap(a.log, gap, a.newFetch(a.log, a.listSources(), mode), a.fetchRecords))
	}
	a.copyPacksOverGaps(a.listGaps(partial.Subtract(held)).Intersect(a.listExamined(result.examined)))
	a.unpackPacks(a.listExamined(result.examined), mode)
	a.repairDeclaredPacks()
	a.err = errors.Join(a.err, a.copyRetainedNames())
	result.damaged, result.version = a.Inventory.ListDamagedCopies(a.log)
	if a.err == nil {
		result.salvaged = a.listProven(result.examined).Subtract(a.listUncopied(result.damaged))
	}
	result.time = a.Runtime.Now()
	return result
}

// unpackPacks completes the packs that overlap examined from the peers' batches, where their blocks have not sufficed.
func (a *salvageAttempt) unpackPacks(examined rangeset.Set, mode fillMode) {
	for _, location := range a.Inventory.ListPacks(a.log, examined).Packs {
		id := pack.ID{Log: a.log, Range: location.Range}
		if err := a.Salvager.UnpackDamaged(id, examined, a.newFetch(a.log, a.listSources(), mode), a.fetchRecords); err != nil {
			a.Logger.Warn("replacing a damaged pack with a segment failed", "epoch", id.Log.Number, "range", id.Range, "error", err)
			a.hasFailedPack = true
		}
	}
}

// listExamined returns the part of the locally examined ranges that every peer has examined and supplied too.
func (a *salvageAttempt) listExamined(examined rangeset.Set) rangeset.Set {
	if len(a.reports) < a.peerCount || len(a.failedPeers) > 0 {
		return nil
	}
	for _, report := range a.reports {
		examined = examined.Intersect(report.Examined.Union(report.Held))
	}
	return examined
}

// listProven returns the declared ranges of which no server can have more than the peers have just supplied.
func (a *salvageAttempt) listProven(examined rangeset.Set) (proven rangeset.Set) {
	for name, report := range a.reports {
		if !a.failedPeers[name] {
			proven = proven.Union(report.Salvaged)
		}
	}
	return proven.Union(a.listExamined(examined)).Intersect(a.declared)
}

// recordFetchError ignores the refusal of a peer that has not indexed the range, and the fallback's proof that it lacks that.
func (a *salvageAttempt) recordFetchError(source Source, request protocol.FetchRequest, err error) {
	refusal, isRefusal := errors.AsType[*protocol.Error](err)
	isOffered := a.reports[source.Name()].listOffered().ContiguousEnd(request.Range.Start) > request.Range.Start
	_, isPeer := a.reports[source.Name()]
	isUnknown := !isPeer && protocol.ClassifyRead(err) == protocol.ReadUnknown
	if request.Mode != protocol.FetchRaw || !isRefusal || refusal.Code == protocol.Overloaded || isOffered || isUnknown {
		a.failedPeers[source.Name()] = true
	}
}

func (a *salvageAttempt) fetchRecords(r rangeset.Range) protocol.RecordList {
	for _, peer := range a.peers {
		var list protocol.RecordList
		if peer.Bulk.CallJSON(context.Background(), protocol.TypeListRecords, protocol.LogRange{Log: a.log, Range: r}, &list, packTimeout) != nil {
			a.failedPeers[peer.Name] = true
		} else if list.IsKnown {
			return list
		}
	}
	if a.fallback != nil {
		list, err := a.fallback.ListRecords(protocol.LogRange{Log: a.log, Range: r})
		if err == nil {
			return list
		}
		a.failedPeers[a.fallback.Name()] = true
	}
	return protocol.RecordList{}
}
