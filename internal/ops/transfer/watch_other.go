//go:build !linux

package transfer

import "os"

// Only Linux has a writerWatch. Elsewhere a stableReader reads the file twice.

func isGeneratedByKernel(*os.File) bool { return false }

type writerWatch struct{}

func startWriterWatch(*os.File) *writerWatch { return nil }

func (*writerWatch) hasSeenWriter() bool { return true }

func (*writerWatch) close() {}
