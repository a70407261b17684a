//go:build !linux

package buffer

// adviseHugePages does nothing, because only clients run on these systems.
func adviseHugePages([]byte) {}
