package platform

import (
	"os"
	"strconv"
)

// Knob is for an experiment.
func Knob(name string, value int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return value
}
