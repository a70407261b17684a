package transfer

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestStableReaderDetectsChanges(t *testing.T) {
	const content = "ACGTACGT"
	for _, testCase := range []struct {
		name     string
		modify   func(file *os.File, before os.FileInfo) error
		expected error
	}{
		{"unchanged", func(*os.File, os.FileInfo) error { return nil }, nil},
		{"truncated", func(file *os.File, _ os.FileInfo) error { return file.Truncate(4) }, ErrSourceChanged},
		{"extended", func(file *os.File, _ os.FileInfo) error { return file.Truncate(1 << 40) }, ErrSourceChanged},
		{"overwritten with the old modification time", func(file *os.File, before os.FileInfo) error {
			_, err := file.WriteAt([]byte("T"), 0)
			return errors.Join(err, os.Chtimes(file.Name(), before.ModTime(), before.ModTime()))
		}, ErrSourceChanged},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "source")
			writeError := os.WriteFile(path, []byte(content), 0o666)
			file, openError := os.Open(path)
			before, statError := file.Stat()
			reader, err := newStableReader(file, false)
			if err := errors.Join(writeError, openError, statError, err); err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			defer reader.Close()
			_, err = reader.Read(make([]byte, 2))
			writer, openError := os.OpenFile(path, os.O_WRONLY, 0)
			if err := errors.Join(err, openError, testCase.modify(writer, before), writer.Close()); err != nil {
				t.Fatal(err)
			}
			if _, actual := io.ReadAll(reader); !errors.Is(actual, testCase.expected) {
				t.Errorf("error = %v, expected %v", actual, testCase.expected)
			}
		})
	}
}
