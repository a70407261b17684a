#!/usr/bin/env python3
"""One unreadable block of another lab makes every pass of sync --runs read and compare all stored runs.

--control damages nothing. Exits with 1 while the bug exists, 0 without it, and 2 if the setup failed.
"""
import glob, os, pathlib, sys, time, traceback

import harness

SERVERS = "server-0", "server-1", "server-2"
SYNC_ARGUMENTS = "sync", "data", "lab1/sequencer", "--runs", "--marker", "DONE", "--settle", "0s", "--state-dir", "state"
RUN_COUNT = 12


def create_run(directory, size_bytes):
    directory.mkdir(parents=True)
    (directory / "reads.bin").write_bytes(os.urandom(size_bytes))
    (directory / "DONE").touch()


def main():
    with harness.Cluster(24000, "--chains", "1") as cluster:
        content = os.urandom(200_000)
        assert cluster.run_command("append", "lab2/other", data=content).returncode == 0
        for index in range(RUN_COUNT):
            create_run(pathlib.Path(cluster.root, f"data/run-{index:02}"), 10 << 20)
        harness.wait_until(lambda: cluster.run_command(*SYNC_ARGUMENTS).returncode == 0)
        cluster.kill_nodes(*SERVERS)
        for path in [] if "--control" in sys.argv else glob.glob(cluster.directory + "/server-*/disk-0/logs/*/*.log"):
            with open(path, "r+b") as segment:
                if (offset := segment.read(8 << 20).find(content[100_000:100_064])) >= 0:
                    segment.seek(offset)
                    segment.write(bytes([content[100_000] ^ 1]))
        cluster.start_nodes(*SERVERS)
        harness.wait_until(lambda: cluster.run_command("ls", "lab1/").returncode == 0)
        print("verify exit:", cluster.run_command("verify").returncode)
        # The first pass may compare the runs once. The later ones follow no change at all.
        for index in range(3):
            start_time = time.monotonic()
            result = cluster.run_command(*SYNC_ARGUMENTS)
            assert result.returncode == 0, harness.describe_result(result)
            reread_count = result.stdout.count(b"stored: run")
            print(f"pass {index}: {reread_count} of {RUN_COUNT} unchanged runs were read again, in {time.monotonic() - start_time:.2f} s")
        return reread_count > 0


if __name__ == "__main__":
    try:
        sys.exit(int(main()))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
