// Package storage keeps one server's logs, indexes and projections on its disks.
// docs/disk-format.md specifies the files and the order in which they are written.
//
// A segment is an append-only file of consecutive batches. On a server with archive disks, the archiver later
// replaces the segments of each committed window by a pack, which is its own index. An extent is the range of a log
// that one such file stores. An operator can replace files, so nothing that an earlier process recorded about one is taken on trust.
//
// This package connects the parts, and itself recovers, scrubs and reads. Each part imports only those below it:
//
//	archive               decides which packs to write, and when
//	restore               gives extents new bytes or new files
//	reclaim               deletes the files that no extent uses
//	extent                the table of extents, and their rows in the catalog
//	logwriter, packfile   write segments and packs
//	catalog, metadata     the database of indexes, and the projections
//	disk                  the disks' identities, health and space
//
// # Recovery
//
// A server refuses a directory that is locked, foreign or duplicated, or that has files but no identity. In each log that
// its catalog does not cover up to a final length, it measures every segment and scans the bytes that no extent has.
// It continues past damage, and peers fill the gaps. It also reads the marks. Verification repeats both steps.
//
// The catalog has a stamp of each closed segment and pack: a checksum of its size, inode and change time. After recovery
// the server opens every file in the background, and scans each one whose stamp differs, and each segment without one.
// It reports no count of missing bytes until that has ended. A pack without a stamp, as after a catalog rebuild, gets one unread.
//
// A replaced file is deleted or reused only after the catalog is flushed, and only if it measures no more than the replaced
// extent. Any other stays until a copy of its whole range is verified. A segment that is partly used, or extends beyond
// its log, is not reclaimed. A segment is truncated only by the process that wrote it, or as its footer states.
// A truncated, unreadable or merged segment is rewritten, or repaired in place if no disk has space for that.
//
// If damage destroys the table or both footers of an open reused segment, its old content counts as a torn write. A seal
// may copy those bytes to the chain's other servers, which have them in their packs. No client receives them.
//
// # Damaged headers
//
// After a damaged header, a scan resumes at the next 4,096-byte block that is a header for its own position. If a client's
// bytes would form such a block, or one that differs in one bit, the head first logs empty batches until none does. Those
// take up to about 17 times the batch's space. A seal can therefore also resume at a header that it merges from damaged
// copies, or in which it corrects one bit. A log of format 1 may have such blocks. There, recovery indexes the 10 MiB
// after a damaged header only once that is repaired, or the other servers lack it too.
//
// # Damaged packs
//
//   - If every copy of a pack loses its end, its index is derived from the rest. If that hides records, the pack is
//     partial, and proves no absence without a waiver.
//   - A supplement, an index in RAM, has the records of its damaged batches that other local files hold. A partial pack's
//     new names are retained first. A server whose segments have a lost gap takes the peers' pack, and keeps those that way.
//   - In a range that is declared lost, servers copy each other's intact run indexes and catalog rows. The row of a
//     partial pack then records the digest of its names and keys.
//   - Once a pack's header or end is declared lost, a server writes its catalog's rows into the file as substitutes (see
//     package pack), for later rebuilds and for its peers. A pack that is gone on every server gets an empty placeholder
//     file for them. Verification and a daily check rewrite damaged substitutes.
//   - Once a range is declared lost, only its segment stays unpacked. A damaged pack that only the peers' segments can
//     complete becomes a segment again.
//
// # Failed disks and catalogs
//
// A client's read turns to a peer when its disk stalls for 2 s. Once a hung disk has failed, nothing waits for it: its
// writes move to the other disks. A server checks a disk's ID before it creates, changes or deletes a file there.
//
// A catalog without space stays readable. After a write error, repeated read errors or an invalid record in its MANIFEST
// it is rebuilt, on another disk if possible, while the server takes writes and its peers answer lookups. A starting server
// rebuilds a missing catalog first; if it cannot, it starts without one and retries. A lack of descriptors or memory
// never counts as damage.
//
// # Lock order
//
// A task acquires these in the order given. The first five may be held during I/O.
//
//  1. Store.adoptionLock or the supplement lock of restore.Service, and then retainedState.lock.
//  2. The lock of an extent, or that of metadata.Files.
//  3. The lock of a log, and then an entry of the table's segments that are being trimmed.
//  4. The lock of the identity files, or of one disk's probe file.
//  5. The lock of one disk's reserve files.
//  6. Store.mutex, or the mutex of restore.Service.
//  7. The mutex of extent.Table, which is also that of disk.Owner and logwriter.Owner.
//  8. The mutex of archive.Archiver, catalog.Manager or logwriter.Writer.
//  9. The mutex of disk.Set or of reclaim.Reclaimer.
//  10. The mutex of task.Group, of a cache or of an index.Builder.
package storage
