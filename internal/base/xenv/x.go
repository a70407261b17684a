// Package xenv has the switches of an experiment.
package xenv

import (
	"os"
	"strconv"
)

// Int returns the variable X_name.
func Int(name string, fallback int) int {
	if v, err := strconv.Atoi(os.Getenv("X_" + name)); err == nil {
		return v
	}
	return fallback
}
