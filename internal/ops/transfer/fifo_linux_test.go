package transfer

import (
	"context"
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestCancellationEndsTheWaitForAFIFO(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	// Each has a FIFO of its own, or it would be the other end of the previous one.
	for suffix, transfer := range map[string]func(context.Context, string) (Result, error){
		"put": func(ctx context.Context, path string) (Result, error) { return new(Copier).PutFile(ctx, path, "name") },
		"get": func(ctx context.Context, path string) (Result, error) { return new(Copier).GetFile(ctx, "name", path) },
	} {
		if err := syscall.Mkfifo(path+suffix, 0o600); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		_, err := transfer(ctx, path+suffix)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: error = %v, expected context.DeadlineExceeded", suffix, err)
		}
	}
}
