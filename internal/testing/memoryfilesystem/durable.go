package memoryfilesystem

import (
	"maps"
	"slices"
	"strings"
)

// VisitDurable calls visit, in a fixed order, with what is certain to survive a power
// loss: the synced content of each file at or under root whose path is synced. visit must
// neither modify nor retain data, and must not use f.
func (f *FileSystem) VisitDurable(root string, visit func(path string, data []byte)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	current := f.root
	for _, name := range splitPath(root) {
		child := current.durableEntries[name]
		if child == nil || child != current.entries[name] {
			return
		}
		current = child
	}
	current.visitDurable(strings.TrimSuffix(root, "/"), visit)
}

func (n *node) visitDurable(path string, visit func(path string, data []byte)) {
	if n.entries == nil {
		visit(path, n.durable)
		return
	}
	for _, name := range slices.Sorted(maps.Keys(n.durableEntries)) {
		if child := n.durableEntries[name]; child == n.entries[name] {
			child.visitDurable(path+"/"+name, visit)
		}
	}
}
