// Package filelock locks open files against other processes, on every operating system.
package filelock

import "errors"

// ErrLocked reports that another process holds a file's lock.
var ErrLocked = errors.New("another process has locked the file")
