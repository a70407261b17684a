//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes leaves a child in the parent's process group, because
// there is no parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }

// lowerThreadPriority needs Linux's per-thread nice values.
func lowerThreadPriority() {}

// findProcess needs Linux's /proc.
func findProcess([]string) int { return 0 }
