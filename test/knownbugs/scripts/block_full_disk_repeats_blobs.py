#!/usr/bin/env python3
"""`cat --position-file` repeats blobs after a full disk if the position file is on the same filesystem as the output.

--control keeps the position file on another filesystem.
"""
import os, subprocess, sys, traceback

import disk_faults, harness


def run_scenario(is_control: bool) -> int:
    disk_faults.enter_mount_namespace()
    with harness.Cluster(int(os.environ.get("BASE_PORT", 22500)), "--chains", "1") as cluster:
        harness.wait_until(lambda: disk_faults.is_healthy(cluster))
        blobs = [os.urandom(4096) for _ in range(100)]
        for blob in blobs:
            assert cluster.send_request("POST", "/v1/append/lab/instrument", blob)[0] == 201
        output_directory = cluster.root + "/output"
        os.mkdir(output_directory)
        disk_faults.run_tool("mount", "-t", "tmpfs", "-o", "size=256k", "tmpfs", output_directory)
        try:
            position_path = (cluster.root if is_control else output_directory) + "/position"

            def run_cat() -> int:
                with open(output_directory + "/data", "ab") as output:
                    return subprocess.run([cluster.binary, "cat", "lab/instrument", "--position-file", position_path], stdout=output, env=cluster.environment).returncode

            assert run_cat() != 0
            disk_faults.run_tool("mount", "-t", "tmpfs", "-o", "remount,size=4m", "tmpfs", output_directory)
            assert run_cat() == 0
            with open(output_directory + "/data", "rb") as file:
                actual = file.read()
        finally:
            disk_faults.run_tool("umount", output_directory)
        print(f"expected: each blob once; got {sum(actual.count(blob) > 1 for blob in blobs)} of {len(blobs)} twice")
        return int(actual != b"".join(blobs))


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
