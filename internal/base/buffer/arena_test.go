package buffer

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/resources"
)

func TestArenaBuffersNeverOverlapAndAreReclaimed(t *testing.T) {
	const seed, memoryBytes = 1, 64 * Alignment
	random, a := rand.New(rand.NewPCG(seed, 0)), newArena(make([]byte, memoryBytes))
	var live []*Buffer
	release := func(index int) {
		if data := live[index].Bytes; bytes.Count(data, data[:1]) != len(data) {
			t.Fatalf("seed=%d: another buffer overwrote one of %d bytes", seed, len(data))
		}
		live[index].Release()
		live = slices.Delete(live, index, index+1)
	}
	for step := range 5000 {
		if b := a.allocate(1 + random.IntN(12*Alignment)); b != nil {
			copy(b.Bytes, bytes.Repeat([]byte{byte(step)}, len(b.Bytes)))
			live = append(live, b)
		} else {
			release(random.IntN(len(live)))
		}
	}
	for len(live) > 0 {
		release(0)
	}
	if a.allocate(memoryBytes) == nil {
		t.Errorf("seed=%d: free ranges = %v, expected all %d bytes", seed, a.free, memoryBytes)
	}
}

func TestGetContiguousWorksBeyondTheArena(t *testing.T) {
	const size = 8<<20 + 1
	for range arenaBytes/size + 2 {
		b := GetContiguous(size)
		defer b.Release()
		if len(b.Bytes) != size || &alignSlice(b.Bytes, Alignment, 1)[0] != &b.Bytes[0] {
			t.Errorf("buffer has length %d at address %p, expected %d with alignment %d", len(b.Bytes), b.Bytes, size, Alignment)
		}
	}
}

func TestProcessWithLittleMemoryHasNoArena(t *testing.T) {
	for memoryBytes, expected := range map[int]bool{256 << 20: false, 512 << 20: true, resources.Unlimited: true} {
		a := newArena(make([]byte, computeArenaBytes(resources.Limits{MemoryBytes: memoryBytes})))
		if actual := a.allocate(minimumArenaBytes) != nil; actual != expected {
			t.Errorf("memory_bytes=%d: allocated = %t, expected %t", memoryBytes, actual, expected)
		}
	}
}
