package extent

import (
	"encoding/binary"
	"fmt"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/base/codec"
	"github.com/rivenmoor/chainstore/internal/base/filesystem"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/index"
)

// An operator can replace the files of a stopped server with other versions, so an extent counts as a copy only while
// its file has the stamp that it had when the extent was written or last scanned. A change in place by the
// server itself renews no stamp, so the next file check scans that file once. See journal/stamps.md.
//
// The catalog has a stamp row beside each extent row, and changes both in one insertion:
//
//	key     stampTable, stampVersion, the log (16 bytes), the extent's start (8, big-endian)
//	value   the stampDigest (8, little-endian), or 0 if the file must be scanned
//
// An extent has no such row if it is stampAssumed, or if an earlier release cataloged it. Such a release
// refuses the length of these keys, and rebuilds the catalog.
const (
	stampTable   = extentTable + 1
	stampVersion = 1
	// After an upgrade, the segments are scanned if they hold at most upgradeScanSegments times the
	// segment size, 64 GiB by default. Scanning more would stall a rolling upgrade for hours per server.
	upgradeScanSegments = 256
)

// stampDigest is the CRC-64/NVME of a file's size, inode and change time in nanoseconds, 8 little-endian bytes
// each. It stands for the stamp because a full server keeps 350,000 extents in RAM.
type stampDigest uint64

func digestStamp(stamp filesystem.Stamp) stampDigest {
	var data []byte
	for _, field := range [...]uint64{uint64(stamp.SizeBytes), stamp.Inode, uint64(stamp.ChangeTimeNanoseconds)} {
		data = codec.AppendUint64(data, field)
	}
	return stampDigest(checksum.Compute(data))
}

// stampState says how an extent gets its next stamp.
type stampState uint8

const (
	// stampRecorded requires a scan if the file's stamp differs from Extent.stamp, which may be zero.
	stampRecorded stampState = iota
	// stampDue follows a write or a scan by this process. The next catalog insertion reads the stamp.
	stampDue
	// stampAssumed lets the next file check take the stamp of a file of the right length without a scan.
	stampAssumed
)

func encodeStampKey(e *Extent) []byte {
	return binary.BigEndian.AppendUint64(record.AppendLog([]byte{stampTable, stampVersion}, e.segment.Log), e.Start)
}

// encodeStampRow returns a nil value for an extent that has no row.
func encodeStampRow(e *Extent) (key, value []byte) {
	if e.stampState != stampAssumed {
		value = codec.AppendUint64(nil, uint64(e.stamp))
	}
	return encodeStampKey(e), value
}

// loadStamps follows the insertion of the catalog's extents, all of which are stampAssumed.
func (t *Table) loadStamps(rows index.Iterator) (err error) {
	for isValid := rows.SeekGE([]byte{stampTable}); isValid && err == nil; isValid = rows.Next() {
		t.mutex.WithLock(func() { err = t.applyStampRow(rows.Key(), rows.Value()) })
	}
	t.mutex.WithLock(t.scheduleUpgradeScan)
	return err
}

// applyStampRow needs the mutex.
func (t *Table) applyStampRow(key, value []byte) error {
	const keyBytes = 2 + 16 + 8
	if len(key) != keyBytes || key[0] != stampTable || key[1] != stampVersion {
		return fmt.Errorf("catalog key %x is not that of a stamp of version %d", key, stampVersion)
	}
	log, start := record.ReadLog(codec.NewDecoder(key[2:])), binary.BigEndian.Uint64(key[keyBytes-8:])
	e := t.logs[log].findExtent(start)
	if e == nil || e.Start != start {
		return fmt.Errorf("the stamp at offset %d of log %v has no extent", start, log)
	}
	decoder := codec.NewDecoder(value)
	e.stamp, e.stampState = stampDigest(decoder.ReadUint64()), stampRecorded
	return decoder.Err()
}

// scheduleUpgradeScan requires a scan of the segments that an earlier release cataloged, unless they are too many. It needs the mutex.
func (t *Table) scheduleUpgradeScan() {
	var unstamped []*Extent
	var sizeBytes uint64
	for _, table := range t.logs {
		for _, e := range table.extents {
			if e.stampState == stampAssumed && !e.isPack {
				unstamped = append(unstamped, e)
				sizeBytes += e.Length()
			}
		}
	}
	if sizeBytes > upgradeScanSegments*t.config.SegmentBytes {
		t.config.Logger.Warn("the segments of an earlier release are too many to scan; run 'chainstore verify' if any was restored from a backup", "size_bytes", sizeBytes)
		return
	}
	for _, e := range unstamped {
		e.stampState = stampRecorded
	}
}

// readDueStamp precedes a catalog insertion of e, which is closed and which no other task changes.
func (t *Table) readDueStamp(e *Extent) {
	var isDue bool
	t.mutex.WithLock(func() { isDue = e.stampState == stampDue && e.segment.Disk.IsUsable() })
	if !isDue {
		return
	}
	// The inode was just written, so this call needs no turn at the disk.
	// After an error the stamp is empty and matches no file, so the next file check scans e.
	stamp, _ := e.segment.ReadStamp()
	// If the disk was exchanged since the write, that is the stamp of another file. The inspection then ends stampDue.
	_ = e.segment.Disk.InspectMount()
	t.mutex.WithLock(func() {
		if e.stampState == stampDue {
			e.stamp, e.stampState = digestStamp(stamp), stampRecorded
		}
	})
}
