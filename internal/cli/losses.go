package cli

import (
	"fmt"

	"github.com/rivenmoor/chainstore/client"
)

// describeLosses returns one line for each lost range and object of a chain, or the
// reason why they are unknown.
func describeLosses(chain int, losses *client.Losses, err error) (lines []string) {
	if err != nil {
		return []string{fmt.Sprintf("the affected files and objects of chain %d are unknown: %v", chain, err)}
	}
	for _, lost := range losses.Files {
		lines = append(lines, fmt.Sprintf("lost: file %q offset %d length %d", lost.File, lost.Offset, lost.Length))
	}
	for _, name := range losses.Objects {
		lines = append(lines, fmt.Sprintf("lost: object %q", name))
	}
	if losses.UnidentifiedBytes > 0 {
		lines = append(lines, fmt.Sprintf("lost: %d log bytes of chain %d, whose names no server's index has", losses.UnidentifiedBytes, chain))
	}
	return lines
}
