#!/usr/bin/env python3
"""A read of one old segment hangs on the head's only log disk. The disk is `failed`, but the head stays, and a repeated keyed append never returns.

Needs root, FUSE and Go. --control hangs no read. With the argument server-1, the middle member has the fault instead.
"""
import glob, os, subprocess, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 25100))
SERVERS = ["server-0", "server-1", "server-2"]
FAULTY_SERVER = next((name for name in SERVERS if name in sys.argv), SERVERS[0])
# C56 allows 10 s for the detection, and P5 15 s after it.
DETECTION_SECONDS, APPEND_TIMEOUT_SECONDS = 20, 25
FILESYSTEM_SOURCE = r'''
// Mounts argument 1 at argument 2. While the file at argument 3 has "OPERATION SUBSTRING", that operation waits on the paths with that substring.
package main

import (
	"context"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

type node struct{ *fs.LoopbackNode }

func (n *node) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &node{child.(*fs.LoopbackNode)}
}

func (n *node) waitForRule(operation string) {
	for {
		rule, _ := os.ReadFile(os.Args[3])
		fields := strings.Fields(string(rule))
		if len(fields) != 2 || fields[0] != operation || !strings.Contains(n.Path(nil), fields[1]) {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (n *node) Open(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return n.LoopbackNode.Open(ctx, flags&^syscall.O_DIRECT)
}

func (n *node) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	return n.LoopbackNode.Create(ctx, name, flags&^syscall.O_DIRECT, mode, out)
}

func (n *node) Read(ctx context.Context, file fs.FileHandle, destination []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	n.waitForRule("read")
	return file.(fs.FileReader).Read(ctx, destination, offset)
}

func main() {
	root, err := fs.NewLoopbackRoot(os.Args[1])
	if err != nil {
		panic(err)
	}
	options := fuse.MountOptions{DirectMountStrict: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH, SyncRead: true}
	server, err := fs.Mount(os.Args[2], &node{root.(*fs.LoopbackNode)}, &fs.Options{MountOptions: options})
	if err != nil {
		panic(err)
	}
	server.Wait()
}
'''


def start_filesystem(cluster, directory):
    """Replace directory by a FUSE mount of its content, and return that process."""
    with open(cluster.root + "/filesystem.go", "w") as file:
        file.write(FILESYSTEM_SOURCE)
    subprocess.run(["go", "build", "-o", cluster.root + "/filesystem", file.name], cwd=os.environ["CHAINSTORE_SOURCE"], check=True)
    os.rename(directory, directory + ".backing")
    os.mkdir(directory)
    process = subprocess.Popen([cluster.root + "/filesystem", directory + ".backing", directory, cluster.root + "/rule"])
    harness.wait_until(lambda: os.listdir(directory))
    return process


def write_rule(cluster, rule):
    with open(cluster.root + "/rule", "w") as file:
        file.write(rule)


def repeat_append(cluster, blob, timeout_seconds):
    """Return the receipt, or None after an error or timeout_seconds."""
    command = [cluster.binary, "append", "lab", "--idempotency-key", "key-1", "--json"]
    try:
        result = subprocess.run(command, input=blob, capture_output=True, env=cluster.environment, timeout=timeout_seconds)
    except subprocess.TimeoutExpired:
        return None
    return result.stdout if result.returncode == 0 else None


def run_scenario(cluster, directory):
    for name in SERVERS:
        cluster.nodes[name]["command"] += ["--segment-size", "1MiB"]
    cluster.start_nodes(*SERVERS)
    time.sleep(5)
    harness.wait_until(lambda: b"1 healthy" in cluster.run_command("status").stdout, 90)
    blob = os.urandom(100_000)
    assert repeat_append(cluster, blob, 60)
    (segment,) = [path for path in glob.glob(directory + "/logs/*/*.log") if blob in open(path, "rb").read()]
    for _ in range(12):
        assert cluster.send_request("POST", "/v1/append/lab", os.urandom(300_000))[0] == 201
    time.sleep(3)
    descriptor = os.open(segment, os.O_RDONLY)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    os.close(descriptor)
    if "--control" not in sys.argv:
        write_rule(cluster, "read " + os.path.basename(segment))
    start = time.time()
    repeat_append(cluster, blob, DETECTION_SECONDS)  # It starts the read that hangs.
    time.sleep(max(0, start + DETECTION_SECONDS - time.time()))
    start = time.time()
    receipt = repeat_append(cluster, blob, APPEND_TIMEOUT_SECONDS)
    print(f"expected: the receipt within {APPEND_TIMEOUT_SECONDS} s, since two other members have the blob and the disk has hung for {DETECTION_SECONDS} s")
    print(f"got: receipt={receipt} after {time.time() - start:.1f} s")
    print(cluster.run_command("status").stdout.decode())
    return 0 if receipt else 1


def main():
    with harness.Cluster(BASE_PORT, "--chains", "1") as cluster:
        cluster.kill_nodes(*SERVERS)
        time.sleep(2)  # The remaining threads of each process must release its port and files.
        command = cluster.nodes[FAULTY_SERVER]["command"]
        directory = command[command.index("--data-dir") + 1]
        filesystem = start_filesystem(cluster, directory)
        try:
            return run_scenario(cluster, directory)
        finally:
            write_rule(cluster, "")
            cluster.stop_cluster()
            subprocess.run(["umount", "-l", directory])
            filesystem.kill()


if "HAS_MOUNT_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], dict(os.environ, HAS_MOUNT_NAMESPACE="1"))
try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
