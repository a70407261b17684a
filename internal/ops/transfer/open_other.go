//go:build !unix

package transfer

import "os"

func openWithoutFollowing(path string) (*os.File, error) { return os.Open(path) }

// openPrivateFile returns nil, because it cannot lock a file. Each download starts anew.
func openPrivateFile(*os.Root, string) *os.File { return nil }
