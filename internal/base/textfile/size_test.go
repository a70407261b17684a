package textfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestReadRefusesADataFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "run.bin")
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, maxSizeBytes+1)); err != nil {
		t.Fatal(err)
	}
	if content, err := Read(path); err == nil {
		t.Errorf("Read returned %d bytes, expected an error", len(content))
	}
}
