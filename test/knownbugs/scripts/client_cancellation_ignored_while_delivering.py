"""ReadTo and Cat go on delivering their whole read-ahead after their context has ended.

SIGTERM cancels the context of `read` and of `cat --follow`. The consumer of stdout takes 8 MB/s,
so one piece of 4 MiB takes 0.5 s. --control sends the signal to a command with a fast consumer.
"""
import os, signal, subprocess, sys, time, traceback
import harness

MIB = 1 << 20
MAX_DELAY_SECONDS = 1.5


def check_cancellation(cluster, arguments, bytes_per_second):
    process = subprocess.Popen([cluster.binary, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=cluster.environment)
    assert len(process.stdout.read(96 * MIB)) == 96 * MIB
    time.sleep(0.5)
    process.send_signal(signal.SIGTERM)
    signal_time, late_bytes = time.time(), 0
    while data := process.stdout.read(64 << 10):
        late_bytes += len(data)
        time.sleep(max(0, signal_time + late_bytes / bytes_per_second - time.time()))
    process.wait()
    delay = time.time() - signal_time
    print(f"{arguments[0]}\n  expected: an exit within {MAX_DELAY_SECONDS} s of SIGTERM (100 ms and the write in progress)")
    print(f"  got:      exit {process.returncode} after {delay:.1f} s and {late_bytes / MIB:.0f} MiB of further output")
    return delay < MAX_DELAY_SECONDS


def run_test(is_control):
    with harness.Cluster(int(os.environ.get("BASE_PORT", 13000)), "--chains", "1") as cluster:
        blob = os.urandom(2 * MIB)
        file = [cluster.run_json("append", "lab/camera", data=blob) for _ in range(96)][0]["file"]
        bytes_per_second = 1e12 if is_control else 8e6
        commands = [["read", file, 0, 192 * MIB], ["cat", "lab/camera", "--follow"]]
        return 0 if all([check_cancellation(cluster, arguments, bytes_per_second) for arguments in commands]) else 1


if __name__ == "__main__":
    try:
        sys.exit(run_test("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
