//go:build unix

package resources

import (
	"math"
	"syscall"
)

func readDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // The arguments are valid.
	return int(min(limit.Cur, math.MaxInt32))
}
