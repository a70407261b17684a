package statuspage

import (
	"cmp"
	"net/url"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/monitoring/usagequery"
)

const (
	maxListedEntries = 500
	// A survey of the usage can wait for each server of a chain in turn.
	usageRefreshSeconds = 10
	usageStaleSeconds   = 45
)

type usagePage struct {
	Query   usagequery.Query
	Time    time.Time
	Caveats []string
	Tables  []usageTable
}

type usageTable struct {
	Heading      string
	Columns      []choice
	Entries      []client.UsageEntry
	MaxBytes     uint64
	OmittedCount int
}

// choice is a link to the page with one part of the query changed.
type choice struct {
	Label, Link string
	IsCurrent   bool
}

// RenderUsage returns the page of result, which query has selected for a token with scopes.
func RenderUsage(result client.Usage, query usagequery.Query, scopes []string) ([]byte, error) {
	query.Sort = cmp.Or(query.Sort, usagequery.SortBytes)
	page := &usagePage{Query: query, Time: time.Now(), Caveats: usagequery.ListCaveats(result)}
	page.addTable("Top-level prefix", result.Prefixes)
	page.addTable("Instrument", result.Instruments)
	main, err := executeTemplate("usage.html", page)
	if err != nil {
		return nil, err
	}
	return layout{Title: "Usage · chainstore", Time: page.Time, RefreshSeconds: usageRefreshSeconds, StaleSeconds: usageStaleSeconds, Main: main}.render(scopes)
}

func (p *usagePage) addTable(heading string, entries []client.UsageEntry) {
	sortBy := func(label, order string) choice {
		query := p.Query
		query.Sort = order
		return choice{label, formatUsageLink(query), query == p.Query}
	}
	table := usageTable{
		Heading: heading, Entries: entries[:min(len(entries), maxListedEntries)], OmittedCount: max(len(entries)-maxListedEntries, 0),
		Columns: []choice{sortBy(heading, usagequery.SortName), sortBy("Stored", usagequery.SortBytes), sortBy("Last write", usagequery.SortLastWrite)},
	}
	for _, entry := range table.Entries {
		table.MaxBytes = max(table.MaxBytes, entry.Bytes)
	}
	p.Tables = append(p.Tables, table)
}

// SilenceFilters returns the links that select the names without a recent write.
func (p *usagePage) SilenceFilters() []choice {
	filterBy := func(label string, silence time.Duration) choice {
		query := p.Query
		query.SilentFor = silence
		return choice{label, formatUsageLink(query), query == p.Query}
	}
	return []choice{filterBy("All", 0), filterBy("Silent for 10 min", 10*time.Minute), filterBy("1 hour", time.Hour), filterBy("1 day", 24*time.Hour), filterBy("1 week", 7*24*time.Hour)}
}

// LinkToPrefix returns the link to the usage of prefix, or of all names if it is empty.
func (p *usagePage) LinkToPrefix(prefix string) string {
	query := p.Query
	query.Prefix = prefix
	return formatUsageLink(query)
}

func formatUsageLink(query usagequery.Query) string {
	parameters := url.Values{"sort": {query.Sort}}
	if query.Prefix != "" {
		parameters.Set("prefix", query.Prefix)
	}
	if query.SilentFor > 0 {
		parameters.Set("silent_for", query.SilentFor.String())
	}
	return "usage?" + parameters.Encode()
}
