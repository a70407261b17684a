package cluster

import "fmt"

// StreamFormat is the oldest format of the map whose servers all refuse to list a part of a stream to an older client.
const StreamFormat = MirrorFormat

// CheckStreamFormat fails unless m excludes every server that predates streams. m may be nil.
func (m *Map) CheckStreamFormat() error {
	if m == nil || m.SelectFormat() < StreamFormat {
		return fmt.Errorf("streams and the feed of objects need format %d of the cluster map: run 'chainstore admin finish-upgrade'", StreamFormat)
	}
	return nil
}
