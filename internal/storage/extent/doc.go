// Package extent holds the table that says which file stores each range of each log, and keeps the catalog's rows
// equal to it. An extent is a contiguous range of one segment or pack, normally all of it, and is the unit of
// indexing and repair. Its index is in RAM until it is closed, and then in an index file and the catalog.
// Both depend only on the log's bytes, so replacing a segment changes only the extent's own catalog row.
//
// Other packages get a View, which is a copy of an extent's state, and change an extent only through its Table:
//
//	table.go, view.go     queries without I/O, and the locks
//	growth.go, trim.go    open segments, which the log writer extends
//	adopt.go, rows.go     extents from the catalog, from index files and from scans
//	indexing.go           the background task that writes an index file and the catalog's rows
//	read.go, damage.go    reading and verifying a file, and recording what is invalid
//	replace.go            the commit of a restore or of a pack
//	stamp.go              the check that a file is still the recorded one
//
// # Lock order
//
//  1. The lock of an extent (Table.Lock), in log order.
//  2. The lock of a log (Table.LockLog), or of a range of it.
//  3. An entry of Table.trimming.
//  4. Table.mutex, the only one that is never held during I/O.
//
// A disk becomes usable, unusable, unread or read only with Table.mutex held, so its holder
// sees the disks and the extents agree. The catalog can fail at any time, but its rebuild
// lists the extents under Table.mutex afterwards. It therefore includes every change that was
// made in the same critical section as a check that the catalog had not failed.
package extent
