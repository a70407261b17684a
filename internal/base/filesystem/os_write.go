package filesystem

import "golang.org/x/sys/unix"

// A buffered write starts the device at each multiple of writeBehindBytes, which no folio of the page cache
// spans. The kernel skips a folio that it is still writing, and a hard disk would need a second pass for those.
const writeBehindBytes = 2 << 20

// writeBehindFile is written through the page cache. The device writes one part while the next
// is copied, instead of idling until Sync. See journal/packs.md.
type writeBehindFile struct{ osFile }

func (f writeBehindFile) WriteBuffers(buffers [][]byte, offset int64) error {
	for len(buffers) > 0 {
		part, sizeBytes, rest := SplitBuffers(buffers, int(writeBehindBytes-offset%writeBehindBytes))
		if err := f.osFile.WriteBuffers(part, offset); err != nil {
			return err
		}
		if len(rest) > 0 {
			// This does not wait, and so consumes no error: Sync reports it.
			_ = f.call("write back", func(descriptor int) error {
				return unix.SyncFileRange(descriptor, offset, int64(sizeBytes), unix.SYNC_FILE_RANGE_WRITE)
			})
		}
		buffers = rest
		offset += int64(sizeBytes)
	}
	return nil
}

// SplitBuffers divides buffers after at most limitBytes, without modifying them.
func SplitBuffers(buffers [][]byte, limitBytes int) (part [][]byte, sizeBytes int, rest [][]byte) {
	for index, data := range buffers {
		if remainingBytes := limitBytes - sizeBytes; len(data) > remainingBytes {
			part = append(buffers[:index:index], data[:remainingBytes])
			return part, limitBytes, append([][]byte{data[remainingBytes:]}, buffers[index+1:]...)
		}
		sizeBytes += len(data)
	}
	return buffers, sizeBytes, nil
}
