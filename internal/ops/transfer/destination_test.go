package transfer

import (
	"errors"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestWindowsPathRules(t *testing.T) {
	for _, path := range []string{`..\outside`, `a\b`, "C:x", "a/file:stream", "15:04/x", "a?", "a*", `"a"`, "<a>", "a|b", "a.", "a /b", "...",
		"NUL", "a/con", "aux.tar.gz", "Com1", "lpt².txt", "nul .txt", "CONOUT$"} {
		if err := checkWindowsPath(path); !errors.Is(err, protocol.InvalidArgument) {
			t.Errorf("checkWindowsPath(%q) = %v, expected InvalidArgument", path, err)
		}
	}
	for _, path := range []string{"a/b.txt", ".zattrs", " a", "console", "com10", "a.nul", "été 100%#+.txt"} {
		if err := checkWindowsPath(path); err != nil {
			t.Errorf("checkWindowsPath(%q) = %v, expected success", path, err)
		}
	}
}

func TestDestinationRequiresListedName(t *testing.T) {
	root, err := openDestination(t.TempDir())
	testutil.RequireNoError(t, err)
	defer root.Close()
	testutil.RequireNoError(t, root.createParents("Lane/README"))
	for _, path := range []string{"Lane/README", "Lane/later"} {
		testutil.RequireNoError(t, root.WriteFile(path, nil, 0o666))
		testutil.RequireNoError(t, root.checkExactPath(path))
	}
	for _, path := range []string{"Lane/readme", "lane/README"} {
		if err := root.checkExactPath(path); !errors.Is(err, protocol.Written) {
			t.Errorf("checkExactPath(%q) = %v, expected Written", path, err)
		}
	}
}
