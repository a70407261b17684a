package s3api

import (
	"hash"
	"slices"
	"sync"
)

// hashStepBytes is the unit in which hashes run beside a transfer.
const hashStepBytes = 256 << 10

// parallelHasher feeds several hashes, each on its own goroutine, while its owner receives the next
// step. MD5 alone is slower than a transfer. It is not safe for concurrent use.
type parallelHasher struct {
	hashes []hash.Hash
	// inlineBytes counts the first bytes, which are hashed at once: most bodies have no more.
	inlineBytes int
	// Write fills filling while the goroutines of running read hashing. Both are nil at first.
	filling, hashing []byte
	running          sync.WaitGroup
}

// addHash returns state, which is complete after flush.
func (p *parallelHasher) addHash(state hash.Hash) hash.Hash {
	p.hashes = append(p.hashes, state)
	return state
}

func (p *parallelHasher) Write(data []byte) (int, error) {
	if p.inlineBytes < hashStepBytes {
		p.inlineBytes += len(data)
		for _, state := range p.hashes {
			state.Write(data)
		}
		return len(data), nil
	}
	for rest := data; len(rest) > 0; {
		count := min(len(rest), hashStepBytes-len(p.filling))
		p.filling = append(slices.Grow(p.filling, hashStepBytes-len(p.filling)), rest[:count]...)
		rest = rest[count:]
		if len(p.filling) == hashStepBytes {
			p.startStep()
		}
	}
	return len(data), nil
}

func (p *parallelHasher) startStep() {
	p.running.Wait()
	p.filling, p.hashing = p.hashing[:0], p.filling
	for _, state := range p.hashes {
		p.running.Go(func() { state.Write(p.hashing) })
	}
}

// flush returns once the hashes cover everything that was written.
func (p *parallelHasher) flush() {
	if len(p.filling) > 0 {
		p.startStep()
	}
	p.running.Wait()
}
