//go:build !linux && !windows

package transfer

import "os"

// probeWriters cannot detect a writer here, so a stableReader waits for quietPeriod.
func probeWriters(*os.File) WriterState { return WritersUnknown }
