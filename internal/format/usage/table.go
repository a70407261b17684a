// Package usage sums the written bytes per top-level prefix and per instrument, in bounded memory.
// An instrument is the first two segments of a prefix, or of an object's directory. The package does no I/O.
//
// A table is encoded as its root node. Integers are LEB128 varints, and a string follows its length.
//
//	node  bytes, Unix nanoseconds of the last write, flags (1 byte: is lower bound, is truncated),
//	      child count, then each child's name segment (string) and node, in name order
package usage

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	// MaxTableBytes bounds the memory of a table and its encoding. It holds about 70,000 names.
	MaxTableBytes = 8 << 20
	// maxTopLevelBytes holds about 36,000 top-level prefixes.
	maxTopLevelBytes = MaxTableBytes / 2
	// reducedTableBytes is the size after an overflow. The margin amortizes the sorting of all prefixes.
	reducedTableBytes = MaxTableBytes / 8 * 7
	// nodeBytes is the memory of a node and its map entry, without its name.
	nodeBytes = 100
	// Depth is the number of segments in an instrument's name.
	Depth = 2
)

// Write is one or more records of a file or an object.
type Write struct {
	// Name is the file's, or the object's if IsObject.
	Name          string
	IsObject      bool
	Bytes         uint64
	LastUnixNanos int64
}

// Key holds the segments that a write counts for. Instrument may be empty.
type Key struct{ TopLevel, Instrument string }

// SelectKey returns the key of a prefix, or of an object's name.
func SelectKey(name string, isObject bool) Key {
	if !isObject {
		isObject = manifest.IsBlobPrefix(name)
		name, _ = manifest.ParseBlobPrefix(name)
	}
	topLevel, rest, _ := strings.Cut(name, "/")
	instrument, _, isDirectory := strings.Cut(rest, "/")
	if isObject && !isDirectory {
		return Key{TopLevel: topLevel}
	}
	return Key{topLevel, instrument}
}

func (w *Write) selectKey() Key {
	name := w.Name
	if !w.IsObject {
		name, _ = record.SplitFileName(name)
	}
	return SelectKey(name, w.IsObject)
}

// Node holds the totals of a name and of everything below it.
type Node struct {
	Bytes         uint64
	LastUnixNanos int64
	// IsLowerBound is true if writes to the name may be missing from the totals, because it may have been dropped.
	IsLowerBound bool
	// IsTruncated is true once children were dropped. Their writes stay in the node's totals.
	IsTruncated bool
	// Children are indexed by name segment. Callers must not modify them.
	Children map[string]*Node

	// childBytes is the memory of the Children that are not pinned, without their own children.
	childBytes int
	isPinned   bool
}

func (n *Node) mayLackChildren() bool { return n.IsTruncated || n.IsLowerBound }

func (n *Node) addTotals(sizeBytes uint64, unixNanos int64) {
	n.Bytes += sizeBytes
	n.LastUnixNanos = max(n.LastUnixNanos, unixNanos)
}

func (n *Node) markLowerBound() {
	n.IsLowerBound = true
	for _, child := range n.Children {
		child.markLowerBound()
	}
}

// Table is a tree of the top-level prefixes and their instruments. The zero value is empty.
// It is not safe for concurrent use.
//
// A table that exceeds MaxTableBytes drops the smaller half of the instruments of the prefixes that have the most.
// A client that invents names below one top-level prefix thus affects no other prefix. Top-level
// prefixes are dropped only while they take over maxTopLevelBytes, and pinned names never.
type Table struct {
	Root        Node
	sizeBytes   int
	pinnedNames []string
}

// Add counts write.
func (t *Table) Add(write Write) {
	key := write.selectKey()
	t.Root.addTotals(write.Bytes, write.LastUnixNanos)
	node := t.ensureChild(&t.Root, key.TopLevel)
	node.addTotals(write.Bytes, write.LastUnixNanos)
	if key.Instrument != "" {
		t.ensureChild(node, key.Instrument).addTotals(write.Bytes, write.LastUnixNanos)
	}
	t.enforceLimit()
}

// FindBytes returns the total of a top-level prefix or an instrument.
func (t *Table) FindBytes(name string) (sizeBytes uint64, isLowerBound bool) {
	node := &t.Root
	for segment := range strings.SplitSeq(name, "/") {
		if node.Children[segment] == nil {
			return 0, node.mayLackChildren()
		}
		node = node.Children[segment]
	}
	return node.Bytes, node.IsLowerBound
}

func (t *Table) ensureChild(parent *Node, segment string) *Node {
	child := parent.Children[segment]
	if child != nil {
		return child
	}
	if parent.Children == nil {
		parent.Children = map[string]*Node{}
	}
	child = &Node{IsLowerBound: parent.mayLackChildren()}
	parent.Children[strings.Clone(segment)] = child
	parent.childBytes += nodeBytes + len(segment)
	t.sizeBytes += nodeBytes + len(segment)
	return child
}

// Pin keeps names, which are top-level prefixes or instruments, from being dropped, instead of those of
// its last call. It adds the missing ones. With their parents, they must take under a quarter of MaxTableBytes.
func (t *Table) Pin(names []string) {
	if slices.Equal(names, t.pinnedNames) {
		return
	}
	t.setPinned(false)
	t.pinnedNames = slices.Clone(names)
	t.setPinned(true)
	t.enforceLimit()
}

func (t *Table) setPinned(isPinned bool) {
	for _, name := range t.pinnedNames {
		parent := &t.Root
		for segment := range strings.SplitSeq(name, "/") {
			child := t.ensureChild(parent, segment)
			if isPinned && !child.isPinned {
				parent.childBytes -= nodeBytes + len(segment)
			} else if !isPinned && child.isPinned {
				parent.childBytes += nodeBytes + len(segment)
			}
			child.isPinned, parent = isPinned, child
		}
	}
}

