"""One flipped bit in one of three registry nodes stops a chain's epoch changes (P5, C28, O21, O27).

A rolling restart of the two other nodes makes every server prefer registry-0. Servers detect the damage
by its checksum, but never ask another node. --control leaves the database intact.
"""
import os, re, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 17760))


def run_test(is_control):
    with harness.Deployment(BASE_PORT) as cluster:
        cluster.run_json("append", "lab/stream", "--json", data=b"blob")
        reason = cluster.run_command("epochs", 0).stdout.splitlines()[-1].rsplit(b"  ", 1)[1]
        for name in ("registry-1", "registry-2"):
            cluster.kill_nodes(name)
            time.sleep(8)
            cluster.start_nodes(name)
            harness.wait_until(lambda: cluster.run_command("status").stdout.count(b":voter") == 3)
        with open(f"{cluster.root}/data/registry-0/etcd/member/snap/db", "r+b") as file:
            # A free page may hold an unused copy of the entry.
            offsets = [match.start() for match in re.finditer(re.escape(reason), file.read())]
            assert offsets, f"the database has no projection with reason={reason!r}"
            for offset in [] if is_control else offsets:
                os.pwrite(file.fileno(), bytes([reason[0] ^ 1]), offset)
        cluster.kill_nodes("localhost-s2")
        start_time = time.time()
        result = cluster.run_command("append", "lab/stream", "--timeout", "40s", data=b"blob")
        elapsed_seconds = time.time() - start_time
        print(cluster.run_command("status").stdout.decode())
        print("expected: the append succeeds within 15 s of the crash of one server")
        print(f"got:      after {elapsed_seconds:.1f} s, {harness.describe_result(result)}")
        return int(result.returncode != 0 or elapsed_seconds > 15)


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
