//go:build !linux

package transfer

import "os"

// setDirectIO leaves the file buffered.
func setDirectIO(*os.File, bool) {}
