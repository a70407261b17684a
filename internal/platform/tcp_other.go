//go:build !linux

package platform

import "net"

// newNonblockingWrite leaves every write to WriteBuffers. Only clients run on these systems.
func newNonblockingWrite(net.Conn) func(buffers [][]byte) (count int) {
	return func([][]byte) int { return 0 }
}
