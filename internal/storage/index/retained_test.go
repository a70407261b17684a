package index

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// storedNames has the objects "b" and "a/x" as the file of retained names stores them.
const storedNames = `[{"key":"AmIA","range":{"start":4096,"end":8192}},{"key":"AmEveAA=","range":{"start":0,"end":4096}},{"key":"AmIA","range":{"start":4096,"end":8192}}]`

func decodeStoredNames(t *testing.T) *RetainedNames {
	var names []protocol.RetainedName
	if err := json.Unmarshal([]byte(storedNames), &names); err != nil {
		t.Fatal(err)
	}
	return NewRetainedNames(names)
}

// Projections store the digest.
func TestDigestOfRetainedNamesIsStable(t *testing.T) {
	sum := sha256.Sum256([]byte("\x03\x02b\x00\x80\x20\x80\x40"))
	expected := cluster.RowDigest{RowCount: 1, SHA256: hex.EncodeToString(sum[:])}
	if actual := decodeStoredNames(t).ComputeDigest(rangeset.Range{Start: 4096, End: 8192}); actual != expected {
		t.Errorf("digest = %+v, expected %+v", actual, expected)
	}
}

func TestListingOfRetainedNames(t *testing.T) {
	for _, testCase := range []struct {
		query         protocol.Query
		identified    rangeset.Set
		visibleLength uint64
		expected      []string
	}{
		{protocol.Query{Limit: 9}, nil, 8192, []string{"a/x", "b"}},
		{protocol.Query{Limit: 1}, nil, 8192, []string{"a/x"}},
		{protocol.Query{Limit: 9, Delimited: true}, nil, 8192, []string{"a/", "b"}},
		{protocol.Query{Limit: 9, After: "a/x"}, nil, 8192, []string{"b"}},
		{protocol.Query{Limit: 9}, rangeset.Set{{End: 4096}}, 8192, []string{"b"}},
		{protocol.Query{Limit: 9}, nil, 4096, []string{"a/x"}},
	} {
		search := Search{Query: testCase.query, VisibleLength: func(cluster.EpochID) uint64 { return testCase.visibleLength }}
		search.Query.Kind = protocol.QueryObjects
		search.AddRetainedNames(decodeStoredNames(t), cluster.EpochID{Number: 1}, testCase.identified)
		entries, err := search.Finish()
		var actual []string
		for _, entry := range entries {
			actual = append(actual, entry.Name)
		}
		if err != nil || !slices.Equal(actual, testCase.expected) {
			t.Errorf("%+v: names = %q, error = %v", testCase, actual, err)
		}
	}
}
