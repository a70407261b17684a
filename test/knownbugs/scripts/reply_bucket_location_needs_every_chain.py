#!/usr/bin/env python3
"""While one chain is down, minio-go without a region must still read the objects of the other chain (P1, S1).

--control gives minio-go a region, so it sends no GetBucketLocation. Exit code: 1 bug, 0 no bug, 2 setup failure.
"""
import os, subprocess, sys, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 23500))
READER_SOURCE = """package main
import ("context"; "io"; "log"; "os"; "github.com/minio/minio-go/v7"; "github.com/minio/minio-go/v7/pkg/credentials")
func main() {
	store, err := minio.New(os.Args[1], &minio.Options{Region: os.Args[2], Creds: credentials.NewStaticV4("key", "secret", ""), MaxRetries: 1})
	if err != nil { log.Fatal(err) }
	object, err := store.GetObject(context.Background(), "lab", os.Args[3], minio.GetObjectOptions{})
	if err != nil { log.Fatal(err) }
	if _, err := io.Copy(os.Stdout, object); err != nil { log.Fatal(err) }
}
"""


def run_test(is_control: bool) -> int:
    with harness.Cluster(BASE_PORT, "--chains", "2", "--s3") as cluster:
        reader = cluster.root + "/reader"
        with open(reader + ".go", "w") as file:
            file.write(READER_SOURCE)
        subprocess.run(["go", "build", "-o", reader, reader + ".go"], cwd=os.environ["CHAINSTORE_SOURCE"], check=True)
        keys = [f"object-{index}" for index in range(8)]
        for key in keys:
            assert cluster.run_command("put", "-", "lab/" + key, data=b"content").returncode == 0
        cluster.kill_nodes("server-3", "server-4", "server-5")
        key = next(key for key in keys if cluster.run_command("get", "lab/" + key, "-", "--timeout", "1s").stdout == b"content")
        result = subprocess.run([reader, cluster.nodes["server-0"]["s3_address"], "us-east-1" if is_control else "", key], capture_output=True, timeout=120)
        print(f"GetObject of {key}, which `get` reads: expected b'content', got {harness.describe_result(result)}")
        return int(result.stdout != b"content")


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
