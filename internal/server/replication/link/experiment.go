package link

import (
	"os"
	"strconv"
)

func readSwitch(name string) int {
	value, _ := strconv.Atoi(os.Getenv(name))
	return value
}

var xReno, xBacklog, xPiece, xLanes = readSwitch("X_RENO"), readSwitch("X_BACKLOG"), readSwitch("X_PIECE"), readSwitch("X_LANES")
