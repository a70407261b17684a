package link

import (
	"os"
	"strconv"
)

func readSwitch(name string) int {
	value, _ := strconv.Atoi(os.Getenv(name))
	return value
}

var xLong, xPiece, xInline, xAge, xReno = readSwitch("X_LONG"), readSwitch("X_PIECE"), readSwitch("X_INLINE"), readSwitch("X_AGE"), readSwitch("X_RENO")
