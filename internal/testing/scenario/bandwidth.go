package scenario

import (
	"cmp"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
)

const (
	copyChunkBytes  = 8 << 20
	copyConcurrency = 4
)

// measureCopyBandwidth returns the bytes per second of a plain copy within
// directory, with direct reads and synced direct writes. That is the I/O of a
// repair between local servers, so beside a live load it is the spare bandwidth.
func measureCopyBandwidth(directory string, sizeBytes uint64) (float64, error) {
	var files [2]filesystem.File
	for index, name := range []string{"copy-source", "copy-destination"} {
		path := filepath.Join(directory, name)
		file, err := filesystem.OS{}.Open(path, filesystem.Create|filesystem.Direct)
		if err != nil {
			return 0, err
		}
		defer os.Remove(path)
		defer file.Close()
		files[index] = file
	}
	source, destination := files[0], files[1]
	chunkCount := int(max(sizeBytes/copyChunkBytes, 1))
	// Direct writes that extend a file would run one at a time.
	err := errors.Join(source.Allocate(int64(chunkCount)*copyChunkBytes), destination.Allocate(int64(chunkCount)*copyChunkBytes))
	if errors.Is(err, errors.ErrUnsupported) {
		err = nil
	}
	if err := cmp.Or(err, writeChunks(source, chunkCount, func(chunk []byte, _ int64) (int, error) { return rand.Read(chunk) })); err != nil {
		return 0, err
	}
	start := time.Now()
	err = writeChunks(destination, chunkCount, source.ReadAt)
	return float64(chunkCount) * copyChunkBytes / time.Since(start).Seconds(), err
}

func writeChunks(file filesystem.File, chunkCount int, fill func(chunk []byte, offset int64) (int, error)) error {
	var group errgroup.Group
	group.SetLimit(copyConcurrency)
	for index := range chunkCount {
		group.Go(func() error {
			chunk := buffer.Get(copyChunkBytes)
			offset := int64(index) * copyChunkBytes
			defer chunk.Release()
			if _, err := fill(chunk.Bytes, offset); err != nil {
				return err
			}
			return cmp.Or(file.WriteBuffers([][]byte{chunk.Bytes}, offset), file.Sync())
		})
	}
	return group.Wait()
}
