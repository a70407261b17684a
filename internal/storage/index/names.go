package index

import (
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// sortedName is an element of nameTable.sortedNames.
type sortedName struct {
	name string
	// times covers the objects of that name.
	times protocol.TimeSpan
}

func searchName(names []sortedName, name string) (position int, isFound bool) {
	return slices.BinarySearchFunc(names, name, func(element sortedName, name string) int { return strings.Compare(element.name, name) })
}

// sortNames merges the new names of table into the sorted ones, and returns those. It needs the mutex for writing.
func (b *Builder) sortNames(table table) []sortedName {
	t := &b.tables[table]
	if len(t.newNames) == 0 {
		return t.sortedNames
	}
	slices.Sort(t.newNames)
	var added []sortedName
	for _, name := range slices.Compact(t.newNames) {
		element := sortedName{name, protocol.NoTime}
		if table == tableObjects {
			for _, run := range t.runs[name] {
				element.times = element.times.Extend(findObjectTime(readAttributes(run.data)))
			}
		}
		if position, isFound := searchName(t.sortedNames, name); isFound {
			t.sortedNames[position] = element
		} else {
			added = append(added, element)
		}
	}
	t.newNames = nil
	unmovedCount := len(t.sortedNames)
	t.sortedNames = append(t.sortedNames, added...)
	for precedingCount, element := range slices.Backward(added) {
		position, _ := searchName(t.sortedNames[:unmovedCount], element.name)
		copy(t.sortedNames[position+precedingCount+1:], t.sortedNames[position:unmovedCount])
		t.sortedNames[position+precedingCount] = element
		unmovedCount = position
	}
	return t.sortedNames
}

func (b *Builder) seekName(table table, from string, times protocol.TimeSpan) (string, bool) {
	names := b.sortNames(table)
	position, _ := searchName(names, from)
	for _, element := range names[position:] {
		if times.IsZero() || times.Overlaps(element.times) {
			return element.name, true
		}
	}
	return "", false
}
