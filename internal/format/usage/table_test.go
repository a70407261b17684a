package usage

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/codec"
)

func appendTo(prefix string, sizeBytes uint64, unixNanos int64) Write {
	return Write{Name: prefix + "/0000.00000001.0123456789abcdef.00000000", Bytes: sizeBytes, LastUnixNanos: unixNanos}
}

// describeNode returns "NAME=BYTES@TIME" for each node below node, with "+" after a lower bound.
func describeNode(node *Node, parent string) (descriptions []string) {
	for _, name := range slices.Sorted(maps.Keys(node.Children)) {
		child := node.Children[name]
		descriptions = append(descriptions, fmt.Sprintf("%s%s=%d@%d%s", parent, name, child.Bytes, child.LastUnixNanos, map[bool]string{true: "+"}[child.IsLowerBound]))
		descriptions = append(descriptions, describeNode(child, parent+name+"/")...)
	}
	return descriptions
}

func expectTable(t *testing.T, table *Table, expected string) {
	t.Helper()
	if actual := strings.Join(describeNode(&table.Root, ""), " "); actual != expected {
		t.Errorf("table = %.500s, expected %s", actual, expected)
	}
}

func selectScopes(t *testing.T, table *Table, scopes ...string) *Table {
	t.Helper()
	decoder := codec.NewDecoder(table.Append(nil, scopes))
	decoded := ReadTable(decoder)
	if err := decoder.Finish(); err != nil {
		t.Fatal(err)
	}
	return decoded
}

func buildExample() *Table {
	var table Table
	for _, write := range []Write{
		appendTo("lab1", 1, 9), appendTo("lab1/camera", 10, 5), appendTo("lab1/camera/run/2", 100, 4), appendTo("lab10/x", 7, 1),
		{Name: "lab1/scope/a.tif", IsObject: true, Bytes: 20, LastUnixNanos: 3}, appendTo("lab1/scope/a.tif/.object-blobs", 200, 2),
		{Name: "lab1/a.tif", IsObject: true, Bytes: 1000, LastUnixNanos: 1}, appendTo("lab1/a.tif/.object-blobs", 2000, 1),
	} {
		table.Add(write)
	}
	return &table
}

func TestWritesCountForTheirFirstSegments(t *testing.T) {
	expectTable(t, selectScopes(t, buildExample()), "lab1=3331@9 lab1/camera=110@5 lab1/scope=220@3 lab10=7@1 lab10/x=7@1")
}

func TestScopeRevealsNoTotalAboveOrBesideIt(t *testing.T) {
	for scopes, expected := range map[string]string{
		"lab1":                 "lab1=3331@9 lab1/camera=110@5 lab1/scope=220@3",
		"lab1/scope lab10 new": "lab1=0@0 lab1/scope=220@3 lab10=7@1 lab10/x=7@1",
		"lab1/camera/run":      "lab1=0@0 lab1/camera=0@0",
	} {
		actual := selectScopes(t, buildExample(), strings.Fields(scopes)...)
		expectTable(t, actual, expected)
		if actual.Root.Bytes != 0 {
			t.Errorf("scopes=%q: the cluster's total is %d, expected 0", scopes, actual.Root.Bytes)
		}
	}
}

func TestInventedNamesAffectOnlyTheirPrefix(t *testing.T) {
	const instrumentCount, inventedCount = 9000, 1_000_000
	var table Table
	table.Add(appendTo("flood/camera", 100, 1))
	for index := range inventedCount {
		table.Add(appendTo(fmt.Sprint("flood/", index), 1, 2))
		if index%100 == 0 && index/100 < instrumentCount {
			table.Add(appendTo(fmt.Sprint("lab/instrument-", index), 1, 1))
		}
	}
	lab, flood := table.Root.Children["lab"], table.Root.Children["flood"]
	if len(lab.Children) != instrumentCount || lab.mayLackChildren() || lab.Children["instrument-899900"].IsLowerBound {
		t.Errorf("lab has %d instruments, truncated = %t; expected all %d", len(lab.Children), lab.IsTruncated, instrumentCount)
	}
	if flood.Bytes != inventedCount+100 || flood.IsLowerBound || !flood.IsTruncated || len(flood.Children) > MaxTableBytes/nodeBytes {
		t.Errorf("flood has %d bytes in %d names, truncated = %t", flood.Bytes, len(flood.Children), flood.IsTruncated)
	}
	table.Add(appendTo("flood/0", 1, 3))
	expectTable(t, selectScopes(t, &table, "flood/camera", "flood/0"), "flood=0@0 flood/0=1@3+ flood/camera=100@1")
}

