package buffer

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
	"weak"
)

func TestLargeBufferIsReusedOnEveryProcessor(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const sizeBytes = 3 << 20
	expected := Get(sizeBytes)
	expected.Release()
	// A sync.Pool forgets its buffers once a new processor uses it.
	runtime.GOMAXPROCS(8)
	for range 100 {
		taken := make(chan *Buffer, 1)
		go func() { taken <- Get(sizeBytes) }()
		for start := time.Now(); len(taken) == 0 && time.Since(start) < time.Millisecond; {
			// This task keeps its processor, so that another one runs Get.
		}
		actual := <-taken
		if actual != expected {
			t.Fatal("Get allocated a buffer, expected the idle one")
		}
		actual.Release()
	}
}

func TestAgedBufferIsTakenOnce(t *testing.T) {
	var list freeList
	older, recent := new(Buffer), new(Buffer)
	list.addBuffer(older)
	list.ageBuffers()
	list.addBuffer(recent)
	for index, expected := range []*Buffer{recent, older, nil} {
		if actual := list.takeBuffer(); actual != expected {
			t.Errorf("buffer %d = %p, expected %p", index, actual, expected)
		}
	}
}

func TestCollectorFreesAnIdleLargeBuffer(t *testing.T) {
	b := Get(5 << 20)
	idle := weak.Make(b)
	b.Release()
	for deadline := time.Now().Add(time.Minute); idle.Value() != nil; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatal("an idle buffer is still allocated after a minute of collections")
		}
	}
}
