package registry

import (
	"fmt"
	"strings"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

// ValidateEntry verifies the checksum of entry.Value, and that the value has entry.Number.
// It accepts any value in a stream that this package does not define.
func ValidateEntry(stream string, entry Entry) error {
	expectedNumber := entry.Number
	switch _, name, _ := strings.Cut(stream, "-"); {
	case stream == MapStream:
		clusterMap, err := cluster.DecodeMap(entry.Value)
		if err != nil {
			return err
		}
		expectedNumber = clusterMap.Version
	case stream == RevocationStream(name):
		if _, err := cluster.DecodeRevocationList(name, entry.Value); err != nil {
			return err
		}
	case IsChainStream(stream):
		projection, err := cluster.DecodeProjection(entry.Value)
		if err != nil {
			return err
		}
		expectedNumber = projection.Epoch
	}
	if entry.Number != expectedNumber {
		return fmt.Errorf("entry %d holds the value of entry %d", entry.Number, expectedNumber)
	}
	return nil
}
