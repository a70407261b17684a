package memoryfilesystem

// recordChange needs the mutex.
func (f *FileSystem) recordChange(n *node) {
	f.clock++
	n.changeTime = f.clock
}

// assignInodes makes each file at or under n, which may be nil, a new one. It needs the mutex.
func (f *FileSystem) assignInodes(n *node) {
	if n == nil {
		return
	}
	f.recordChange(n)
	n.inode, n.durableChangeTime = uint64(n.changeTime), n.changeTime
	for _, name := range n.listNames() {
		f.assignInodes(n.entries[name])
	}
}

// Rewrite durably replaces the content of the existing file at path, as cp does. The file keeps its inode.
func (f *FileSystem) Rewrite(path string, data []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	rewritten := f.findNode(path)
	rewritten.replace(data)
	f.recordChange(rewritten)
	rewritten.durableChangeTime = rewritten.changeTime
}
