//go:build exclusive

package main

import (
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// reserveBasePort returns the first of 32 loopback ports below the ephemeral range. Like
// the other tests' clusters, it marks them as taken with a UDP socket on the first one.
func reserveBasePort(t *testing.T) string {
	t.Helper()
	const firstPort, blockSize, blockCount = 14336, 32, 512
	for _, block := range rand.Perm(blockCount) {
		port := strconv.Itoa(firstPort + block*blockSize)
		socket, err := net.ListenPacket("udp", "127.0.0.1:"+port)
		if err == nil {
			t.Cleanup(func() { socket.Close() })
			return port
		}
	}
	t.Fatalf("all %d port blocks are taken", blockCount)
	return ""
}

func TestShortRunKeepsEveryPromise(t *testing.T) {
	directory := t.TempDir()
	binary := filepath.Join(directory, "chainstore")
	if output, err := exec.Command("go", "build", "-o", binary, "github.com/rivenmoor/chainstore/cmd/chainstore").CombinedOutput(); err != nil {
		t.Fatalf("build chainstore: %v\n%s", err, output)
	}
	seed := strconv.Itoa(rand.IntN(1 << 30))
	var report strings.Builder
	err := runCommand(t.Context(), []string{
		"run", "--binary", binary, "--dir", filepath.Join(directory, "run"), "--seed", seed,
		"--workers", "6", "--bytes-per-second", "2000000", "--burst-bytes", "16000000",
		"--episodes", "pause-heads,crash-after-receipt,kill-server,empty-disk,kill-archiving-chain,lose-archive-disk,flip-pack-bits,overload,scans,kill-head-in-handover",
		"--server-flags", "--pack-size=1MiB,--segment-size=1MiB", "--", "--s3", "--archive-disks", "2", "--base-port", reserveBasePort(t),
	}, &report)
	t.Logf("seed=%s\n%s", seed, &report)
	if err != nil {
		t.Fatal(err)
	}
	if strings.Contains(report.String(), "UNTESTED") {
		t.Error("a promise has no assertion")
	}
}
