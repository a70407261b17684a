// Package index builds, encodes and queries the index of an extent, which is a contiguous
// log range [FROM, TO). It does no I/O of its own. An index depends only on the log's bytes,
// except that a segment's first index file may omit the rows of requests that later batches have acknowledged.
//
// The unit of an index is the run: up to 128 offset-contiguous appends of one file, or one
// record of any other kind. Visible runs of a file therefore never overlap, and the
// catalog needs one row per run instead of one per blob.
//
// Integers are little-endian unless noted, a varint is unsigned LEB128, a string is a
// varint length and its bytes, and a checksum is CRC-64/NVME. Sizes are in bytes.
//
// # Index file
//
//	header       "CSIX", version (4), then 8 each: epoch number, epoch checksum, FROM, TO,
//	             highest watermark
//	each run     kind (1), name (string), file offset (varint), then per record its length
//	             (varint) and its body (string)
//	record body  batch offset from FROM and batch length in units of 4,096, payload offset in
//	             the batch (varints), time (8), checksum (8), writer (16), sequence (varint),
//	             flags (1), key (16, optional), block checksums, attributes
//	summary      the extent's catalog rows: key and value (strings)
//	trailer      offset of the summary (8), checksum of everything before it (8)
//
// # Catalog
//
// The first byte of a key selects the table.
//
//	0, 1, 2  name, a zero byte, the run's end offset (8, big-endian), run ID:
//	         a run of chunks, a reservation, an object
//	3        key digest (16), run ID: a run that has this idempotency key
//	4        writer (16), sequence (8, big-endian), run ID: a run that has this request,
//	         unless its writer is known to have acknowledged it
//	5        epoch number and checksum (16), FROM (8, big-endian): an extent's disk, segment,
//	         end, watermark and damaged ranges, written by package storage
//
// A run ID is the epoch, FROM and the run's offset in its index file. The value of a run's
// row holds its file range, its first and last batch, and its position and checksum in the
// index file. An extent's row is inserted atomically with its runs, and is the record of what
// the catalog covers. A run of a pack has the pack's length at the end of its ID and of its value.
// In the catalog, the value of an object's row may continue with a description: a zero byte unless the run
// is in a pack, the version 1 (1), and the record's attributes.
// Rows are deleted only when others take over their range: lookups skip records beyond an epoch's sealed length.
package index
