//go:build linux

package harddisk

import (
	"fmt"
	"hash/maphash"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	blockBytes = 4096
	shardCount = 64
	// shardSlotCount limits a Pool to 256 GiB of distinct blocks.
	shardSlotCount = 1 << 20
)

type blockData = [blockBytes]byte

// blockID is a shard's index times shardSlotCount, plus a slot. Slot 0 is never
// allocated, so blockID 0 is a block of zeros.
type blockID uint32

// Pool stores equal blocks of all its disks once, so that three replicas need
// the memory of one. Blocks are compared by content, so a read returns exactly
// the written bytes. It is safe for concurrent use.
//
// The blocks are outside the Go heap and the tables have no pointers, because
// garbage collection would delay requests. A referenced block is immutable.
type Pool struct {
	memory []byte
	seed   maphash.Seed
	shards [shardCount]poolShard
}

type poolShard struct {
	mutex  sync.Mutex
	byHash map[uint64]blockID
	// referenceCounts is indexed by slot.
	referenceCounts []int32
	freeBlocks      []blockID
}

// NewPool reserves address space, which it never releases.
func NewPool() (*Pool, error) {
	memory, err := unix.Mmap(-1, 0, shardCount*shardSlotCount*blockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map the block pool: %w", err)
	}
	pool := &Pool{memory: memory, seed: maphash.MakeSeed()}
	for index := range pool.shards {
		pool.shards[index] = poolShard{byHash: map[uint64]blockID{}, referenceCounts: []int32{0}}
	}
	return pool, nil
}

func (p *Pool) getData(id blockID) *blockData { return (*blockData)(p.memory[int64(id)*blockBytes:]) }

func (p *Pool) acquireBlock(data *blockData) blockID {
	hash := maphash.Bytes(p.seed, data[:])
	shard := &p.shards[hash%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	id, isStored := shard.byHash[hash]
	if !isStored || *p.getData(id) != *data {
		id = shard.allocateBlock(blockID(hash%shardCount) * shardSlotCount)
		*p.getData(id), shard.byHash[hash] = *data, id
	}
	shard.referenceCounts[id%shardSlotCount]++
	return id
}

func (s *poolShard) allocateBlock(firstID blockID) (id blockID) {
	if last := len(s.freeBlocks) - 1; last >= 0 {
		id, s.freeBlocks = s.freeBlocks[last], s.freeBlocks[:last]
		return id
	}
	slot := len(s.referenceCounts)
	if slot == shardSlotCount {
		panic("the block pool is full")
	}
	s.referenceCounts = append(s.referenceCounts, 0)
	return firstID + blockID(slot)
}

func (p *Pool) releaseBlock(id blockID) {
	shard := &p.shards[id/shardSlotCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.referenceCounts[id%shardSlotCount]--
	if shard.referenceCounts[id%shardSlotCount] > 0 {
		return
	}
	shard.freeBlocks = append(shard.freeBlocks, id)
	if hash := maphash.Bytes(p.seed, p.getData(id)[:]); shard.byHash[hash] == id {
		delete(shard.byHash, hash)
	}
}

// image is the content of one disk. Its mutex is locked before a shard's.
type image struct {
	pool   *Pool
	mutex  sync.RWMutex
	blocks []blockID
}

func newImage(pool *Pool, sizeBytes int64) *image {
	return &image{pool: pool, blocks: make([]blockID, (sizeBytes+blockBytes-1)/blockBytes)}
}

func (i *image) readAt(buffer []byte, offset int64) {
	i.mutex.RLock()
	defer i.mutex.RUnlock()
	for len(buffer) > 0 {
		copiedBytes := copy(buffer, i.pool.getData(i.blocks[offset/blockBytes])[offset%blockBytes:])
		buffer, offset = buffer[copiedBytes:], offset+int64(copiedBytes)
	}
}

func (i *image) writeAt(data []byte, offset int64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for len(data) > 0 {
		index := offset / blockBytes
		content := *i.pool.getData(i.blocks[index])
		copiedBytes := copy(content[offset%blockBytes:], data)
		if previous := i.blocks[index]; previous != 0 {
			i.pool.releaseBlock(previous)
		}
		i.blocks[index] = i.pool.acquireBlock(&content)
		data, offset = data[copiedBytes:], offset+int64(copiedBytes)
	}
}
