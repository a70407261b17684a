package link

import (
	"os"
	"strconv"
)

func readSwitch(name string) int {
	value, _ := strconv.Atoi(os.Getenv(name))
	return value
}

var xPiece, xPace, xBBR = readSwitch("X_PIECE"), readSwitch("X_PACE"), readSwitch("X_BBR")
