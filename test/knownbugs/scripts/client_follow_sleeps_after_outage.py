"""After an outage of T seconds, `cat --follow` does not poll for 4 * T seconds.

All servers of one chain are paused for 10 s. Once the cluster is healthy again, a blob is appended and
acknowledged. --control leaves the pause out.
"""
import os, select, signal, subprocess, sys, time, traceback
import harness

OUTAGE_SECONDS = 10
MAX_DELAY_SECONDS = 15


def read_output(process, timeout):
    return os.read(process.stdout.fileno(), 100) if select.select([process.stdout], [], [], timeout)[0] else None


def run_test(is_control):
    with harness.Cluster(int(os.environ.get("BASE_PORT", 13000)), "--chains", "2") as cluster:
        cluster.run_json("append", "lab/camera", data=b"first")
        follower = subprocess.Popen([cluster.binary, "cat", "lab/camera", "--follow"], stdout=subprocess.PIPE, env=cluster.environment)
        try:
            assert read_output(follower, 10) == b"first"
            servers = [] if is_control else ["server-3", "server-4", "server-5"]
            for name in servers:
                cluster.signal_node(name, signal.SIGSTOP)
            time.sleep(OUTAGE_SECONDS)
            for name in servers:
                cluster.signal_node(name, signal.SIGCONT)
            harness.wait_until(lambda: cluster.run_command("cat", "lab/camera").stdout == b"first")
            time.sleep(3)
            cluster.run_json("append", "lab/camera", data=b"second")
            receipt_time = time.time()
            assert cluster.run_command("cat", "lab/camera").stdout == b"firstsecond"
            print(f"a new cat returned the blob {time.time() - receipt_time:.1f} s after its receipt")
            output = read_output(follower, 90)
            delay = time.time() - receipt_time
            print(f"expected: the follower prints b'second' within {MAX_DELAY_SECONDS} s of the receipt (usually 0.5 s)")
            print(f"got:      {output!r} after {delay:.1f} s")
            return 0 if output == b"second" and delay < MAX_DELAY_SECONDS else 1
        finally:
            follower.kill()
            follower.wait()


if __name__ == "__main__":
    try:
        sys.exit(run_test("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
