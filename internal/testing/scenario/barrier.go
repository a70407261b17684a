package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/base/platform"
)

// processBarrier lets several processes continue at the same moment, however long each takes
// to reach it. A process creates a file, and then opens a FIFO, which blocks until that has a writer.
type processBarrier struct {
	directory string
	writer    *os.File
}

func newProcessBarrier(parent string) (*processBarrier, error) {
	directory, err := os.MkdirTemp(parent, "barrier-")
	if err != nil {
		return nil, err
	}
	return &processBarrier{directory: directory}, unix.Mkfifo(filepath.Join(directory, "fifo"), 0o600)
}

// formatWaitCommand returns a shell command that ends once the barrier is released.
func (b *processBarrier) formatWaitCommand() string {
	return fmt.Sprintf("cd '%s' && : > ready-$$ && : < fifo", strings.ReplaceAll(b.directory, "'", `'\''`))
}

// release waits until processCount processes have reached the barrier, and releases them also
// after an error. The caller calls close once they have ended.
func (b *processBarrier) release(ctx context.Context, processCount int) (err error) {
	waitError := platform.PollUntil(ctx, healthTimeout, func() error {
		entries, err := os.ReadDir(b.directory)
		if readyCount := len(entries) - 1; err == nil && readyCount < processCount {
			return fmt.Errorf("%d of %d processes have reached the barrier", readyCount, processCount)
		}
		return err
	})
	b.writer, err = os.OpenFile(filepath.Join(b.directory, "fifo"), os.O_RDWR, 0)
	return errors.Join(waitError, err)
}

func (b *processBarrier) close() error { return b.writer.Close() }
