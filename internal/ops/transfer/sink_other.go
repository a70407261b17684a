//go:build !linux

package transfer

import "os"

// enableDirectIO leaves the file buffered.
func enableDirectIO(*os.File) {}
