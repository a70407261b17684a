//go:build linux

package harddisk

import (
	"hash/maphash"
	"sync"
)

const (
	blockBytes = 4096
	shardCount = 256
)

type blockData = [blockBytes]byte

// block is immutable while referenceCount is positive.
type block struct {
	data           *blockData
	hash           uint64
	referenceCount int
}

// Pool stores equal blocks of all its disks once, so that three replicas need
// the memory of one. Blocks are compared by content, so a read returns exactly
// the written bytes. The zero Pool is empty, and safe for concurrent use.
type Pool struct {
	shards [shardCount]struct {
		sync.Mutex
		blocks map[uint64]*block
	}
}

var hashSeed = maphash.MakeSeed()

func (p *Pool) acquireBlock(data *blockData) *block {
	hash := maphash.Bytes(hashSeed, data[:])
	shard := &p.shards[hash%shardCount]
	shard.Lock()
	defer shard.Unlock()
	stored := shard.blocks[hash]
	if stored == nil || *stored.data != *data {
		stored = &block{data: new(*data), hash: hash}
		if shard.blocks == nil {
			shard.blocks = map[uint64]*block{}
		}
		shard.blocks[hash] = stored
	}
	stored.referenceCount++
	return stored
}

func (p *Pool) releaseBlock(stored *block) {
	shard := &p.shards[stored.hash%shardCount]
	shard.Lock()
	defer shard.Unlock()
	stored.referenceCount--
	if stored.referenceCount == 0 && shard.blocks[stored.hash] == stored {
		delete(shard.blocks, stored.hash)
	}
}

// image is the sparse content of one disk. Its mutex is locked before a shard's.
type image struct {
	pool   *Pool
	mutex  sync.RWMutex
	blocks map[int64]*block
}

func newImage(pool *Pool) *image { return &image{pool: pool, blocks: map[int64]*block{}} }

func (i *image) getBlockData(index int64) *blockData {
	if stored := i.blocks[index]; stored != nil {
		return stored.data
	}
	return &zeroBlock
}

var zeroBlock blockData

func (i *image) readAt(buffer []byte, offset int64) {
	i.mutex.RLock()
	defer i.mutex.RUnlock()
	for len(buffer) > 0 {
		copiedBytes := copy(buffer, i.getBlockData(offset / blockBytes)[offset%blockBytes:])
		buffer, offset = buffer[copiedBytes:], offset+int64(copiedBytes)
	}
}

func (i *image) writeAt(data []byte, offset int64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for len(data) > 0 {
		index := offset / blockBytes
		content := *i.getBlockData(index)
		copiedBytes := copy(content[offset%blockBytes:], data)
		if previous := i.blocks[index]; previous != nil {
			i.pool.releaseBlock(previous)
		}
		i.blocks[index] = i.pool.acquireBlock(&content)
		data, offset = data[copiedBytes:], offset+int64(copiedBytes)
	}
}
