//go:build long

package cli

// This file generates run directories in the ways that real instruments write them.

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

const runStepCount = 24

// instrument writes the directory called name in runStepCount steps.
type instrument struct {
	name string
	// marker is empty if the run has none.
	marker    string
	writeStep func(w *runWriter, step int)
	finish    func(w *runWriter)
}

// runWriter writes random bytes to the files of one run.
type runWriter struct {
	*shell
	name      string
	random    *rand.ChaCha8
	openFiles map[string]*os.File
}

func newRunWriter(s *shell, name string) *runWriter {
	random := rand.NewChaCha8([32]byte{byte(crc32.ChecksumIEEE([]byte(name)))})
	return &runWriter{shell: s, name: name, random: random, openFiles: map[string]*os.File{}}
}

// write continues at the file's offset, and leaves the file open.
func (w *runWriter) write(relativePath string, flags, sizeBytes int) {
	if w.openFiles[relativePath] == nil {
		fullPath := w.resolvePath(path.Join(w.name, relativePath))
		testutil.RequireNoError(w, os.MkdirAll(filepath.Dir(fullPath), 0o777))
		file, err := os.OpenFile(fullPath, os.O_WRONLY|os.O_CREATE|flags, 0o666)
		testutil.RequireNoError(w, err)
		w.openFiles[relativePath] = file
	}
	data := make([]byte, sizeBytes)
	_, _ = w.random.Read(data)
	_, err := w.openFiles[relativePath].Write(data)
	testutil.RequireNoError(w, err)
}

func (w *runWriter) close(relativePath string) {
	testutil.RequireNoError(w, w.openFiles[relativePath].Close())
	delete(w.openFiles, relativePath)
}

// appendAndClose leaves the file without a writer between two calls.
func (w *runWriter) appendAndClose(relativePath string, sizeBytes int) {
	w.write(relativePath, os.O_APPEND, sizeBytes)
	w.close(relativePath)
}

// rewriteStart overwrites the first bytes in place.
func (w *runWriter) rewriteStart(relativePath string, sizeBytes int) {
	w.write(relativePath, 0, sizeBytes)
	w.close(relativePath)
}

func (w *runWriter) rename(oldPath, newPath string) {
	target := w.resolvePath(path.Join(w.name, newPath))
	testutil.RequireNoError(w, os.MkdirAll(filepath.Dir(target), 0o777))
	testutil.RequireNoError(w, os.Rename(w.resolvePath(path.Join(w.name, oldPath)), target))
}

var instruments = []instrument{
	{
		name: "illumina", marker: "CopyComplete.txt",
		writeStep: func(w *runWriter, step int) {
			// A cycle takes two steps.
			baseCalls := fmt.Sprintf("Data/Intensities/BaseCalls/L001/C%d.1/L001_1.cbcl", step/2+1)
			w.write(baseCalls, 0, 2<<20)
			if step%2 == 1 {
				w.close(baseCalls)
			}
			w.rewriteStart("InterOp/TileMetricsOut.bin", 70_000+1000*step)
			w.rewriteStart("RunParameters.xml", 3000)
			w.appendAndClose("Logs/CycleTimes.txt", 5000)
			w.write("Logs/Control.log", 0, 10_000)
		},
		finish: func(w *runWriter) {
			w.appendAndClose("RTAComplete.txt", 1)
			// The marker appears while a log is open, and before other files change once more.
			w.appendAndClose("CopyComplete.txt", 0)
			w.sleepSteps(6)
			w.rewriteStart("RunParameters.xml", 3000)
			w.appendAndClose("Logs/CycleTimes.txt", 100)
			w.close("Logs/Control.log")
		},
	},
	{
		name: "nanopore",
		writeStep: func(w *runWriter, step int) {
			// The temporary files are closed, and so look complete, for longer than the settle time.
			reads := fmt.Sprintf("pod5/FAX1_%d.pod5", step/8)
			if step%8 < 3 {
				w.appendAndClose(reads+".tmp", 5<<20)
			} else if step%8 == 7 {
				w.appendAndClose(reads+".tmp", 1000)
				w.rename(reads+".tmp", reads)
			}
			w.appendAndClose("tmp/batch.fastq.gz", 150_000)
			w.rename("tmp/batch.fastq.gz", fmt.Sprintf("fastq_pass/barcode%02d/FAX1_%d.fastq.gz", step%4, step))
			w.write("sequencing_summary_FAX1.txt", 0, 100_000)
		},
		finish: func(w *runWriter) {
			w.close("sequencing_summary_FAX1.txt")
			w.appendAndClose("final_summary_FAX1.txt", 600)
		},
	},
	{
		name: "image.ome.zarr", marker: "done-*",
		writeStep: func(w *runWriter, step int) {
			for chunk := range 24 {
				chunkPath := fmt.Sprintf("%d/c/%d/%d/%d", chunk/8, step, chunk%2, chunk%8/2)
				w.appendAndClose(chunkPath+".4f1c.partial", 200_000>>(2*(chunk/8)))
				w.rename(chunkPath+".4f1c.partial", chunkPath)
			}
			// A shard grows, and has its index at the start.
			w.appendAndClose("labels/c/0", 20_000)
			w.rewriteStart("labels/c/0", 100)
			for _, metadataPath := range []string{"zarr.json", "0/zarr.json", "1/zarr.json", "2/zarr.json"} {
				w.rewriteStart(metadataPath, 700)
			}
		},
		finish: func(w *runWriter) { w.appendAndClose("done-0001", 0) },
	},
}
