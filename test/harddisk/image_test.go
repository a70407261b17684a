//go:build linux

package harddisk

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestImagesReturnTheirOwnWritesAndStoreEqualBlocksOnce(t *testing.T) {
	const sizeBytes = 16 * blockBytes
	random := rand.New(rand.NewPCG(1, 1))
	pool, err := NewPool()
	if err != nil {
		t.Fatal(err)
	}
	images := []*image{newImage(pool, sizeBytes), newImage(pool, sizeBytes)}
	expected := [][]byte{make([]byte, sizeBytes), make([]byte, sizeBytes)}
	for step := range 2000 {
		target, offset := random.IntN(len(images)), random.IntN(sizeBytes)
		data := bytes.Repeat([]byte{byte(random.IntN(3))}, random.IntN(sizeBytes-offset))
		images[target].writeAt(data, int64(offset))
		copy(expected[target][offset:], data)
		for index := range images {
			start := random.IntN(sizeBytes)
			actual := make([]byte, sizeBytes-start)
			images[index].readAt(actual, int64(start))
			if !bytes.Equal(actual, expected[index][start:]) {
				t.Fatalf("step=%d: image %d differs from its writes after offset %d", step, index, start)
			}
		}
	}
	for _, target := range images {
		target.writeAt(bytes.Repeat([]byte{7}, sizeBytes), 0)
	}
	blockCount := 0
	for index := range pool.shards {
		blockCount += len(pool.shards[index].byHash)
	}
	if blockCount != 1 {
		t.Errorf("the pool has %d blocks, expected 1", blockCount)
	}
}
