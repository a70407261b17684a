package filesystem

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestAllocateInMemoryExtendsAFileWithZeros(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "chainstore-test-")
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(directory)
	for name, content := range map[string][]byte{"empty": nil, "written": bytes.Repeat(newBlock(1), hugePageBytes/4096)} {
		path := filepath.Join(directory, name)
		file := createDirectFile(t, path)
		expected := make([]byte, 2*hugePageBytes+4096)
		if copy(expected, content) > 0 {
			if err := os.WriteFile(path, content, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if err := file.Allocate(int64(len(expected))); err != nil {
			t.Fatal(err)
		}
		if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("the %s file has %d bytes, %v; expected its content and zeros up to %d", name, len(actual), err, len(expected))
		}
	}
}
