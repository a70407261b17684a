package frontend

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

// connectionState is shared by the requests of one connection, which run one at a time.
type connectionState struct {
	// authorizationTime is when a request last had a valid token, or needed none.
	authorizationTime time.Time
	// socket is nil unless the connection comes from Listen.
	socket *stallConn
	hasTLS bool
}

type connectionStateKey struct{}

func addConnectionState(ctx context.Context, conn net.Conn) context.Context {
	state := &connectionState{}
	_, state.hasTLS = conn.(*tls.Conn)
	for {
		wrapper, isWrapper := conn.(interface{ NetConn() net.Conn })
		if !isWrapper {
			break
		}
		conn = wrapper.NetConn()
	}
	state.socket, _ = conn.(*stallConn)
	return context.WithValue(ctx, connectionStateKey{}, state)
}

// findConnectionState returns a new state for a request that no server of NewServer has received.
func findConnectionState(ctx context.Context) *connectionState {
	if state, isFound := ctx.Value(connectionStateKey{}).(*connectionState); isFound {
		return state
	}
	return &connectionState{}
}
