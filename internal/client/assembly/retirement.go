package assembly

// This file bounds the memory for the writers of the past. See journal/bugs/growth-stream-writers-exhaust-server-memory.md.

import (
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/spill"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

// minRetiredCount writers, of about 900 bytes each, are retired at once.
const minRetiredCount = 1024

// IsRetirementDue reports whether enough writers have been added since the last RetireIdleWriters.
func (a *Assembler) IsRetirementDue() bool { return len(a.ordered) >= 2*a.keptCount+minRetiredCount }

// RetireIdleWriters keeps only the next sequence of each writer that waits for nothing, in a temporary file beyond
// memoryLimit writers. The caller must have finished every group, since a later one may not report that it DependsOn their parts.
func (a *Assembler) RetireIdleWriters(memoryLimit int) {
	if a.retired == nil {
		a.retired = spill.NewMap(memoryLimit)
	}
	a.ordered = slices.DeleteFunc(a.ordered, func(w *writer) bool {
		w.predecessors = nil
		if w.hasWaitingParts() || w.omittedStart > 0 || w.receiptCount >= w.next {
			return false
		}
		a.retired.Set(w.id, w.next)
		delete(a.writers, w.id)
		return true
	})
	for _, w := range a.ordered {
		w.successors = slices.DeleteFunc(w.successors, func(successor *writer) bool { return a.writers[successor.id] == nil })
	}
	a.ready = slices.DeleteFunc(a.ready, func(w *writer) bool { return a.writers[w.id] == nil })
	a.keptCount = len(a.ordered)
}

// findNext returns the first sequence of the writer id that this assembler has not passed, without its Progress if it is not loaded.
func (a *Assembler) findNext(id record.Digest) uint64 {
	if w := a.writers[id]; w != nil {
		return w.next
	}
	if a.retired == nil {
		return 1
	}
	return max(a.retired.Get(id), 1)
}

func (a *Assembler) checkFiles() error {
	for _, writers := range []*spill.Map{a.retired, a.forgotten} {
		if writers != nil && writers.Err() != nil {
			return writers.Err()
		}
	}
	if a.spilled != nil {
		return a.spilled.Err()
	}
	return nil
}

// Close deletes the temporary files. Later calls of Add have no defined result.
func (a *Assembler) Close() {
	for _, writers := range []*spill.Map{a.retired, a.forgotten} {
		if writers != nil {
			writers.Close()
		}
	}
	if a.spilled != nil {
		a.spilled.Close()
	}
	a.retired, a.forgotten, a.MemoryLimit = nil, nil, 0
	clear(a.writers)
}
