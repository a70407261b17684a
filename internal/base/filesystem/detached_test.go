package filesystem

import (
	"bytes"
	"errors"
	"testing"
	"unsafe"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
)

var errRefused = errors.New("the call was refused")

// scriptedDetacher runs each call with run.
type scriptedDetacher struct {
	Detacher
	run func(call, discard func()) error
}

func (d scriptedDetacher) RunCall(call, discard func()) error { return d.run(call, discard) }

// recordingFile passes the first buffer of a write to onWrite.
type recordingFile struct {
	File
	onWrite   func([]byte)
	syncCount int
}

func (f *recordingFile) WriteBuffers(buffers [][]byte, _ int64) error {
	f.onWrite(buffers[0])
	return nil
}

func (f *recordingFile) Sync() error {
	f.syncCount++
	return nil
}

func TestDetachedWriteAndSyncIsOneCallWithoutACopy(t *testing.T) {
	shared := buffer.Copy([]byte("batch"))
	var callCount int
	var isShared bool
	inner := &recordingFile{onWrite: func(data []byte) { isShared = unsafe.SliceData(data) == unsafe.SliceData(shared.Bytes) }}
	file := &detachedFile{inner, scriptedDetacher{run: func(call, _ func()) error { callCount++; call(); return nil }}}
	err := WriteSharedAndSync(file, [][]byte{shared.Bytes}, []*buffer.Buffer{shared}, 0)
	shared.Release()
	if err != nil || !isShared || callCount != 1 || inner.syncCount != 1 || shared.Bytes != nil {
		t.Errorf("error=%v is_shared=%t call_count=%d sync_count=%d is_released=%t", err, isShared, callCount, inner.syncCount, shared.Bytes == nil)
	}
}

func TestAbandonedWriteKeepsItsBytes(t *testing.T) {
	for name, isShared := range map[string]bool{"shared": true, "copied": false} {
		t.Run(name, func(t *testing.T) {
			expected := []byte("batch")
			original := buffer.Copy(expected)
			started, resumed, discarded := make(chan struct{}), make(chan struct{}), make(chan struct{})
			inner := &recordingFile{onWrite: func(actual []byte) {
				close(started)
				<-resumed
				if !bytes.Equal(actual, expected) {
					t.Errorf("the late write has %q, expected %q", actual, expected)
				}
			}}
			file := &detachedFile{inner, scriptedDetacher{run: func(call, discard func()) error {
				go func() { call(); discard(); close(discarded) }()
				<-started
				return errRefused
			}}}
			var storage []*buffer.Buffer
			if isShared {
				storage = []*buffer.Buffer{original}
			}
			data := original.Bytes
			err := WriteSharedAndSync(file, [][]byte{data}, storage, 0)
			original.Release()
			if original.Bytes == nil {
				clear(data) // The next holder does that.
			}
			close(resumed)
			<-discarded
			if !errors.Is(err, errRefused) || original.Bytes != nil {
				t.Errorf("error=%v is_released=%t, expected a refusal and a released buffer", err, original.Bytes == nil)
			}
		})
	}
}

func TestRefusedWriteReleasesItsBuffersAndNeverStarts(t *testing.T) {
	shared := buffer.Copy([]byte("batch"))
	var lateCall func()
	inner := &recordingFile{onWrite: func([]byte) { t.Error("a write started after its buffers were released") }}
	file := &detachedFile{inner, scriptedDetacher{run: func(call, _ func()) error { lateCall = call; return errRefused }}}
	err := WriteSharedAndSync(file, [][]byte{shared.Bytes}, []*buffer.Buffer{shared}, 0)
	shared.Release()
	lateCall()
	if !errors.Is(err, errRefused) || shared.Bytes != nil {
		t.Errorf("error=%v is_released=%t, expected a refusal and a released buffer", err, shared.Bytes == nil)
	}
}
