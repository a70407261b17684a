package platform

// deepStackBytes makes the runtime choose a stack of 16 KiB, the largest size that
// it caches per processor.
const deepStackBytes = 12 << 10

// GrowStack enlarges the stack of a new task that will make deep calls. That takes
// one copy of a few frames, instead of several copies of many.
func GrowStack() { useStack(-1) }

// useStack reserves its frame on entry, but clears and reads it only for a valid index.
//
//go:noinline
func useStack(index int) byte {
	if index < 0 {
		return 0
	}
	var frame [deepStackBytes]byte
	frame[index] = 1
	return frame[len(frame)-1-index]
}

// callStackBytes makes the runtime choose a stack of 8 KiB for a shallow caller.
const callStackBytes = 4 << 10

// GrowCallStack is GrowStack for a client's call, of which thousands may be waiting.
func GrowCallStack() { useCallStack(-1) }

// useCallStack is useStack for callStackBytes.
//
//go:noinline
func useCallStack(index int) byte {
	if index < 0 {
		return 0
	}
	var frame [callStackBytes]byte
	frame[index] = 1
	return frame[len(frame)-1-index]
}
