package platform

import "net"

// PeerAddress returns the HOST:PORT of the other end of conn, or "" if conn is not a socket.
func PeerAddress(conn Conn) string {
	if socket, isSocket := conn.(interface{ RemoteAddr() net.Addr }); isSocket {
		return socket.RemoteAddr().String()
	}
	return ""
}
