//go:build linux && cgo

package pebblecatalog

/*
#include <malloc.h>

static void set_mmap_threshold(int size_bytes) {
#ifdef M_MMAP_THRESHOLD
	mallopt(M_MMAP_THRESHOLD, size_bytes);
#endif
}
*/
import "C"

// mmapThresholdBytes is below the size of a memtable, and above that of the cache's blocks.
const mmapThresholdBytes = 1 << 20

// With cgo, Pebble takes each memtable from malloc. Unless its threshold is fixed, glibc raises it after the first free, and then keeps
// freed memtables in the arena of each thread, where the collector's limit does not count them. See journal/bugs/catalog-rebuild-exhausts-memory.md.
func init() { C.set_mmap_threshold(mmapThresholdBytes) }
