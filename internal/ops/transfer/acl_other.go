//go:build !linux

package transfer

import "os"

// copyACL does nothing: only Linux has POSIX access control lists.
func copyACL(_, _ *os.File) (hasACL bool, err error) { return false, nil }
