package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
)

func TestAllowIncompleteMirrorAcceptsOnlyAnIncompleteMirror(t *testing.T) {
	incomplete := errors.Join(client.ErrDataLost, client.ErrMirrorIncomplete)
	for _, testCase := range []struct {
		isAllowed           bool
		waitError, expected error
		expectsWarning      bool
	}{
		{false, incomplete, client.ErrDataLost, false},
		{true, incomplete, nil, true},
		{true, client.ErrDataLost, client.ErrDataLost, false},
		{true, client.ErrUnavailable, client.ErrUnavailable, false},
		{true, nil, nil, false},
	} {
		var stderr strings.Builder
		flag := incompleteMirrorFlag{AllowIncompleteMirror: testCase.isAllowed}
		err := flag.checkMirrorError(&environment{stderr: &stderr}, testCase.waitError)
		if !errors.Is(err, testCase.expected) || strings.HasPrefix(stderr.String(), "warning:") != testCase.expectsWarning {
			t.Errorf("%+v: error=%v stderr=%q", testCase, err, &stderr)
		}
		if !testCase.isAllowed && !strings.Contains(err.Error(), "--allow-incomplete-mirror") {
			t.Errorf("error = %v, expected it to name --allow-incomplete-mirror", err)
		}
	}
}
