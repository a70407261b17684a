package filesystem

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestBufferedWriteOfSeveralPartsKeepsTheirOrder(t *testing.T) {
	expected, path := make([]byte, 3*writeBehindBytes+17), filepath.Join(t.TempDir(), "file")
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected[5:])
	file, err := OS{}.Open(path, Create)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := file.WriteBuffers([][]byte{expected[5:100], nil, expected[100 : writeBehindBytes+5], expected[writeBehindBytes+5:]}, 5); err != nil {
		t.Fatal(err)
	}
	if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("file has %d bytes, %v; expected the %d that were written", len(actual), err, len(expected))
	}
}
