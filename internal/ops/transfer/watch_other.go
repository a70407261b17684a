//go:build !linux

package transfer

import "os"

// Only Linux has a writerWatch. Elsewhere a stableReader reads the file twice.

func isGeneratedByKernel(*os.File) bool { return false }

type writerWatch struct{}

func startWriterWatch(*os.File) *writerWatch { return nil }

func (*writerWatch) hasSeenWriter() bool { return true }

func (*writerWatch) close() {}

func hasLocalClock(*os.File) bool { return false }

func hidesMappedWrites(*os.File) bool { return false }

func readMountID(string) uint64 { return 0 }

// Flush does nothing, because only Linux can sync one filesystem.
func (Tree) Flush(func(string) bool) error { return nil }
