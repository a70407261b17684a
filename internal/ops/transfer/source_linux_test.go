package transfer

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// createSource returns a file of zeros on tmpfs, where a write through a mapping that
// was read first changes no timestamp.
func createSource(t *testing.T, sizeBytes int) (path string) {
	directory, err := os.MkdirTemp("/dev/shm", "source")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	path = filepath.Join(directory, "source")
	testutil.RequireNoError(t, os.WriteFile(path, make([]byte, sizeBytes), 0o666))
	return path
}

func openFile(t *testing.T, path string, flags int) *os.File {
	file, err := os.OpenFile(path, flags, 0)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}

// mapFile leaves a writable mapping of the first byte, and no descriptor.
func mapFile(t *testing.T, path string) []byte {
	file := openFile(t, path, os.O_RDWR)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	testutil.RequireNoError(t, errors.Join(err, file.Close()))
	return mapping
}

func modifyMapping(t *testing.T, mapping []byte) {
	if mapping[0] != 0 {
		t.Fatalf("first byte = %d, expected 0", mapping[0])
	}
	mapping[0] = 1
	testutil.RequireNoError(t, unix.Munmap(mapping))
}

func TestStableReaderRefusesFileWithWriter(t *testing.T) {
	for name, startWriter := range map[string]func(t *testing.T, path string){
		"descriptor": func(t *testing.T, path string) { openFile(t, path, os.O_WRONLY) },
		"mapping": func(t *testing.T, path string) {
			mapping := mapFile(t, path)
			t.Cleanup(func() { testutil.RequireNoError(t, unix.Munmap(mapping)) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := createSource(t, 8)
			startWriter(t, path)
			if _, err := newStableReader(openFile(t, path, os.O_RDONLY), false); !errors.Is(err, ErrSourceOpen) {
				t.Errorf("error = %v, expected %v", err, ErrSourceOpen)
			}
		})
	}
}

func TestStableReaderDetectsLaterWriter(t *testing.T) {
	testCases := []struct {
		name     string
		act      func(t *testing.T, path string)
		expected error
	}{
		{"no writer", func(*testing.T, string) {}, nil},
		{"another reader", func(t *testing.T, path string) { openFile(t, path, os.O_RDONLY).Close() }, nil},
		// A held lease would fail this open with EWOULDBLOCK.
		{"stays open", func(t *testing.T, path string) { openFile(t, path, os.O_WRONLY|unix.O_NONBLOCK) }, ErrSourceOpen},
		{"writes through a mapping", func(t *testing.T, path string) { modifyMapping(t, mapFile(t, path)) }, ErrSourceChanged},
	}
	for _, testCase := range testCases {
		for _, sizeBytes := range []int{8, minWatchedBytes} {
			t.Run(fmt.Sprintf("%s/%d", testCase.name, sizeBytes), func(t *testing.T) {
				path := createSource(t, sizeBytes)
				reader, err := newStableReader(openFile(t, path, os.O_RDONLY), false)
				testutil.RequireNoError(t, err)
				defer reader.Close()
				_, err = reader.Read(make([]byte, 2))
				testutil.RequireNoError(t, err)
				testCase.act(t, path)
				if _, err := io.Copy(io.Discard, reader); !errors.Is(err, testCase.expected) {
					t.Errorf("error = %v, expected %v", err, testCase.expected)
				}
			})
		}
	}
}

func TestStableReaderWaitsForWriterToClose(t *testing.T) {
	path := createSource(t, minWatchedBytes)
	writer := openFile(t, path, os.O_WRONLY|os.O_APPEND)
	reader := &stableReader{file: openFile(t, path, os.O_RDONLY)}
	defer reader.Close()
	if actual := reader.watchWriters(minWatchedBytes); actual != WritersPresent {
		t.Fatalf("state = %d, expected %d", actual, WritersPresent)
	}
	_, err := writer.WriteString("A")
	testutil.RequireNoError(t, errors.Join(err, writer.Close(), reader.start(Entry{}, closeTimeout)))
	if actual, err := io.Copy(io.Discard, reader); actual != minWatchedBytes+1 || err != nil {
		t.Errorf("read %d bytes, %v; expected %d bytes", actual, err, minWatchedBytes+1)
	}
}

func TestStableReaderRefusesReadWriteDescriptor(t *testing.T) {
	path := createSource(t, 8)
	openFile(t, path, os.O_WRONLY)
	if _, err := newStableReader(openFile(t, path, os.O_RDWR), false); !errors.Is(err, ErrSourceOpen) {
		t.Errorf("error = %v, expected %v", err, ErrSourceOpen)
	}
}

// A read-write descriptor gets no lease, like a file of another owner or on NFS.
func TestStableReaderWithoutLease(t *testing.T) {
	for _, expected := range []error{nil, ErrSourceChanged} {
		t.Run(fmt.Sprint(expected), func(t *testing.T) {
			t.Parallel()
			creationTime := time.Now()
			path := createSource(t, minWatchedBytes)
			mapping := mapFile(t, path)
			reader, err := newStableReader(openFile(t, path, os.O_RDWR), true)
			testutil.RequireNoError(t, err)
			defer reader.Close()
			if age := time.Since(creationTime); age < quietPeriod-timestampResolution {
				t.Errorf("reading started at age %v, expected at least %v", age, quietPeriod)
			}
			_, err = reader.Read(make([]byte, 2))
			testutil.RequireNoError(t, err)
			if expected != nil {
				mapping[0]++
			}
			defer unix.Munmap(mapping) //nolint:errcheck // The mapping exists.
			if _, err := io.Copy(io.Discard, reader); !errors.Is(err, expected) {
				t.Errorf("error = %v, expected %v", err, expected)
			}
		})
	}
}
