package iouring

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func createFile(t *testing.T) *os.File {
	t.Helper()
	r, err := newRing()
	if err != nil {
		t.Skip(err)
	}
	r.close()
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func TestConcurrentCallersGetTheirOwnResults(t *testing.T) {
	var group sync.WaitGroup
	for range 2 * maxIdleRingCount {
		file := createFile(t)
		group.Go(func() {
			// This passes the end of both queues.
			for index := range 2 * entryCount {
				expected := strconv.Itoa(index) + file.Name()
				operations := []Operation{
					NewWrite(int(file.Fd()), [][]byte{[]byte("overwritten")}, 0, 0),
					NewWrite(int(file.Fd()), [][]byte{[]byte(expected[:1]), nil, []byte(expected[1:])}, 0, 0),
				}
				RunInOrder(operations)
				count, err := operations[1].Result()
				if actual, _ := os.ReadFile(file.Name()); err != nil || count != len(expected) || string(actual) != expected {
					t.Errorf("write = %d, %v, and the file has %q; expected %q", count, err, actual, expected)
					return
				}
			}
		})
	}
	group.Wait()
}

func TestFailureCancelsTheNextOperation(t *testing.T) {
	operations := []Operation{NewWrite(-1, [][]byte{{1}}, 0, 0), NewSync(int(createFile(t).Fd()))}
	RunInOrder(operations)
	for index, expected := range []error{unix.EBADF, unix.ECANCELED} {
		if _, err := operations[index].Result(); !errors.Is(err, expected) {
			t.Errorf("operation %d: error = %v, expected %v", index, err, expected)
		}
	}
}

func TestOnlyAPermanentRefusalEndsTheUseOfRings(t *testing.T) {
	descriptor := int(createFile(t).Fd())
	defer isForbidden.Store(false)
	for _, testCase := range []struct{ refusal, expected error }{{unix.EMFILE, nil}, {unix.EPERM, unix.ECANCELED}} {
		recordRefusal(os.NewSyscallError("io_uring_setup", testCase.refusal))
		operations := []Operation{NewSync(descriptor)}
		RunInOrder(operations)
		if _, err := operations[0].Result(); !errors.Is(err, testCase.expected) {
			t.Errorf("after %v: error = %v, expected %v", testCase.refusal, err, testCase.expected)
		}
	}
}
