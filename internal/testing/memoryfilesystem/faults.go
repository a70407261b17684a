package memoryfilesystem

import (
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
)

// sectorBytes is the unit in which a power loss tears a write.
const sectorBytes = 512

// Restart simulates the end of the process: its handles and locks are released, and
// the page cache stays. Like every method in this file it does not call the hook.
func (f *FileSystem) Restart() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.endProcess()
}

func (f *FileSystem) endProcess() {
	f.generation++
	clear(f.locks)
}

// Crash simulates a power loss. Each unsynced directory operation, truncation and sector is kept
// or dropped, and a file that grew may end in zeros or random bytes. If random is nil,
// everything unsynced is dropped.
func (f *FileSystem) Crash(random *rand.Rand) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.endProcess()
	f.root.crash(random)
}

// newSelector returns a function that keeps nothing, everything, or a random share.
func newSelector(random *rand.Rand) func() bool {
	if random == nil {
		return func() bool { return false }
	}
	probability := [...]float64{0, 0.5, 0.95, 1}[random.IntN(4)]
	return func() bool { return random.Float64() < probability }
}

func (n *node) crash(random *rand.Rand) {
	if n.entries == nil {
		sizeBytes, isSynced := n.size(), len(n.dirty) == 0 && len(n.lost) == 0
		n.crashContent(random)
		if isSynced && n.size() == sizeBytes {
			n.durableChangeTime = n.changeTime
		}
		n.changeTime = n.durableChangeTime
		return
	}
	n.syncEntries(newSelector(random))
	n.entries = maps.Clone(n.durableEntries)
	for _, name := range n.listNames() {
		n.entries[name].crash(random)
	}
}

func (c *content) crashContent(random *rand.Rand) {
	if tail := c.truncated; len(tail) > 0 && !newSelector(random)() {
		defer func() { c.replace(slices.Concat(c.durable, tail)) }()
	}
	c.truncated = nil
	syncedLength := len(c.durable)
	if len(c.dirty) == 0 && len(c.lost) == 0 && syncedLength == len(c.data) {
		return
	}
	if random != nil {
		lengths := [...]int{syncedLength, syncedLength + random.IntN(len(c.data)-syncedLength+1), len(c.data), len(c.data)}
		c.durable = extendWithZeros(c.durable, lengths[random.IntN(len(lengths))])
		if random.IntN(2) == 0 {
			for index := syncedLength; index < len(c.durable); index++ {
				c.durable[index] = byte(random.Uint32())
			}
		}
	}
	isKept := newSelector(random)
	for _, r := range c.dirty {
		for start, limit := int(r.Start), min(int(r.End), len(c.durable)); start < limit; {
			end := min(limit, (start/sectorBytes+1)*sectorBytes)
			if isKept() {
				copy(c.durable[start:end], c.data[start:end])
			}
			start = end
		}
	}
	c.replace(c.durable)
}

// replace makes data the synced content.
func (c *content) replace(data []byte) {
	*c = content{data: slices.Clone(data), durable: slices.Clone(data)}
}

// SetCapacity limits the total size of the files under directory. Zero removes the limit.
func (f *FileSystem) SetCapacity(directory string, capacityBytes uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	directory = filepath.Clean("/" + directory)
	f.capacities[directory] = capacityBytes
	if capacityBytes == 0 {
		delete(f.capacities, directory)
	}
}

// UsedBytes returns the total size of the files at or under path.
func (f *FileSystem) UsedBytes(path string) uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if found := f.findNode(path); found != nil {
		return found.countUsedBytes()
	}
	return 0
}

// ListFiles returns the paths of all files under directory, in a fixed order.
func (f *FileSystem) ListFiles(directory string) []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.findNode(directory).appendPaths(nil, directory)
}

func (n *node) appendPaths(paths []string, path string) []string {
	if n == nil {
		return paths
	}
	if n.entries == nil {
		return append(paths, path)
	}
	for _, name := range n.listNames() {
		paths = n.entries[name].appendPaths(paths, filepath.Join(path, name))
	}
	return paths
}

