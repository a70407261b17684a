package security

import (
	"fmt"
	"net"
	"strings"
)

// CheckListenAddress refuses a HOST:PORT beyond loopback for a process that has
// no credentials and was not started with --insecure.
func CheckListenAddress(address string, hasCredentials, isInsecure bool) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("listen address %q is not HOST:PORT: %w", address, err)
	}
	if hasCredentials || isInsecure || IsLoopbackHost(host) {
		return nil
	}
	return fmt.Errorf("listen address %q is not a loopback address: pass --credentials DIRECTORY (see `chainstore init`), or --insecure to give everyone who can connect full access", address)
}

// IsLoopbackHost resolves no names: of those, only "localhost" counts as loopback.
func IsLoopbackHost(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
