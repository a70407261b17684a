package cluster

import (
	"cmp"
	"fmt"
	"slices"
)

// Gap records that a chain was restored from the mirror, which may have lacked its last records.
// It is permanent, and a later restore extends it.
type Gap struct {
	// Logs had no final seal at a restore. They are in epoch order. No report of a server makes
	// their seals final: that needs Chain.WaivedEpochs, which turns their ends into unidentified losses.
	Logs []GapLog `json:"logs"`
	// HasUnknownEpochs is true if the history was restored too, so that the chain may have had other epochs.
	HasUnknownEpochs bool `json:"has_unknown_epochs,omitempty"`
	// QuotaBytes has, by the name of a quota, the bytes in the logs up to the last of Logs, as of the mirror's checkpoint.
	// Servers count those until they have copied the logs. v0.6 ignores it.
	QuotaBytes map[string]uint64 `json:"quota_bytes,omitempty"`
}

// GapLog is a log whose end was lost with its members.
type GapLog struct {
	Epoch uint64 `json:"epoch"`
	// Length is the end of the last batch in the mirror. Only committed batches enter that, so it counts as a watermark.
	Length uint64 `json:"length"`
}

// FindLog returns the log of epoch, or nil. g may be nil.
func (g *Gap) FindLog(epoch uint64) *GapLog {
	if g == nil {
		return nil
	}
	if index := slices.IndexFunc(g.Logs, func(log GapLog) bool { return log.Epoch == epoch }); index >= 0 {
		return &g.Logs[index]
	}
	return nil
}

// FindLastEpoch returns the last epoch before the latest restore, or 0.
func (g *Gap) FindLastEpoch() uint64 {
	if len(g.Logs) == 0 {
		return 0
	}
	return g.Logs[len(g.Logs)-1].Epoch
}

// OmitQuotaBytes returns a shallow copy of m without any Gap.QuotaBytes.
func (m *Map) OmitQuotaBytes() *Map {
	reduced := *m
	reduced.Chains = slices.Clone(m.Chains)
	for index, chain := range m.Chains {
		if chain.Gap != nil {
			reduced.Chains[index].Gap = new(*chain.Gap)
			reduced.Chains[index].Gap.QuotaBytes = nil
		}
	}
	return &reduced
}

// HasContentOf reports whether m equals other, apart from Gap.QuotaBytes, which a server of v0.6 drops from its copy.
func (m *Map) HasContentOf(other *Map) bool {
	return slices.Equal(m.OmitQuotaBytes().Encode(), other.OmitQuotaBytes().Encode())
}

// AddGapLog adds added to the chain's Gap, or raises the length that it has.
func (c *Chain) AddGapLog(added GapLog) {
	if c.Gap == nil {
		c.Gap = &Gap{}
	}
	if log := c.Gap.FindLog(added.Epoch); log != nil {
		log.Length = max(log.Length, added.Length)
		return
	}
	c.Gap.Logs = append(c.Gap.Logs, added)
	slices.SortFunc(c.Gap.Logs, func(a, b GapLog) int { return cmp.Compare(a.Epoch, b.Epoch) })
}

// IsGapOpen reports whether the log of epoch is in the chain's Gap, and has no waiver.
func (c *Chain) IsGapOpen(epoch uint64) bool {
	return c.Gap.FindLog(epoch) != nil && !slices.Contains(c.WaivedEpochs, epoch)
}

// validateGapSuccessor checks that next, which is a later version of c, has all of the Gap of c.
func (c *Chain) validateGapSuccessor(next *Chain) error {
	if c.Gap == nil {
		return nil
	}
	isReduced := func(log GapLog) bool {
		nextLog := next.Gap.FindLog(log.Epoch)
		return nextLog == nil || nextLog.Length < log.Length
	}
	if next.Gap == nil || c.Gap.HasUnknownEpochs && !next.Gap.HasUnknownEpochs || slices.ContainsFunc(c.Gap.Logs, isReduced) {
		return fmt.Errorf("the gap of chain %d cannot be removed or reduced", c.ID)
	}
	return nil
}
