"""With a slow consumer, `cat --position-file` repeats far more than one second of blobs after SIGKILL.

The consumer reads 10 blobs of 400 bytes per second for 8 s. --control reads everything at once.
"""
import concurrent.futures, os, subprocess, sys, time, traceback
import harness

BLOB_BYTES, BLOB_COUNT = 400, 500


def run_test(is_control):
    with harness.Cluster(int(os.environ.get("BASE_PORT", 13000)), "--chains", "1") as cluster:
        with concurrent.futures.ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda index: cluster.run_json("append", "lab/camera", data=b"%0*d" % (BLOB_BYTES, index)), range(BLOB_COUNT)))
        arguments = ["cat", "lab/camera", "--position-file", cluster.root + "/position.json"]
        process = subprocess.Popen([cluster.binary, *arguments], stdout=subprocess.PIPE, env=cluster.environment)
        receive_times = {}
        for _ in range(BLOB_COUNT if is_control else 80):
            receive_times[process.stdout.read(BLOB_BYTES)] = time.time()
            time.sleep(0 if is_control else 0.1)
        time.sleep(2 if is_control else 0)
        kill_time = time.time()
        process.kill()
        process.wait()
        result = cluster.run_command(*arguments)
        assert result.returncode == 0, result.stderr
        blobs = [result.stdout[start:start + BLOB_BYTES] for start in range(0, len(result.stdout), BLOB_BYTES)]
        ages = [kill_time - receive_times[blob] for blob in blobs if blob in receive_times]
        print("expected: no repeated blob was consumed more than about 1 s before SIGKILL")
        print(f"got:      {len(ages)} of {len(receive_times)} consumed blobs repeated, the oldest from {max(ages, default=0):.1f} s before SIGKILL")
        return 1 if max(ages, default=0) > 2 else 0


if __name__ == "__main__":
    try:
        sys.exit(run_test("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
