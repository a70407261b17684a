"""K22: a write that never had a receipt becomes a permanent data_lost range.

In an epoch of server-0 and server-1, only server-0 logs a write into a reservation. Both crash, one bit of that
copy flips, and server-1 is declared lost. server-0 and server-2 then form an epoch. With --control no bit flips.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import glob, json, os, signal, subprocess, sys, traceback

from harness import BINARY, Cluster, describe_result, wait_until

EXIT_UNWRITTEN = 4


def is_writable(cluster, is_provisional):
    result = cluster.run_command("status", "--json")
    chain = json.loads(result.stdout)["chains"][0] if result.returncode == 0 else {}
    return chain.get("writable") and len(chain["members"]) == 2 and bool(chain.get("provisional_seals")) == is_provisional


def find_segment(cluster, content):
    paths = glob.glob(cluster.nodes["server-0"]["data_directories"][0] + "/logs/*/*.log")
    return next((path for path in paths if content in open(path, "rb").read()), None)


def run_scenario(cluster):
    cluster.kill_nodes("server-2")
    wait_until(lambda: is_writable(cluster, False))
    content = os.urandom(8192)
    file = cluster.run_json("reserve", "lab1/a", len(content))["file"]
    cluster.signal_node("server-1", signal.SIGSTOP)
    process = subprocess.Popen([BINARY, "write", file, "0"], env=cluster.environment, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    cluster.restarted.append(process)
    process.stdin.write(content)
    process.stdin.close()
    path = wait_until(lambda: find_segment(cluster, content), 3)
    assert process.poll() is None
    process.kill()
    cluster.kill_nodes("server-0", "server-1")
    if "--control" not in sys.argv:
        with open(path, "r+b") as segment:
            segment.seek(segment.read().find(content) + 100)
            segment.write(bytes([content[100] ^ 1]))
    cluster.start_nodes("server-0", "server-2")
    wait_until(lambda: is_writable(cluster, True))
    cluster.run_json("admin", "declare-lost", "server", "server-1", "--accept-data-loss", "--json")
    wait_until(lambda: is_writable(cluster, False))
    read = cluster.run_command("read", file, 0, len(content), "--timeout", "5s")
    print("expected: the range, which has no receipt, reads as its bytes or as unwritten")
    print(f"got:      read: exit={read.returncode} stderr={read.stderr[:200]!r}")
    print("          write again:", describe_result(cluster.run_command("write", file, 0, "--timeout", "5s", data=content)))
    print("          cat: exit", cluster.run_command("cat", "lab1/a", "--timeout", "5s").returncode)
    return read.stdout != content and read.returncode != EXIT_UNWRITTEN


if __name__ == "__main__":
    try:
        with Cluster(int(os.environ.get("BASE_PORT", 10260)), "--chains", "1") as cluster:
            has_bug = run_scenario(cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(1 if has_bug else 0)
