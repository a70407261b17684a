//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes leaves a child in the parent's process group, because
// there is no parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }

// findProcess needs Linux's /proc.
func findProcess([]string) int { return 0 }
