"""A read that fails for lack of descriptors marks an intact batch as damaged, and its segment is rewritten.

--control leaves the descriptor limit alone.
"""
import glob, os, resource, sys, time, traceback

import harness
from disk_faults import append_blob, get_server_status, is_healthy

SERVERS = ["server-0", "server-1", "server-2"]


def run_scenario(is_control):
    name = "server-2"
    with harness.Cluster(int(os.environ.get("BASE_PORT", 11500)), "--chains", "1") as cluster:
        harness.wait_until(lambda: is_healthy(cluster))
        blobs = [os.urandom(100_000) for _ in range(20)]
        receipts = [append_blob(cluster, blob) for blob in blobs]
        # This opens the connections that the read below needs, and no segment.
        for _ in range(8):
            cluster.send_request("GET", "/v1/files/" + receipts[0]["file"], headers={"Range": "bytes=900000000-900099999"})
        pattern = f"{cluster.directory}/{name}/disk-0/logs/*/*.log"
        segments_before = glob.glob(pattern)
        pid = cluster.nodes[name]["pid"]
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        if not is_control:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        offset, length = receipts[5]["offset"], receipts[5]["length"]
        status, _, body = cluster.send_request("GET", "/v1/files/" + receipts[5]["file"], headers={"Range": f"bytes={offset}-{offset + length - 1}"})
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        time.sleep(4)
        error_count = get_server_status(cluster, name)["counters"]["checksum_errors"]
        is_rewritten = glob.glob(pattern) != segments_before
        print(f"read: status={status} is_correct={body == blobs[5]}")
        print(f"expected: checksum_errors=0 is_rewritten=False; got: checksum_errors={error_count} is_rewritten={is_rewritten}")
        print("".join(line for line in open(f"{cluster.directory}/logs/{name}.log") if "log range is damaged" in line), end="")
        return int(error_count > 0 or is_rewritten)


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
