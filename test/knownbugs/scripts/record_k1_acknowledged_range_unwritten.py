"""K1: an acknowledged range reads as unwritten and accepts other bytes.

All members crash within 20 ms of the commit, before the head logs its watermark, and the same 4 KiB sector
of the batch then reads as zeros on each. With --truncate, each loses the last sector of its file instead.
With --control, the crash comes after the watermark was logged; the range must then read as data_lost.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import glob, os, signal, sys, time, traceback

from harness import Cluster, describe_result, wait_until

IS_CONTROL = "--control" in sys.argv
SERVERS = ["server-0", "server-1", "server-2"]
SECTOR_BYTES = 4096
EXIT_UNWRITTEN = 4


def find_segment(cluster, server, marker):
    """Return the path of the segment that contains marker, the marker's offset and the segment's size."""
    for path in glob.glob(cluster.nodes[server]["data_directories"][0] + "/logs/*/*.log"):
        content = open(path, "rb").read()
        if marker in content:
            return path, content.find(marker), len(content.rstrip(b"\0"))
    raise AssertionError(f"{server} has no segment with the marker")


def write_and_stop_servers(cluster):
    """Return the file and content of an acknowledged write, with every server stopped."""
    for attempt in range(20):
        content = os.urandom(16 << 10)
        file = cluster.run_json("reserve", f"lab1/a{attempt}", len(content))["file"]
        status, _, receipt = cluster.send_request("PUT", f"/v1/files/{file}?offset=0", content)
        time.sleep(0.5 if IS_CONTROL else 0)
        for server in SERVERS:
            cluster.signal_node(server, signal.SIGSTOP)
        assert status == 201, receipt
        time.sleep(0.1)
        ends = [find_segment(cluster, server, content[-32:]) for server in SERVERS]
        is_last_batch = all(size - offset < SECTOR_BYTES for _, offset, size in ends)
        # A fix may log a further batch before every receipt, so the last attempt goes on regardless.
        if IS_CONTROL or is_last_batch or attempt == 19:
            print("receipt:", receipt.decode().strip())
            return file, content
        for server in SERVERS:
            cluster.signal_node(server, signal.SIGCONT)


def run_scenario(cluster):
    file, content = write_and_stop_servers(cluster)
    cluster.kill_nodes(*SERVERS)
    for server in SERVERS:
        path, offset, size = find_segment(cluster, server, content[8192:8224])
        with open(path, "r+b") as segment:
            if "--truncate" in sys.argv:
                segment.truncate((size - 1) // SECTOR_BYTES * SECTOR_BYTES)
            else:
                segment.seek(offset // SECTOR_BYTES * SECTOR_BYTES)
                segment.write(bytes(SECTOR_BYTES))
            os.fsync(segment.fileno())
    cluster.start_nodes(*SERVERS)
    wait_until(lambda: cluster.run_command("append", "lab1/probe", "--timeout", "2s", data=b"x").returncode == 0)
    first_read = cluster.run_command("read", file, 0, len(content), "--timeout", "5s")
    other = os.urandom(len(content))
    second_write = cluster.run_command("write", file, 0, "--timeout", "5s", data=other)
    second_read = cluster.run_command("read", file, 0, len(content), "--timeout", "5s")
    print("expected: the read returns the bytes or fails with data_lost, and a second write fails")
    print(f"got:      read: exit={first_read.returncode} stderr={first_read.stderr[:200]!r}")
    print("          second write:", describe_result(second_write))
    print("          the receipt's range now has other bytes:", second_read.stdout == other)
    return first_read.returncode == EXIT_UNWRITTEN or second_write.returncode == 0


if __name__ == "__main__":
    try:
        with Cluster(int(os.environ.get("BASE_PORT", 10120)), "--chains", "1") as cluster:
            has_bug = run_scenario(cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(1 if has_bug else 0)
