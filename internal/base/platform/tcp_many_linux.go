package platform

import "github.com/rivenmoor/chainstore/internal/base/iouring"

// CanWriteMany reports whether TryWriteMany takes conn.
func CanWriteMany(conn Conn) bool {
	_, isPlain := conn.(*tcpConn)
	return isPlain
}

// TryWriteMany is TryWrite of messages[i] on conns[i], with one system call.
func TryWriteMany(conns []Conn, messages [][]byte) (counts []int) {
	counts = make([]int, len(conns))
	descriptors := make([]int, 0, len(conns))
	// The nested callbacks keep every descriptor open.
	var addDescriptor func(descriptor uintptr)
	continueOrSend := func() {
		if len(descriptors) == len(conns) {
			iouring.SendMany(descriptors, messages, counts)
		} else if conns[len(descriptors)].(*tcpConn).raw.Control(addDescriptor) != nil {
			addDescriptor(^uintptr(0))
		}
	}
	addDescriptor = func(descriptor uintptr) {
		descriptors = append(descriptors, int(descriptor))
		continueOrSend()
	}
	continueOrSend()
	return counts
}
