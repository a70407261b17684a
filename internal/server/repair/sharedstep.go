package repair

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/storage"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// maxSharedStepCount is how far one verification can be behind another, on all disks together, and still use its reads.
const maxSharedStepCount = 4096

// sharedSteps lets concurrent verifications read each part of a disk once. A verification
// uses only the steps that began after it did. It is safe for concurrent use.
type sharedSteps struct {
	// mutex guards the fields below, and is not held during a step.
	mutex sync.Mutex
	// count steps have begun in this process.
	count uint64
	steps *simplelru.LRU[stepKey, *sharedStep]
}

type stepKey struct {
	diskID string
	cursor protocol.DiskCursor
}

// sharedStep has its result once lock is released.
type sharedStep struct {
	number uint64
	lock   platform.Lock
	result storage.ScrubResult
	err    error
}

// findNextNumber returns the number of the next step that begins, which is not zero.
func (s *sharedSteps) findNextNumber() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.count + 1
}

// runStep returns the result of a successful step for key whose number is at least firstNumber, or else that of check.
func (s *sharedSteps) runStep(runtime platform.Runtime, key stepKey, firstNumber uint64, check func() (storage.ScrubResult, error)) (storage.ScrubResult, error) {
	own := &sharedStep{}
	own.lock.Acquire(runtime)
	defer own.lock.Release()
	if other := s.findOrAddStep(key, firstNumber, own); other != nil {
		other.lock.Acquire(runtime)
		other.lock.Release()
		if other.err == nil {
			return other.result, nil
		}
	}
	own.result, own.err = check()
	return own.result, own.err
}

// findOrAddStep adds own unless it returns another step.
func (s *sharedSteps) findOrAddStep(key stepKey, firstNumber uint64, own *sharedStep) *sharedStep {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.steps == nil {
		s.steps, _ = simplelru.NewLRU[stepKey, *sharedStep](maxSharedStepCount, nil) // The size is valid.
	}
	if other, isFound := s.steps.Get(key); isFound && other.number >= firstNumber {
		return other
	}
	s.count++
	own.number = s.count
	s.steps.Add(key, own)
	return nil
}
