#!/usr/bin/env python3
"""Commands that succeed although the result is not what their user meant. The argument selects the case."""
import http.client, os, shlex, shutil, subprocess, sys, traceback
from pathlib import Path

import harness

# The options of the URL that version 3.1205.0 of the JavaScript SDK presigns for `Body: ""`. A cluster without TLS needs no signature.
EMPTY_BODY_QUERY = "x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-sdk-checksum-algorithm=CRC32&x-id=PutObject"


def stores_failed_pipe(cluster: harness.Cluster) -> bool:
    command = f"{{ printf half; exit 1; }} | {shlex.quote(harness.BINARY)} append lab/pipe"
    subprocess.run(["sh", "-c", command], env=cluster.environment, check=False)
    return cluster.run_command("cat", "lab/pipe").stdout == b"half"


def merges_directories(cluster: harness.Cluster) -> bool:
    exit_codes = []
    for name in "first", "second":
        os.mkdir(f"{cluster.root}/{name}")
        Path(cluster.root, name, name).write_text(name)
        Path(cluster.root, name, "settings").write_text("equal")
        exit_codes.append(cluster.run_command("sync", name, "lab/run", "--assume-complete", "--settle", "0s", "--state-dir", name + "-state").returncode)
    assert exit_codes[0] == 0, exit_codes
    return exit_codes[1] == 0


def uses_other_cluster(cluster: harness.Cluster) -> bool:
    first_id = cluster.description["cluster_id"]
    cluster.stop_cluster()
    cluster.directory += "-other"
    cluster.start_cluster()
    assert cluster.environment.pop("CHAINSTORE_CLUSTER_ID") != first_id
    assert cluster.run_command("append", "lab/blob", "--cluster-id", first_id, "--timeout", "2s", data=b"x").returncode != 0
    return cluster.run_command("append", "lab/blob", data=b"x").returncode == 0


def accepts_content_for_empty_body(cluster: harness.Cluster) -> bool:
    connection = http.client.HTTPConnection(cluster.nodes["server-0"]["s3_address"], timeout=40)
    connection.request("PUT", "/lab/empty?" + EMPTY_BODY_QUERY, b"content")
    return connection.getresponse().status == 200


def misses_writer_of_host(cluster: harness.Cluster) -> bool:
    """The container's root is an overlay, and this process keeps a file of its first layer open."""
    os.mkdir(layer := cluster.root + "/layer")
    os.mkdir(root := cluster.root + "/root")
    shutil.copy(harness.BINARY, layer + "/chainstore")
    libraries = [word for word in subprocess.run(["ldd", harness.BINARY], capture_output=True, text=True, check=False).stdout.split() if word.startswith("/")]
    for path in libraries:
        os.makedirs(layer + os.path.dirname(path), exist_ok=True)
        shutil.copy(path, layer + path)
    os.makedirs(cluster.root + "/base/proc")
    command = f"mount -t overlay -o lowerdir={layer}:{cluster.root}/base overlay {root} && mount -t proc proc {root}/proc && exec chroot {root} /chainstore put /reads lab/reads"
    with open(layer + "/reads", "wb", buffering=0) as writer:
        writer.write(b"half")
        result = subprocess.run(["unshare", "--mount", "--pid", "--fork", "sh", "-c", command], env=cluster.environment, capture_output=True, text=True, check=False)
    assert result.returncode == 0 or "open" in result.stderr, result.stderr
    return result.returncode == 0


def finds_absent_bucket(cluster: harness.Cluster) -> bool:
    import s3fs
    cluster.kill_nodes("server-3", "server-4", "server-5")
    settings = {"read_timeout": 15, "retries": {"total_max_attempts": 1}}
    filesystem = s3fs.S3FileSystem(endpoint_url="http://" + cluster.nodes["server-0"]["s3_address"], key="key", secret="secret", config_kwargs=settings, client_kwargs={"region_name": "us-east-1"})
    filesystem.retries = 1
    return bool(filesystem.exists("absent"))


CASES = {"pipe": stores_failed_pipe, "merge": merges_directories, "takeover": uses_other_cluster, "presigned": accepts_content_for_empty_body,
         "container": misses_writer_of_host, "bucket": finds_absent_bucket}

if __name__ == "__main__":
    try:
        with harness.Cluster(24000, "--chains", "2" if sys.argv[1] == "bucket" else "1", "--s3") as started:
            is_shown = CASES[sys.argv[1]](started)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(is_shown))
