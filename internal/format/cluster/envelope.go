package cluster

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
)

// Content is encoded in the oldest format that can hold it, so that a server which would
// misread it refuses it, and no other.
const (
	initialFormat = 1
	// RevocationListFormat added revocation lists.
	RevocationListFormat = 2
	// HandoverFormat added the handover of slots.
	HandoverFormat = 3
	// MirrorFormat added the off-site mirror and the failure timeout.
	MirrorFormat = 4
	// MarkFormat added the logs with persist marks, in the same release.
	MarkFormat = MirrorFormat
	// WaiverFormat excludes the servers that ignore the waivers of a projection.
	WaiverFormat = MirrorFormat
	// LatestFormat is the newest format that this release reads.
	LatestFormat = MirrorFormat
)

// envelope is the encoding of a projection or a cluster map in the registry, on
// disk and on the wire. SHA256 covers the exact bytes of Content.
type envelope struct {
	Format  int             `json:"format"`
	SHA256  string          `json:"sha256"`
	Content json.RawMessage `json:"content"`
}

func encodeEnvelope(format int, content any) (encoded []byte, digest [sha256.Size]byte) {
	contentBytes := mustMarshal(content)
	digest = sha256.Sum256(contentBytes)
	return mustMarshal(envelope{format, hex.EncodeToString(digest[:]), contentBytes}), digest
}

func decodeEnvelope(encoded []byte, content any) (digest [sha256.Size]byte, err error) {
	var decoded envelope
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return digest, err
	}
	if decoded.Format < initialFormat || decoded.Format > LatestFormat {
		return digest, fmt.Errorf("format version is %d, expected %d to %d", decoded.Format, initialFormat, LatestFormat)
	}
	digest = sha256.Sum256(decoded.Content)
	if actual := hex.EncodeToString(digest[:]); actual != decoded.SHA256 {
		return digest, fmt.Errorf("SHA-256 is %s, expected %q", actual, decoded.SHA256)
	}
	return digest, json.Unmarshal(decoded.Content, content)
}

func mustMarshal(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("cluster: encode %T: %v", value, err))
	}
	return encoded
}
