package datapath

import (
	"archive/tar"
	"crypto/sha256"
	"flag"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

var archiveBytes = flag.Int64("archive-bytes", 50_000_000, "size of the archive that TestArchiveRoundTrip stores")

// writeArchives writes tar archives of directory to output until a write fails.
func writeArchives(output io.Writer, directory fs.FS) (err error) {
	for err == nil {
		archive := tar.NewWriter(output)
		if err = archive.AddFS(directory); err == nil {
			err = archive.Close()
		}
	}
	return err
}

// TestArchiveRoundTrip stores a repeated tar archive of the Go installation as
// blobs of random sizes.
func TestArchiveRoundTrip(t *testing.T) {
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	testutil.RequireNoError(t, err)
	archives, output := io.Pipe()
	defer archives.Close()
	go func() {
		output.CloseWithError(writeArchives(output, os.DirFS(strings.TrimSpace(string(goRoot)))))
	}()

	cluster := startCluster(t, 2)
	seed := rand.Uint64()
	t.Logf("seed=%d", seed)
	writer := clustertest.OpenClient(t, cluster.ClientConfig())
	random := rand.New(rand.NewPCG(seed, 0))
	expected := sha256.New()
	storage := make([]byte, client.MaxBlobBytes)
	var receipts []client.Receipt
	for remainingBytes := *archiveBytes; remainingBytes > 0; {
		blob := storage[:min(remainingBytes, 1+random.Int64N(client.MaxBlobBytes>>random.IntN(8)))]
		_, err := io.ReadFull(io.TeeReader(archives, expected), blob)
		testutil.RequireNoError(t, err)
		receipt, err := writer.Append(t.Context(), "archives/go", blob)
		testutil.RequireNoError(t, err)
		receipts = append(receipts, receipt)
		remainingBytes -= int64(len(blob))
	}

	reader := clustertest.OpenClient(t, cluster.ClientConfig())
	actual := sha256.New()
	for _, receipt := range receipts {
		testutil.RequireNoError(t, reader.ReadTo(t.Context(), actual, receipt.File, receipt.Offset, receipt.Length))
	}
	if string(actual.Sum(nil)) != string(expected.Sum(nil)) {
		t.Fatalf("SHA-256 = %x, expected %x", actual.Sum(nil), expected.Sum(nil))
	}
	t.Logf("%d bytes in %d blobs have SHA-256 %x", *archiveBytes, len(receipts), actual.Sum(nil))
}
