package replication

import (
	"os"
	"strconv"
)

func knob(name string, value int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return value
}
