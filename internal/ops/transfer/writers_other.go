//go:build !linux

package transfer

import "os"

// Only Linux reports a file's writers. Elsewhere a stableReader waits for quietPeriod
// and reads the file twice.

func probeWriters(*os.File) WriterState { return WritersUnknown }

func isGeneratedByKernel(*os.File) bool { return false }

type writerWatch struct{}

func startWriterWatch(*os.File) *writerWatch { return nil }

func (*writerWatch) hasSeenWriter() bool { return true }

func (*writerWatch) close() {}
