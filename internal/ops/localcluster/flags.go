package localcluster

import (
	"slices"
	"strings"
)

// OverrideFlags returns command followed by overrides, without command's own values of
// the flags in overrides. The command line refuses a second value for a flag. command has
// no positional argument after a flag.
func OverrideFlags(command, overrides []string) []string {
	var kept []string
	isOverridden := false
	for _, argument := range command {
		if name, _, _ := strings.Cut(argument, "="); strings.HasPrefix(name, "--") {
			isOverridden = slices.ContainsFunc(overrides, func(override string) bool { return strings.HasPrefix(override+"=", name+"=") })
		}
		if !isOverridden {
			kept = append(kept, argument)
		}
	}
	return slices.Concat(kept, overrides)
}
