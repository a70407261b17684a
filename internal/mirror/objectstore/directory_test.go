package objectstore

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestDirectoryNamesTheCauseOfAFailure(t *testing.T) {
	for cause, expected := range map[error]protocol.Code{
		syscall.ENOSPC: protocol.NoSpace, syscall.EDQUOT: protocol.NoSpace, syscall.EACCES: protocol.PermissionDenied, syscall.EROFS: protocol.PermissionDenied,
		syscall.ENOENT: protocol.NotFound, syscall.EIO: protocol.Unavailable,
	} {
		if actual := NewDirectory("/mirror").classifyError(fmt.Errorf("write: %w", cause)); !errors.Is(actual, expected) {
			t.Errorf("error for %v = %v, expected %v", cause, actual, expected)
		}
	}
}

func TestReadErrorProvesNoDamage(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.EBADMSG, syscall.ENODATA, syscall.EILSEQ, errCorruptMetadata, syscall.EACCES} {
		actual := NewDirectory("/mirror").classifyReadError(fmt.Errorf("read: %w", cause))
		if !errors.Is(actual, ErrUnreadable) || protocol.ClassifyRead(actual) != protocol.ReadUnknown {
			t.Errorf("error = %v, expected an unknown result that concerns one object", actual)
		}
	}
}

func TestHungCallIsAbandonedAndLaterDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		released, discarded := make(chan struct{}), make(chan struct{})
		if err := (timeoutDetacher{progressTimeout}).RunCall(func() { <-released }, func() { close(discarded) }); err == nil {
			t.Error("RunCall succeeded, although the call has not returned")
		}
		close(released)
		<-discarded
	})
}
