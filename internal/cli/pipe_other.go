//go:build !linux

package cli

// enlargePipe does nothing, because only Linux can resize a pipe.
func enlargePipe(any) {}
