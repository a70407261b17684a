//go:build !linux

package cli

import "io"

// enlargePipe does nothing, because only Linux can resize a pipe.
func enlargePipe(any) {}

func openFrameInput(stdin io.Reader) (io.Reader, error) { return stdin, nil }
