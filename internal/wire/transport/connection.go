package transport

// Connection identifies the connection of a request. It is comparable and safe for concurrent use.
type Connection interface {
	// IsClosed reports whether replies can no longer be delivered. That is permanent.
	IsClosed() bool
}

// Connection returns the same value for all requests of one connection.
func (r *Request) Connection() Connection { return r.conn.Conn }

// IsClosed implements Connection.
func (c *Conn) IsClosed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isClosed
}
