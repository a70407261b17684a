// Package pack encodes and decodes packs. A pack holds one committed range [START, END) of a log,
// with the payloads sorted by file and offset, and can reproduce the exact batches. Its bytes depend
// only on those batches. The package does no I/O of its own.
//
// Integers are little-endian, a varint is unsigned LEB128, and a checksum is CRC-64/NVME.
//
// # Blocks
//
// The file is a sequence of blocks of 4,096 bytes: 4,088 bytes of content, then their checksum.
// That checksum extends the one of the epoch number, epoch checksum, START, END and block
// number (8 bytes each), so a block is valid at one offset of one pack. The content of the last
// block ends with zeros. A position, below, is an offset in the concatenated content.
//
// # Content
//
//	header     "CSPK", version 1 (4), then 8 bytes each: epoch number, epoch checksum, START, END,
//	           highest watermark, and the positions of the batch table, of the directory, of the
//	           summary and of the end of the content
//	each run   the run as in an index file, with up to 4,096 appends, then its payloads.
//	           Chunks come first, by file and offset, then reservations, objects and redirects
//	table      per batch: length / 4,096, log offset minus watermark, chain, metadata length and
//	           record count (varints), time (8), metadata checksum (8); then per record (varints):
//	           position of its run, length of that run's index, offset of the record in that index,
//	           offset among the run's payloads, payload length, sequence minus acknowledged sequence
//	directory  for START, each following MiB of the range, and the last byte: the log offset of the
//	           batch that contains it, and the start and end position of its table entry (8 bytes each)
//	summary    the pack's catalog rows, as in an index file
//
// The payloads of a run are contiguous and the blocks verify themselves. A catalog row therefore
// suffices to read any range of a file with one request to the disk.
//
// # Substitutes
//
// After a declared loss, a substitute can take the place of an invalid block of the summary or the header. Its
// checksum is the block's, extended by "CSSB", version 1 (4) and the summary's position (8), which is 0 for the
// header. It therefore stays invalid for everything but the recovery of rows, and a valid copy replaces it.
//
// Substitutes for the summary have the catalog's rows at their original positions, and zeros for the rows of
// requests. A substitute header locates a directory of zeros and such a summary after the file's former end.
//
// # Boundaries
//
// A pack ends after the first batch that reaches a multiple of the window size, or that makes
// its index or its catalog rows full (see Builder.IsFull), or at the final length of its log. Servers with the
// same window size thus have identical packs.
package pack
