package client

import (
	"bytes"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/manifest"
)

func TestNoncharacterIsRefusedOnlyInNewNames(t *testing.T) {
	runMock(t, 2, func(m *mockCluster, c *Client) {
		for _, name := range []string{"run/a\uFFFE", "run\uFFFF/a"} {
			_, err := c.PutObject(t.Context(), name, strings.NewReader("ACGT"))
			expectCode(t, err, ErrInvalidArgument)
			_, err = c.PutPart(t.Context(), name, strings.NewReader("ACGT"))
			expectCode(t, err, ErrInvalidArgument)

			m.putVersion1Object(c, name, []byte("ACGT"), manifest.DefaultLayout)
			_, err = c.PutObject(t.Context(), name, strings.NewReader("ACGT"))
			m.requireSuccess(err)
			reader, err := c.OpenObject(t.Context(), name)
			m.requireSuccess(err)
			var actual bytes.Buffer
			if err := reader.WriteRange(t.Context(), &actual, 0, reader.Size); err != nil || actual.String() != "ACGT" {
				t.Errorf("object %+q = %q, %v; expected ACGT", name, &actual, err)
			}
		}
	})
}
