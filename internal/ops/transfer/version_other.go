//go:build unix && !linux

package transfer

// readCurrentStatus cannot bypass an attribute cache on this system.
func readCurrentStatus(descriptor int, name string) (FileVersion, uint64, error) {
	return readCachedStatus(descriptor, name)
}
