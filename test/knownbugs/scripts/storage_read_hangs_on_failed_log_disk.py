"""A read that is in flight when a log disk of the tail hangs is never answered, although the disk is failed and repaired after 10 s.

The disk is ext4 on a loop device, whose image is served by bindfs (a Debian package). Stopping bindfs hangs the device.
Needs root. --control configures that disk as an archive disk, where such reads go to a peer.
"""
import concurrent.futures, glob, os, signal, subprocess, sys, time, traceback

import harness
from disk_faults import append_blob, get_server_status, is_healthy

SERVERS = ["server-0", "server-1", "server-2"]

CLIENT_TIMEOUT = 5
ROUND_COUNT = 8


def drop_cached_pages(directory):
    for path in glob.glob(directory + "/logs/*/*"):
        descriptor = os.open(path, os.O_RDONLY)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        os.close(descriptor)


def read_blob(cluster, receipt):
    return cluster.run_command("read", receipt["file"], receipt["offset"], receipt["length"], "--timeout", f"{CLIENT_TIMEOUT}s")


def run_attempt(is_control):
    """Return None unless the first disk has the segment and not the catalog."""
    name, bindfs = "server-2", None
    with harness.Cluster(int(os.environ.get("BASE_PORT", 11540)), "--chains", "1", "--disks", "3") as cluster:
        node = cluster.nodes[name]
        directory = node["data_directories"][0]
        backing, passthrough = directory + "-backing", directory + "-passthrough"
        try:
            harness.wait_until(lambda: is_healthy(cluster))
            blobs = [os.urandom(2 << 20) for _ in range(12)]
            receipts = [append_blob(cluster, blob) for blob in blobs]
            if not glob.glob(directory + "/logs/*/*.log") or glob.glob(directory + "/catalog-*"):
                return None
            cluster.kill_nodes(name)
            os.rename(directory, directory + "-content")
            for path in (directory, backing, passthrough):
                os.mkdir(path)
            subprocess.run(["truncate", "-s", "400M", backing + "/image"], check=True)
            subprocess.run(["mkfs.ext4", "-q", "-d", directory + "-content", backing + "/image"], check=True)
            bindfs = subprocess.Popen(["bindfs", "-f", "-o", "direct_io", backing, passthrough])
            harness.wait_until(lambda: os.path.ismount(passthrough))
            subprocess.run(["mount", "-o", "loop,noatime", passthrough + "/image", directory], check=True)
            node["command"].remove("--format-empty")
            node["command"] += ["--scrub-rate", "0"]
            if is_control:
                node["command"][node["command"].index(directory) - 1] = "--archive-dir"
            cluster.start_nodes(name)
            time.sleep(3)
            harness.wait_until(lambda: is_healthy(cluster))
            assert cluster.run_json("status", "--json")["chains"][0]["members"][-1]["name"] == name

            def read_byte(offset):
                return cluster.send_request("GET", "/v1/files/" + receipts[0]["file"], headers={"Range": f"bytes={offset}-{offset}"})[0]

            # Reads take another path while the disk counts as a hard disk, so each round first shows that it is fast.
            for _ in range(ROUND_COUNT):
                with concurrent.futures.ThreadPoolExecutor(len(blobs)) as pool:
                    for _ in range(4):
                        assert set(pool.map(read_byte, range(0, len(blobs) * len(blobs[0]), 192 << 10))) == {206}
                        drop_cached_pages(directory)
                    bindfs.send_signal(signal.SIGSTOP)
                    start_time = time.time()
                    futures = [pool.submit(read_blob, cluster, receipt) for receipt in receipts]
                    if concurrent.futures.wait(futures, 25).not_done:
                        status = get_server_status(cluster, name)
                        print(f"after 25 s: disks={[disk['state'] for disk in status['disks']]} missing_bytes={status['missing_bytes']}")
                failures = [future.result() for future, blob in zip(futures, blobs) if future.result().stdout != blob]
                print(f"expected: {len(blobs)} reads get their blobs from a peer; got: {len(failures)} failed, "
                      f"and the last ended after {time.time() - start_time:.0f} s with --timeout {CLIENT_TIMEOUT}s")
                if failures:
                    print("  " + failures[0].stderr.decode().strip())
                    return 1
                bindfs.send_signal(signal.SIGCONT)
                time.sleep(1)
            return 0
        finally:
            if bindfs:
                bindfs.send_signal(signal.SIGCONT)
                cluster.stop_cluster()
                subprocess.run(["umount", directory])
                subprocess.run(["umount", "-l", passthrough])
                bindfs.kill()


def run_scenario(is_control):
    if "HAS_MOUNT_NAMESPACE" not in os.environ:
        os.environ["HAS_MOUNT_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])
    for _ in range(40):
        if (exit_code := run_attempt(is_control)) is not None:
            return exit_code
    raise RuntimeError("the first disk had the catalog or no segment in 40 attempts")


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
