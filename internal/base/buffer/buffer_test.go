package buffer

import (
	"runtime"
	"testing"
	"unsafe"
)

func TestSizeClassesBoundWaste(t *testing.T) {
	capacities := map[int]int{}
	for size := 0; size <= 32<<20; size += 1 + size/500 {
		class, capacity := classifySize(size)
		if capacity < size || capacity > max(size+size/4, minimumCapacity) {
			t.Fatalf("size=%d: capacity = %d, expected at most a quarter more", size, capacity)
		}
		if expected, isKnown := capacities[class]; isKnown && capacity != expected {
			t.Fatalf("size=%d: capacity of class %d = %d, expected %d", size, class, capacity, expected)
		}
		capacities[class] = capacity
		if actual, _ := classifySize(capacity); actual != class {
			t.Fatalf("size=%d: Release uses class %d, expected %d", size, actual, class)
		}
	}
}

func TestGetAlignsLargeBuffers(t *testing.T) {
	for _, size := range []int{Alignment, Alignment + 1, 100_000, 8<<20 + 1} {
		b := Get(size)
		if address := uintptr(unsafe.Pointer(unsafe.SliceData(b.Bytes))); len(b.Bytes) != size || address%Alignment != 0 {
			t.Errorf("Get(%d) has length %d at address %#x, expected alignment %d", size, len(b.Bytes), address, Alignment)
		}
		b.Release()
	}
}

func TestRetainedBufferIsNotReused(t *testing.T) {
	const expected = "ACGT"
	b := Copy([]byte(expected)).Retain()
	b.Release()
	defer b.Release()
	defer Copy([]byte("TTTT")).Release()
	if actual := string(b.Bytes); actual != expected {
		t.Errorf("content = %q, expected %q", actual, expected)
	}
}

func TestReleaseWithoutReferencePanics(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("Release returned, expected a panic")
		}
	}()
	new(Buffer).Release()
}

func TestAlignmentCostsNoFurtherPage(t *testing.T) {
	const count = 1000
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range count {
		Get(Alignment)
	}
	runtime.ReadMemStats(&after)
	if actual := (after.TotalAlloc - before.TotalAlloc) / count; actual > Alignment*5/4 {
		t.Errorf("a buffer of %d bytes allocates %d, expected at most a quarter more", Alignment, actual)
	}
}

func TestShareCopiesOnlyBorrowedData(t *testing.T) {
	data := []byte("ACGT")
	shared := Borrow(data).Share()
	defer shared.Release()
	clear(data)
	if actual := string(shared.Bytes); actual != "ACGT" {
		t.Errorf("content = %q after the lender's change, expected \"ACGT\"", actual)
	}
	if shared.Share() != shared {
		t.Error("Share copied a pooled buffer, expected another reference")
	}
	shared.Release()
}
