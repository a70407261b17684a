"""`read` (Client.ReadTo) writes a part of a range that is not wholly written.

A range of at most 4 MiB that crosses a multiple of 16 MiB is sent as two requests, without the
preceding check. --control uses the same layout around 8 MiB, which is not such a multiple.
"""
import os, sys, traceback
import harness

MIB = 1 << 20


def check_read(cluster, description, file, offset, length):
    result = cluster.run_command("read", file, offset, length)
    print(f"{description}: read offset={offset} length={length}")
    print("  expected: exit=4 stdout_bytes=0")
    print(f"  got:      exit={result.returncode} stdout_bytes={len(result.stdout)} stderr={result.stderr[:60]!r}")
    return result.returncode == 4 and not result.stdout


def run_test(is_control):
    boundary = 8 * MIB if is_control else 16 * MIB
    with harness.Cluster(int(os.environ.get("BASE_PORT", 13000)), "--chains", "1") as cluster:
        receipts = [cluster.run_json("append", "lab/camera", data=os.urandom(MIB)) for _ in range(boundary // MIB + 1)]
        assert len({receipt["file"] for receipt in receipts}) == 1
        results = [check_read(cluster, "appends, range ends 1 byte after the file", receipts[0]["file"], boundary - MIB, 2 * MIB + 1)]
        reservation = cluster.run_json("reserve", "lab/holes", 32 * MIB)
        cluster.run_json("write", reservation["file"], boundary - 4096, data=os.urandom(4096))
        results.append(check_read(cluster, "reservation, second half is a hole", reservation["file"], boundary - 4096, 8192))
    return 0 if all(results) else 1


if __name__ == "__main__":
    try:
        sys.exit(run_test("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