// Content returns a copy of the written bytes of the file at path, or nil.
func (f *FileSystem) Content(path string) (data []byte) {
	f.modifyFile(path, func(c *content) { data = slices.Clone(c.data) })
	return data
}

// DurableContent returns a copy of the synced bytes of the file at path, whose name need not be durable.
func (f *FileSystem) DurableContent(path string) (data []byte) {
	f.modifyFile(path, func(c *content) { data = slices.Clone(c.durable) })
	return data
}

// modifyFile calls modify if a file exists at path.
func (f *FileSystem) modifyFile(path string, modify func(*content)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if found := f.findNode(path); found != nil && found.entries == nil {
		modify(&found.content)
	}
}

// FlipBit inverts one bit of the byte at offset, if the file has that byte.
func (f *FileSystem) FlipBit(path string, offset int64) {
	f.modifyFile(path, func(c *content) {
		for _, data := range [...][]byte{c.data, c.durable} {
			if offset < int64(len(data)) {
				data[offset] ^= 1 << (offset % 8)
			}
		}
	})
}

// Overwrite replaces bytes at offset, as a misdirected write does. The size stays.
func (f *FileSystem) Overwrite(path string, offset int64, replacement []byte) {
	f.modifyFile(path, func(c *content) {
		for _, data := range [...][]byte{c.data, c.durable} {
			copy(data[min(int(offset), len(data)):], replacement)
		}
	})
}

// Truncate durably shortens the file at path to at most sizeBytes.
func (f *FileSystem) Truncate(path string, sizeBytes int64) {
	f.modifyFile(path, func(c *content) { c.replace(c.data[:min(int(sizeBytes), len(c.data))]) })
}

// Delete durably removes a file or a directory tree. Open handles keep working.
func (f *FileSystem) Delete(path string) { f.Restore(path, Snapshot{}) }

// Snapshot is an immutable copy of a file or a directory tree.
type Snapshot struct{ root *node }

// Snapshot copies the tree at path, including its unsynced changes.
func (f *FileSystem) Snapshot(path string) Snapshot {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return Snapshot{f.findNode(path).clone()}
}

// Restore durably replaces the tree at path with snapshot, which may come from
// another path or filesystem, and creates the parents of path. The files are copies, with new stamps.
func (f *FileSystem) Restore(path string, snapshot Snapshot) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	restored := snapshot.root.clone()
	f.assignInodes(restored)
	f.replaceTree(path, restored)
}

// RestoreDevice is Restore for a disk of f that is mounted again, or for an image of it. The files keep their stamps.
func (f *FileSystem) RestoreDevice(path string, snapshot Snapshot) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.replaceTree(path, snapshot.root.clone())
}

func (f *FileSystem) replaceTree(path string, replacement *node) {
	names := splitPath(path)
	if len(names) == 0 {
		f.root = replacement
		if f.root == nil {
			f.root = newDirectory()
		}
		return
	}
	parent := f.root
	for _, name := range names[:len(names)-1] {
		if parent.entries[name] == nil {
			parent.setDurableEntry(name, newDirectory())
		}
		parent = parent.entries[name]
	}
	parent.setDurableEntry(names[len(names)-1], replacement)
}

// setDurableEntry binds name to child, or removes it if child is nil.
func (n *node) setDurableEntry(name string, child *node) {
	n.pendingChanges = slices.DeleteFunc(n.pendingChanges, func(pending change) bool {
		return pending.addedName == name || pending.removedName == name && pending.added == nil
	})
	replacement := change{name, name, child}
	replacement.apply(n.entries)
	replacement.apply(n.durableEntries)
}

func (n *node) clone() *node {
	if n == nil {
		return nil
	}
	if n.entries == nil {
		return &node{
			content: content{data: slices.Clone(n.data), durable: slices.Clone(n.data), allocatedBytes: n.allocatedBytes},
			inode:   n.inode, changeTime: n.changeTime, durableChangeTime: n.changeTime,
		}
	}
	directory := newDirectory()
	for name, child := range n.entries {
		directory.setDurableEntry(name, child.clone())
	}
	return directory
}
