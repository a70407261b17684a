package pebblecatalog

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Pebble upgrades a catalog to the version in its options, after which no earlier release opens it.
func TestFormatIsThatOfEveryRelease(t *testing.T) {
	memory := vfs.NewMem()
	c, err := openOn(memory, "/catalog", func(error) {})
	requireNoError(t, err)
	requireNoError(t, c.Close())
	description, err := pebble.Peek("/catalog", memory)
	requireNoError(t, err)
	if actual := description.FormatMajorVersion; actual != 24 {
		t.Errorf("format major version = %d, expected 24", actual)
	}
}

func TestBackgroundErrorDoesNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &database{fileSystem: &backoffFS{}}
		for _, err := range []error{syscall.EIO, syscall.EMFILE} {
			start := time.Now()
			c.handleBackgroundError(err)
			if elapsed := time.Since(start); elapsed != 0 {
				t.Errorf("the handler of %v took %v, expected no wait under Pebble's mutex", err, elapsed)
			}
		}
	})
}

// Pebble itself delays a failed compaction only if it has inputs beyond level 0.
func TestFailingCompactionIsRepeatedSlowly(t *testing.T) {
	injectError := func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && isTable(operation.Path) {
			return syscall.EIO
		}
		return nil
	}
	memory := createUncompactedCatalog(t)
	start := time.Now()
	failures := make(chan error, 1)
	c, err := openOn(errorfs.Wrap(memory, errorfs.InjectorFunc(injectError)), "/catalog", func(err error) {
		select {
		case failures <- err:
		default:
		}
	})
	requireNoError(t, err)
	select {
	case err := <-failures:
		t.Log("reported failure:", err)
	case <-time.After(time.Minute):
		t.Fatal("no failure was reported in a minute")
	}
	if actual, minimum := time.Since(start), lastingErrorCount/2*retryDelay; actual < minimum {
		t.Errorf("%d attempts took %v, expected at least %v", lastingErrorCount, actual, minimum)
	}
	requireNoError(t, c.Close())
}
