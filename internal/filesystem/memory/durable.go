package memory

import (
	"maps"
	"slices"
)

// VisitDurable calls visit, in a fixed order, with what is certain to survive a power
// loss: the synced content of each file whose path is synced. visit must neither modify
// nor retain data, and must not use f.
func (f *FileSystem) VisitDurable(visit func(path string, data []byte)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.root.visitDurable("", visit)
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
