//go:build linux && long

package disk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/storage/mark"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestStoredMarksKeepALostLogFromReadingAsUnwritten(t *testing.T) {
	t.Parallel()
	directory, expected := extractArchive(t, "testdata/persist-marks.zip")
	log, _ := mark.ParseFileName(filepath.Base(listFiles(t, directory, "server-0/disk-0/marks/*")[0]))
	logName := filepath.Base(listFiles(t, directory, "server-0/disk-0/marks/*")[0])[:len("0000000000-0000000000000000")]
	// Without the catalogs, only the marks show that the log had any batch.
	for _, path := range slices.Concat(listFiles(t, directory, "server-*/*/logs", logName), listFiles(t, directory, "server-*/*/catalog-*")) {
		testutil.RequireNoError(t, os.RemoveAll(path))
	}
	store := clustertest.OpenClient(t, clustertest.Start(t, localcluster.Config{Directory: directory}).ClientConfig())
	index := slices.IndexFunc(expected.Content.Blobs, func(blob client.Blob) bool {
		name, _ := record.ParseFileName(blob.File)
		return name.Epoch == log
	})
	blob := expected.Content.Blobs[index]
	if _, err := store.Read(t.Context(), blob.File, blob.Offset, int64(len(blob.Data))); !errors.Is(err, client.ErrDataLost) {
		t.Errorf("read of %s = %v, expected %v", blob.File, err, client.ErrDataLost)
	}
}