// LacksRetainedNames reports whether t has dropped a name that it would keep if it counted the same writes again: a pinned
// one, or a top-level prefix although few remain. Dropping leaves half of maxTopLevelBytes, which a table of v0.6 need not have.
func (t *Table) LacksRetainedNames() bool {
	return t.Root.IsTruncated && t.Root.childBytes < maxTopLevelBytes/4 || slices.ContainsFunc(t.pinnedNames, func(name string) bool {
		_, isLowerBound := t.FindBytes(name)
		return isLowerBound
	})
}

func (t *Table) enforceLimit() {
	if t.sizeBytes <= MaxTableBytes {
		return
	}
	for t.sizeBytes > reducedTableBytes {
		if t.Root.childBytes > maxTopLevelBytes {
			t.dropSmallerHalf(&t.Root)
			continue
		}
		prefixes := t.Root.Children
		names := slices.SortedFunc(maps.Keys(prefixes), func(a, b string) int {
			return cmp.Or(cmp.Compare(prefixes[b].childBytes, prefixes[a].childBytes), strings.Compare(a, b))
		})
		// Halving the largest leaves it smaller than the others of this round.
		minBytes := prefixes[names[0]].childBytes / 2
		if minBytes == 0 {
			panic("the pinned names exceed their share of the usage table")
		}
		for _, name := range names {
			if prefixes[name].childBytes <= minBytes || t.sizeBytes <= reducedTableBytes {
				break
			}
			t.dropSmallerHalf(prefixes[name])
		}
	}
}

func (t *Table) dropSmallerHalf(parent *Node) {
	type child struct {
		name string
		*Node
	}
	children := make([]child, 0, len(parent.Children))
	for name, node := range parent.Children {
		children = append(children, child{name, node})
	}
	slices.SortFunc(children, func(a, b child) int {
		return cmp.Or(cmp.Compare(a.Bytes, b.Bytes), cmp.Compare(a.LastUnixNanos, b.LastUnixNanos), strings.Compare(a.name, b.name))
	})
	// A new map releases the memory of the dropped entries.
	parent.Children, parent.IsTruncated = map[string]*Node{}, true
	keptBytes := parent.childBytes / 2
	for _, next := range children {
		if parent.childBytes <= keptBytes || next.isPinned {
			parent.Children[next.name] = next.Node
			continue
		}
		parent.childBytes -= nodeBytes + len(next.name)
		t.sizeBytes -= nodeBytes + len(next.name) + next.childBytes
	}
}

// Merge adds the totals of other, which counts different writes.
func (t *Table) Merge(other *Table) {
	t.mergeNode(&t.Root, &other.Root)
	t.enforceLimit()
}

func (t *Table) mergeNode(node, other *Node) {
	for name, child := range other.Children {
		t.mergeNode(t.ensureChild(node, name), child)
	}
	if other.mayLackChildren() {
		for name, child := range node.Children {
			if other.Children[name] == nil {
				child.markLowerBound()
			}
		}
	}
	node.addTotals(other.Bytes, other.LastUnixNanos)
	node.IsLowerBound = node.IsLowerBound || other.IsLowerBound
	node.IsTruncated = node.IsTruncated || other.IsTruncated
}

// Append appends the encoding of the names in scopes, or of all if there are none. The nodes
// above a scope have no totals.
func (t *Table) Append(data []byte, scopes []string) []byte {
	return t.Root.selectScopes(scopes).appendTo(data)
}

func (n *Node) selectScopes(scopes []string) *Node {
	if len(scopes) == 0 || slices.Contains(scopes, "") {
		return n
	}
	scopesBySegment := map[string][]string{}
	for _, scope := range scopes {
		segment, rest, _ := strings.Cut(scope, "/")
		scopesBySegment[segment] = append(scopesBySegment[segment], rest)
	}
	selected := &Node{IsLowerBound: n.IsLowerBound, IsTruncated: n.IsTruncated, Children: map[string]*Node{}}
	for segment, childScopes := range scopesBySegment {
		if child := n.Children[segment]; child != nil {
			selected.Children[segment] = child.selectScopes(childScopes)
		}
	}
	return selected
}

func (n *Node) appendTo(data []byte) []byte {
	data = codec.AppendVarint(codec.AppendVarint(data, n.Bytes), uint64(n.LastUnixNanos))
	data = codec.AppendVarint(codec.AppendFlags(data, n.IsLowerBound, n.IsTruncated), uint64(len(n.Children)))
	for _, name := range slices.Sorted(maps.Keys(n.Children)) {
		data = n.Children[name].appendTo(codec.AppendString(data, name))
	}
	return data
}

// ReadTable reads a field written by Table.Append.
func ReadTable(decoder *codec.Decoder) *Table {
	t := &Table{}
	t.readNode(decoder, &t.Root, 0)
	return t
}

func (t *Table) readNode(decoder *codec.Decoder, node *Node, depth int) {
	node.Bytes = decoder.ReadVarint()
	node.LastUnixNanos = int64(decoder.ReadVarint())
	decoder.ReadFlags(&node.IsLowerBound, &node.IsTruncated)
	for count := decoder.ReadVarint(); count > 0 && decoder.Err() == nil; count-- {
		if depth == Depth || t.sizeBytes > MaxTableBytes {
			decoder.Fail(errors.New("usage table is too deep or too large"))
			return
		}
		t.readNode(decoder, t.ensureChild(node, decoder.ReadString()), depth+1)
	}
}
