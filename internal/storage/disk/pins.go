package disk

import "sync"

// PinSet counts the open readers of each segment of a disk. They would see the bytes that overwrite
// its file. The zero value is empty, and its mutex is a leaf.
type PinSet struct {
	mutex  sync.Mutex
	counts map[uint64]int
}

// Add precedes the opening of the segment with this ID, and unpin follows its closing.
func (p *PinSet) Add(segmentID uint64) (unpin func()) {
	p.changeCount(segmentID, 1)
	return sync.OnceFunc(func() { p.changeCount(segmentID, -1) })
}

func (p *PinSet) changeCount(segmentID uint64, change int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.counts == nil {
		p.counts = map[uint64]int{}
	}
	p.counts[segmentID] += change
	if p.counts[segmentID] == 0 {
		delete(p.counts, segmentID)
	}
}

// Contains reports whether a reader may have the segment with this ID open.
func (p *PinSet) Contains(segmentID uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.counts[segmentID] > 0
}
