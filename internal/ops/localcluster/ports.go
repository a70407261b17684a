package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

const (
	loopbackHost = "127.0.0.1"
	// Free ports are drawn from below Linux's ephemeral range, so that no outgoing
	// connection takes the port of a stopped node.
	firstFreePort, lastFreePort = 14336, 32767
	// portBlockSize is the unit of reservation.
	portBlockSize = 32
)

func formatAddress(port int) string { return net.JoinHostPort(loopbackHost, strconv.Itoa(port)) }

// PortRange is a reservation of consecutive loopback TCP ports, which other
// callers of ReservePorts respect, in any process, until it is released.
//
// It holds a UDP socket on the first port of each block. That leaves the TCP
// ports free to bind, and ends with the process.
type PortRange struct {
	// Base is the first port.
	Base    int
	sockets []net.PacketConn
}

// ReservePorts reserves count ports that are free now.
func ReservePorts(count int) (*PortRange, error) {
	blockCount := (lastFreePort + 1 - firstFreePort - count) / portBlockSize
	for attempt := 0; attempt < 1000 && blockCount > 0; attempt++ {
		ports, isComplete := reserveBlocks(firstFreePort+portBlockSize*rand.IntN(blockCount), count)
		for offset := 0; offset < count && isComplete; offset++ {
			isComplete = checkAddress(formatAddress(ports.Base+offset)) == nil
		}
		if isComplete {
			return ports, nil
		}
		ports.Release()
	}
	return nil, fmt.Errorf("found no %d consecutive free ports from %d to %d", count, firstFreePort, lastFreePort)
}

// reserveBlocks reserves as many of the blocks that cover a range as it can.
func reserveBlocks(base, count int) (ports *PortRange, isComplete bool) {
	ports = &PortRange{Base: base}
	isComplete = true
	for port := max(base-base%portBlockSize, firstFreePort); port < min(base+count, lastFreePort); port += portBlockSize {
		if socket, err := net.ListenPacket("udp", formatAddress(port)); err == nil {
			ports.sockets = append(ports.sockets, socket)
		} else {
			isComplete = false
		}
	}
	return ports, isComplete
}

// Release ends the reservation.
func (r *PortRange) Release() {
	for _, socket := range r.sockets {
		socket.Close()
	}
}

// checkAddress returns an error if address cannot be bound.
func checkAddress(address string) error {
	// A child that is forked now would inherit the listener and hold it until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}
