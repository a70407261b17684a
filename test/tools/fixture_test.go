//go:build tools

package tools_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
)

const (
	runPrefix = "lab1/run-7/"
	// The recipes in docs/tools.md select these parts of reads.bam.
	region                 = "chr2:100000-900000"
	partOffset, partLength = 1_000_000, 6_000_000
)

// fileTree maps slash-separated relative paths to contents.
type fileTree map[string][]byte

// fixture is a run directory and what each tool's recipe must produce from it.
type fixture struct {
	run             fileTree
	expectedOutputs map[string]fileTree
}

func createFixture(t *testing.T) fixture {
	t.Helper()
	runDirectory := t.TempDir()
	rawDirectory := t.TempDir()
	bamPath := filepath.Join(runDirectory, "reads.bam")
	runProgram(t, generateSAM(), "samtools", "view", "--bam", "--fast", "-o", bamPath)
	runProgram(t, nil, "samtools", "index", bamPath)
	runProgram(t, nil, findCondaProgram(t, "python"), "testdata/create_zarr.py", filepath.Join(runDirectory, "images.zarr"), rawDirectory)

	run := readTree(t, runDirectory)
	for index, name := range []string{"empty", "notes/a b+c.txt", "notes/été 100%.txt", "notes/%41?x#y", `notes/<b>&"'.html`, "http.log", "15:04.tif", "15:04/c:d/e", "é ?#/z", "d[1]/f", "d1/f"} {
		run[name] = clustertest.GenerateContent(index * 1000)
	}
	alignments := runProgram(t, nil, "samtools", "view", bamPath, region)
	if len(alignments) == 0 {
		t.Fatalf("region %s has no reads", region)
	}
	copied := fileTree{}
	for name, content := range run {
		copied["run-7/"+name] = content
	}
	return fixture{run, map[string]fileTree{
		"curl":     {"reads.bam": run["reads.bam"]},
		"samtools": {"region.sam": alignments, "reads.bam.bai": run["reads.bam.bai"]},
		"fsspec":   {"part.bin": run["reads.bam"][partOffset : partOffset+partLength]},
		"zarr":     readTree(t, rawDirectory),
		"rclone":   copied,
	}}
}

// generateSAM returns sorted reads that compress to about 20 MB, which is several blobs.
func generateSAM() []byte {
	const chromosomeLength, readLength, readSpacing = 1_000_000, 150, 20
	random := rand.New(rand.NewPCG(1, 1))
	chromosomes := []string{"chr1", "chr2", "chr3"}
	sam := bytes.NewBufferString("@HD\tVN:1.6\tSO:coordinate\n")
	for _, name := range chromosomes {
		fmt.Fprintf(sam, "@SQ\tSN:%s\tLN:%d\n", name, chromosomeLength)
	}
	var bases, qualities [readLength]byte
	for _, name := range chromosomes {
		for position := 1; position+readLength < chromosomeLength; position += readSpacing {
			for index := range readLength {
				bases[index] = "ACGT"[random.IntN(4)]
				qualities[index] = byte('5' + random.IntN(20))
			}
			fmt.Fprintf(sam, "r%d\t0\t%s\t%d\t60\t%dM\t*\t0\t0\t%s\t%s\n", position, name, position, readLength, bases[:], qualities[:])
		}
	}
	return sam.Bytes()
}

func (f fixture) upload(t *testing.T, cluster *clustertest.HTTPCluster) {
	t.Helper()
	for name, content := range f.run {
		cluster.PutObject(t, runPrefix+name, content)
	}
}

// readTree may be called from any goroutine.
func readTree(t *testing.T, directory string) fileTree {
	t.Helper()
	tree := fileTree{}
	files := os.DirFS(directory)
	err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			tree[name], err = fs.ReadFile(files, name)
		}
		return err
	})
	if err != nil {
		t.Errorf("read %s: %v", directory, err)
	}
	return tree
}
