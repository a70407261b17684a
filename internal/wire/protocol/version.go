package protocol

import "github.com/rivenmoor/chainstore/internal/format/cluster"

// Version is the protocol version of a connection. Its hello selects the lower of the two sides' latest
// versions. Neither side sends a frame or an encoding that is newer than that.
type Version int

const (
	// OldestVersion is that of v0.5, whose hello states none. A connection without a hello has it too.
	OldestVersion Version = 1
	// NegotiationVersion added the negotiation, and a hello on every connection.
	NegotiationVersion Version = 2
	// UnpaddedVersion lets a frame of a batch omit the zeros at the end of that batch.
	UnpaddedVersion Version = 3
	// LatestVersion is the newest version that this release implements.
	LatestVersion = UnpaddedVersion
)

// NegotiateVersion returns the version of a connection whose other side has stated peerVersion, or zero for none.
func NegotiateVersion(peerVersion Version) Version {
	return min(max(peerVersion, OldestVersion), LatestVersion)
}

// HelloRequest is the first request of a connection. The caller need not wait for the response.
// After a failed authentication every request of that connection is answered with Unauthenticated.
type HelloRequest struct {
	// Token is empty from a server, and in a cluster without TLS.
	Token string `json:"token"`
	// MapFormat is the newest format of the map that the caller understands. Zero means unknown.
	MapFormat int `json:"map_format,omitempty"`
	// Version is the caller's latest. Without it the response is empty.
	Version Version `json:"version,omitempty"`
}

// HelloResponse answers a HelloRequest. An empty body means OldestVersion.
type HelloResponse struct {
	Version Version `json:"version"`
}

// CheckRelease fails if the server that sent s is older than cluster.OldestSupportedRelease.
func (s *ServerStatus) CheckRelease() error {
	if s.MapFormat < cluster.OldestSupportedFormat {
		return cluster.NewUnsupportedReleaseError(s.Name)
	}
	return nil
}
