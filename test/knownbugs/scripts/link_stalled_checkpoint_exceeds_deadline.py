"""While a write of its checkpoint stalls, PutObject ignores its context's deadline and cancellation.

Needs `go`, and CHAINSTORE_SOURCE, the checkout whose client is tested. With --control the write does not stall.
"""
import os, pathlib, subprocess, sys

import harness

PROGRAM = '''package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/client"
)

// stalledFile delays each write, like an O_SYNC file on a busy disk or an unreachable NFS server.
type stalledFile struct {
	*os.File
	delay time.Duration
}

func (f stalledFile) Write(line []byte) (int, error) {
	time.Sleep(f.delay)
	return f.File.Write(line)
}

// slowReader returns one byte every 10 ms.
type slowReader struct{}

func (slowReader) Read(data []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return copy(data, "A"), nil
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	delay, err := time.ParseDuration(os.Args[1])
	requireNoError(err)
	c, err := client.New(client.Config{Endpoints: strings.Split(os.Getenv("CHAINSTORE_ENDPOINTS"), ",")})
	requireNoError(err)
	for _, mode := range []string{"deadline", "cancel", "slow-source"} {
		file, err := os.OpenFile(mode, os.O_RDWR|os.O_CREATE|os.O_APPEND|os.O_SYNC, 0o600)
		requireNoError(err)
		ctx, cancel := context.WithCancel(context.Background())
		if mode != "cancel" {
			ctx, cancel = context.WithTimeout(ctx, time.Second)
		} else {
			time.AfterFunc(time.Second, cancel)
		}
		var source io.Reader = bytes.NewReader(make([]byte, 1<<20))
		if mode == "slow-source" {
			source = io.MultiReader(source, slowReader{})
		}
		start := time.Now()
		_, err = c.PutObject(ctx, mode, source, client.WithCheckpoint(stalledFile{file, delay}))
		fmt.Printf("%.2f mode=%s error=%v\\n", time.Since(start).Seconds(), mode, err)
		cancel()
	}
}
'''

source = pathlib.Path(os.environ["CHAINSTORE_SOURCE"]).resolve()
with harness.Cluster(22000) as cluster:
    module = pathlib.Path(cluster.root, "program")
    module.mkdir()
    (module / "main.go").write_text(PROGRAM)
    (module / "go.sum").write_text((source / "go.sum").read_text())
    (module / "go.mod").write_text((source / "go.mod").read_text().replace("module github.com/rivenmoor/chainstore", "module program")
        + f"\nrequire github.com/rivenmoor/chainstore v0.0.0\nreplace github.com/rivenmoor/chainstore => {source}\n")
    subprocess.run(["go", "build", "-buildvcs=false", "-o", "program", "."], cwd=module, check=True)
    output = subprocess.check_output(["./program", "0s" if "--control" in sys.argv else "8s"], cwd=module, env=cluster.environment, text=True)
    print(f"expected each call to return within about 1.1 s, got:\n{output}", end="")
    sys.exit(int(any(float(line.split()[0]) > 2 for line in output.splitlines())))
