//go:build !linux && !windows

package transfer

import "os"

// probeWriters cannot detect a writer here.
func probeWriters(*os.File) WriterState { return WritersHidden }