func TestInventedTopLevelPrefixesStayBounded(t *testing.T) {
	table := buildExample()
	for index := range 50_000 {
		table.Add(appendTo(fmt.Sprintf("%0500d/%0500d", index, index), 1, 1))
	}
	if sizeBytes := len(table.Append(nil, nil)); sizeBytes > MaxTableBytes || !selectScopes(t, table).Root.IsTruncated {
		t.Errorf("the encoding has %d bytes, expected a truncated table of at most %d", sizeBytes, MaxTableBytes)
	}
	expectTable(t, selectScopes(t, table, "lab10"), "lab10=7@1 lab10/x=7@1")
}

func TestRunNamesDisplaceNoTopLevelPrefixOrPinnedName(t *testing.T) {
	const prefixCount, runCount = 9000, 90
	var table Table
	table.Pin([]string{"seq-0/run-0"})
	for index := range prefixCount * runCount {
		table.Add(appendTo(fmt.Sprintf("seq-%d/run-%d", index%prefixCount, index/prefixCount), 1, int64(index)))
	}
	for index := range prefixCount {
		if actual, isLowerBound := table.FindBytes(fmt.Sprint("seq-", index)); actual != runCount || isLowerBound {
			t.Fatalf("seq-%d has %d bytes, is_lower_bound=%t; expected exactly %d", index, actual, isLowerBound, runCount)
		}
	}
	if actual, _ := table.FindBytes("seq-0/run-0"); actual != 1 || table.LacksRetainedNames() || table.sizeBytes > MaxTableBytes {
		t.Errorf("the pinned name has %d bytes, lacks_retained_names=%t, size_bytes=%d", actual, table.LacksRetainedNames(), table.sizeBytes)
	}
	table.Pin([]string{"seq-0/run-1"})
	if !table.LacksRetainedNames() {
		t.Error("a dropped name counts as exact once it is pinned")
	}
}

func TestPinnedNameOutlastsInventedTopLevelPrefixes(t *testing.T) {
	var table Table
	table.Pin([]string{"lab/camera"})
	table.Add(appendTo("lab/camera", 1, 1))
	for index := range 200_000 {
		table.Add(appendTo(fmt.Sprint(index), 2, 2))
	}
	if actual, _ := table.FindBytes("lab/camera"); actual != 1 || !table.Root.IsTruncated || table.LacksRetainedNames() {
		t.Errorf("the pinned name has %d bytes, is_truncated=%t, lacks_retained_names=%t", actual, table.Root.IsTruncated, table.LacksRetainedNames())
	}
}

func TestMergeMarksWhatAnotherTableMayHaveDropped(t *testing.T) {
	var truncated Table
	truncated.Add(appendTo("lab1/camera", 5, 8))
	truncated.Root.Children["lab1"].IsTruncated = true
	for _, order := range [][]*Table{{buildExample(), &truncated}, {&truncated, buildExample()}} {
		var total Table
		total.Merge(order[0])
		total.Merge(order[1])
		expectTable(t, &total, "lab1=3336@9 lab1/camera=115@8 lab1/scope=220@3+ lab10=7@1 lab10/x=7@1")
	}
}

func FuzzReadTable(f *testing.F) {
	f.Add(buildExample().Append(nil, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoder := codec.NewDecoder(data)
		if table := ReadTable(decoder); decoder.Err() == nil && !bytes.Equal(selectScopes(t, table).Append(nil, nil), table.Append(nil, nil)) {
			t.Error("the table changed in a round trip")
		}
	})
}

func BenchmarkAdd(b *testing.B) {
	for _, nameCount := range []int{9000, 2_000_000} {
		writes := make([]Write, nameCount)
		for index := range writes {
			writes[index] = appendTo(fmt.Sprint("lab/instrument-", index), 4096, int64(index))
		}
		b.Run(fmt.Sprint(nameCount, "-names"), func(b *testing.B) {
			var table Table
			for index := 0; b.Loop(); index++ {
				table.Add(writes[index%nameCount])
			}
		})
	}
}
