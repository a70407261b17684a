package faultproxy

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// socketID is the kernel's struct inet_diag_sockid. Ports are big-endian.
type socketID struct {
	SourcePort, DestinationPort [2]byte
	Source, Destination         [16]byte
	Interface                   uint32
	Cookie                      uint64
}

// socketQuery is a netlink message with a struct inet_diag_req_v2.
type socketQuery struct {
	Header                          unix.NlMsghdr
	Family, Protocol, Extensions, _ uint8
	States                          uint32
	ID                              socketID
}

// socketReply is a netlink message with a struct inet_diag_msg.
type socketReply struct {
	Header unix.NlMsghdr
	_      [4]uint8
	ID     socketID
	_      [4]uint32
	Inode  uint32
}

// FindSocketOwner returns the key of the process in pids that holds the IPv4
// socket connected from source to destination, or "" if none does.
func FindSocketOwner(pids map[string]int, source, destination *net.TCPAddr) (string, error) {
	inode, err := findSocketInode(source, destination)
	if err != nil {
		return "", fmt.Errorf("look up the socket from %v to %v: %w", source, destination, err)
	}
	expectedTarget := fmt.Sprintf("socket:[%d]", inode)
	for name, pid := range pids {
		directory := fmt.Sprintf("/proc/%d/fd", pid)
		entries, _ := os.ReadDir(directory) // A process that has exited owns nothing.
		for _, entry := range entries {
			if target, _ := os.Readlink(filepath.Join(directory, entry.Name())); target == expectedTarget {
				return name, nil
			}
		}
	}
	return "", nil
}

// findSocketInode asks sock_diag for one socket. Reading /proc/net/tcp instead
// takes time in proportion to all sockets of the machine.
func findSocketInode(source, destination *net.TCPAddr) (uint32, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	socket := os.NewFile(uintptr(descriptor), "sock_diag")
	defer socket.Close()

	query := socketQuery{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: 1<<32 - 1, ID: socketID{Cookie: 1<<64 - 1}}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(query.ID.SourcePort[:], uint16(source.Port))
	binary.BigEndian.PutUint16(query.ID.DestinationPort[:], uint16(destination.Port))
	copy(query.ID.Source[:], source.IP.To4())
	copy(query.ID.Destination[:], destination.IP.To4())
	if err := binary.Write(socket, binary.NativeEndian, query); err != nil {
		return 0, err
	}
	var reply socketReply
	if err := binary.Read(socket, binary.NativeEndian, &reply); err != nil {
		return 0, err
	}
	if reply.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return 0, os.ErrNotExist
	}
	return reply.Inode, nil
}
