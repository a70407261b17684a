package link

import (
	"os"
	"strconv"

	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

func readSwitch(name string) int {
	value, _ := strconv.Atoi(os.Getenv(name))
	return value
}

var (
	xBBR, xPiece, xLanes, xRelay, xLong = readSwitch("X_BBR"), readSwitch("X_PIECE"), readSwitch("X_LANES"), readSwitch("X_RELAY"), readSwitch("X_LONG")
	// XDefer sends offsets (1) and pieces (2) after the replica's mutex is released.
	XDefer = readSwitch("X_DEFER")
)

// Outgoing is a frame that is sent later.
type Outgoing struct {
	Conn  *transport.Conn
	Frame transport.Frame
}
