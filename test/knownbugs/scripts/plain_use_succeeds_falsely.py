#!/usr/bin/env python3
"""Commands that exit with 0 although the result is not what their user meant. The argument selects the case."""
import os, shlex, subprocess, sys, traceback
from pathlib import Path

import harness


def stores_failed_pipe(cluster: harness.Cluster) -> bool:
    command = f"{{ printf half; exit 1; }} | {shlex.quote(harness.BINARY)} append lab/pipe"
    subprocess.run(["sh", "-c", command], env=cluster.environment, check=False)
    return cluster.run_command("cat", "lab/pipe").stdout == b"half"


def merges_directories(cluster: harness.Cluster) -> bool:
    exit_codes = []
    for name in "first", "second":
        os.mkdir(f"{cluster.root}/{name}")
        Path(cluster.root, name, name).write_text(name)
        exit_codes.append(cluster.run_command("sync", name, "lab/run", "--assume-complete", "--settle", "0s", "--state-dir", name + "-state").returncode)
    assert exit_codes[0] == 0, exit_codes
    return exit_codes[1] == 0


if __name__ == "__main__":
    try:
        with harness.Cluster(24000, "--chains", "1") as started:
            is_shown = {"pipe": stores_failed_pipe, "merge": merges_directories}[sys.argv[1]](started)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(is_shown))
