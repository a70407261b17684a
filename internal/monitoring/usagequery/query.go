// Package usagequery filters and sorts a client.Usage, for the usage command, HTTP and the status page.
package usagequery

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/usage"
	"github.com/rivenmoor/chainstore/internal/monitoring/health"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// The sort orders: largest first, by name, and longest silence first.
const (
	SortBytes     = "bytes"
	SortName      = "name"
	SortLastWrite = "last-write"
)

// maxClockSkew is how far a head's clock may be ahead of the caller's before its times count as wrong.
const maxClockSkew = 5 * time.Second

// Query selects entries. The zero value selects all, sorted by bytes.
type Query struct {
	// Prefix is a top-level prefix or an instrument.
	Prefix string
	// SilentFor selects the names without a write in that time, and those whose silence is unknown.
	SilentFor time.Duration
	Sort      string
}

// Validate returns InvalidArgument for a query that Apply cannot evaluate.
func (q Query) Validate() error {
	switch {
	case !slices.Contains([]string{"", SortBytes, SortName, SortLastWrite}, q.Sort):
		return protocol.Errorf(protocol.InvalidArgument, "sort order is %.100q, expected %s, %s or %s", q.Sort, SortBytes, SortName, SortLastWrite)
	case q.SilentFor < 0:
		return protocol.Errorf(protocol.InvalidArgument, "duration of silence %s is negative", q.SilentFor)
	case q.Prefix == "":
		return nil
	case strings.Count(q.trimPrefix(), "/") >= usage.Depth:
		return protocol.Errorf(protocol.InvalidArgument, "usage is kept for names of up to %d segments, but the prefix is %.1100q", usage.Depth, q.Prefix)
	}
	return protocol.ValidateName(q.trimPrefix())
}

func (q Query) trimPrefix() string { return strings.TrimSuffix(q.Prefix, "/") }

// Apply returns the entries of all that q selects and that are in scopes, if any. It does not modify all.
func (q Query) Apply(all client.Usage, scopes []string, now time.Time) client.Usage {
	caller := access.Principal{Scopes: scopes}
	prefix := q.trimPrefix()
	selectEntries := func(entries []client.UsageEntry) []client.UsageEntry {
		selected := []client.UsageEntry{}
		for _, entry := range entries {
			hasPrefix := prefix == "" || entry.Name == prefix || strings.HasPrefix(entry.Name, prefix+"/")
			isSilent := q.SilentFor == 0 || now.Sub(entry.LastWrite) >= q.SilentFor || hasFutureWrite(entry, now)
			if hasPrefix && isSilent && caller.CoversName(entry.Name) {
				selected = append(selected, entry)
			}
		}
		slices.SortFunc(selected, q.compareEntries)
		return selected
	}
	all.Prefixes = selectEntries(all.Prefixes)
	all.Instruments = selectEntries(all.Instruments)
	selection := access.Principal{Scopes: []string{prefix}}
	all.Quotas = slices.DeleteFunc(slices.Clone(all.Quotas), func(quota client.QuotaEntry) bool {
		return prefix != "" && !selection.OverlapsName(quota.Name) || !caller.OverlapsName(quota.Name)
	})
	all.TruncatedPrefixes = slices.DeleteFunc(slices.Clone(all.TruncatedPrefixes), func(truncated string) bool {
		containsName := func(name string) bool { return strings.HasPrefix(name+"/", truncated+"/") }
		return prefix != "" && !containsName(prefix) || len(scopes) > 0 && !slices.ContainsFunc(scopes, containsName)
	})
	return all
}

// hasFutureWrite reports whether entry.LastWrite is from a wrong clock. It then hides the times of later writes.
func hasFutureWrite(entry client.UsageEntry, now time.Time) bool {
	return entry.LastWrite.Sub(now) > maxClockSkew
}

func (q Query) compareEntries(a, b client.UsageEntry) int {
	byName := strings.Compare(a.Name, b.Name)
	switch q.Sort {
	case SortName:
		return byName
	case SortLastWrite:
		return cmp.Or(a.LastWrite.Compare(b.LastWrite), byName)
	}
	return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), byName)
}

// FormatBytes returns the size of entry, marked if it is a lower bound.
func FormatBytes(entry client.UsageEntry) string {
	if entry.IsLowerBound {
		return "at least " + humanize.Bytes(entry.Bytes)
	}
	return humanize.Bytes(entry.Bytes)
}

// FormatLimits returns the limits of a quota, of which zero is none.
func FormatLimits(sizeBytes, bytesPerSecond uint64) (size, rate string) {
	size, rate = "none", "none"
	if sizeBytes > 0 {
		size = humanize.Bytes(sizeBytes)
	}
	if bytesPerSecond > 0 {
		rate = humanize.Bytes(bytesPerSecond) + "/s"
	}
	return size, rate
}

// FormatSilence returns the time since the last write of entry, marked if there may be a later one.
func FormatSilence(entry client.UsageEntry, now time.Time) string {
	if hasFutureWrite(entry, now) {
		return "unknown (time in the future)"
	}
	silence := health.FormatSeconds(now.Sub(entry.LastWrite).Seconds())
	if entry.IsLowerBound {
		return "at most " + silence
	}
	return silence
}

// ListCaveats says what result lacks.
func ListCaveats(result client.Usage) (caveats []string) {
	for _, chain := range result.IncompleteChains {
		caveats = append(caveats, fmt.Sprintf("the usage of chain %d is unknown or partial: %s", chain.Chain, chain.Reason))
	}
	if result.IsTruncated {
		caveats = append(caveats, "there are too many top-level prefixes, so small ones are not listed")
	}
	const maxNamedCount = 10
	for index, prefix := range result.TruncatedPrefixes {
		if index == maxNamedCount {
			return append(caveats, fmt.Sprintf("%d more prefixes have too many instruments; each prefix's own total includes them all", len(result.TruncatedPrefixes)-index))
		}
		caveats = append(caveats, fmt.Sprintf("%q has too many instruments, so small ones are not listed", prefix))
	}
	return caveats
}
