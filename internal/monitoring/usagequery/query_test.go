package usagequery

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestQuerySelectsAndSorts(t *testing.T) {
	now := time.Unix(1e9, 0)
	all := client.Usage{Instruments: []client.UsageEntry{
		{Name: "lab1/a", Bytes: 1, LastWrite: now.Add(-2 * time.Hour)},
		{Name: "lab1/b", Bytes: 3, LastWrite: now.Add(time.Second)},
		{Name: "lab10/a", Bytes: 2, LastWrite: now.Add(-3 * time.Hour)},
	}}
	for query, expected := range map[Query]string{
		{}:                     "lab1/b lab10/a lab1/a",
		{Sort: SortName}:       "lab1/a lab1/b lab10/a",
		{Sort: SortLastWrite}:  "lab10/a lab1/a lab1/b",
		{SilentFor: time.Hour}: "lab10/a lab1/a",
		{Prefix: "lab1/"}:      "lab1/b lab1/a",
		{Prefix: "lab1/a"}:     "lab1/a",
	} {
		var names []string
		for _, entry := range query.Apply(all, nil, now).Instruments {
			names = append(names, entry.Name)
		}
		if actual := strings.Join(names, " "); actual != expected || query.Validate() != nil {
			t.Errorf("%+v: instruments = %q, expected %q", query, actual, expected)
		}
	}
}

func TestInvalidQueryIsRefused(t *testing.T) {
	for _, query := range []Query{{Sort: "size"}, {SilentFor: -1}, {Prefix: "a/b/c"}, {Prefix: "/"}, {Prefix: "/a"}} {
		if err := query.Validate(); !errors.Is(err, protocol.InvalidArgument) {
			t.Errorf("%+v: error = %v, expected %v", query, err, protocol.InvalidArgument)
		}
	}
}

func TestFilteredResultReportsTruncation(t *testing.T) {
	now := time.Unix(1e9, 0)
	all := client.Usage{Prefixes: []client.UsageEntry{{Name: "lab1", LastWrite: now, IsTruncated: true}}, TruncatedPrefixes: []string{"lab1"}}
	for _, testCase := range []struct {
		query         Query
		scopes        []string
		expectedCount int
	}{
		{Query{}, nil, 1},
		{Query{Prefix: "lab10"}, nil, 0},
		{Query{Prefix: "lab1/a"}, nil, 1},
		{Query{SilentFor: time.Hour}, nil, 1},
		{Query{}, []string{"lab1/a"}, 1},
		{Query{}, []string{"lab10"}, 0},
	} {
		if actual := ListCaveats(testCase.query.Apply(all, testCase.scopes, now)); len(actual) != testCase.expectedCount {
			t.Errorf("%+v: caveats = %q", testCase, actual)
		}
	}
}

func TestWriteInTheFutureDoesNotHideSilence(t *testing.T) {
	now := time.Unix(1e9, 0)
	entry := client.UsageEntry{Name: "lab1/a", LastWrite: now.AddDate(1, 0, 0)}
	result := Query{SilentFor: time.Hour}.Apply(client.Usage{Instruments: []client.UsageEntry{entry}}, nil, now)
	if silence := FormatSilence(entry, now); len(result.Instruments) != 1 || !strings.HasPrefix(silence, "unknown") {
		t.Errorf("instruments = %v with silence %q, expected %q with an unknown silence", result.Instruments, silence, entry.Name)
	}
}
