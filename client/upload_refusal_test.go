package client

import (
	"bytes"
	"testing"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// TestPutReportsAmbiguityOnlyOfItsManifest refuses the first write with an unknown outcome, and all others for lack of space.
func TestPutReportsAmbiguityOnlyOfItsManifest(t *testing.T) {
	for sizeBytes, expected := range map[int]Code{1: ErrUnavailable, 100 << 10: ErrNoSpace} {
		runMock(t, 1, func(m *mockCluster, c *Client) {
			refusal := ErrUnavailable
			m.chains[0].intercept = interceptWrites(func() error {
				defer func() { refusal = ErrNoSpace }()
				return protocol.Errorf(refusal, "injected")
			})
			_, err := c.PutObject(t.Context(), "run/reads.bam", bytes.NewReader(make([]byte, sizeBytes)))
			expectCode(t, err, expected)
		})
	}
}
