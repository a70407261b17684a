#!/usr/bin/env python3
"""`sync --marker` of a run with 600,000 empty files is killed under a memory limit of 128 MiB, before it stores any name.

--control has 20,000 files.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import os, pathlib, re, subprocess, tempfile

import growth_harness, harness


def run_with_memory_limit(cluster, limit_mib, *arguments):
    """Run a command in a new version 1 memory cgroup. Return whether the kernel killed it for its memory."""
    parent = "/sys/fs/cgroup/memory" + re.search(r"(?m)^\d+:memory:(.*)$", open("/proc/self/cgroup").read())[1]
    cgroup = tempfile.mkdtemp(prefix="chainstore-client-", dir=parent)
    try:
        pathlib.Path(cgroup, "memory.limit_in_bytes").write_text(str(limit_mib << 20))
        result = subprocess.run(["sh", "-c", 'echo $$ >"$0"/cgroup.procs && exec "$@"', cgroup, harness.BINARY, *map(str, arguments)],
                                env=cluster.environment, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, timeout=400)
        is_killed = growth_harness.count_oom_kills(cgroup) > 0
        print(f"limit={limit_mib} MiB {' '.join(map(str, arguments))}: exit={result.returncode} is_oom_killed={is_killed} stderr={result.stderr[-200:]!r}", flush=True)
        assert is_killed or result.returncode == 0
        return is_killed
    finally:
        os.rmdir(cgroup)


def run_test(is_control):
    with harness.Cluster(int(os.environ.get("BASE_PORT", 26100)), "--chains", "1") as cluster, \
            tempfile.TemporaryDirectory(dir=growth_harness.select_disk_directory()) as directory:
        for well_index in range(20 if is_control else 600):
            well_directory = pathlib.Path(directory, "run/Images/plate-0001", f"well-{well_index:04}")
            well_directory.mkdir(parents=True)
            for field_index in range(1000):
                (well_directory / f"field-{field_index:04}_channel-1_z01.tiff").touch()
        pathlib.Path(directory, "run/DONE").touch()
        is_killed = run_with_memory_limit(cluster, 128, "sync", directory + "/run", "lab/run", "--marker", "DONE", "--settle", "1s", "--state-dir", directory + "/state")
        print(f"expected: is_killed=False\ngot:      is_killed={is_killed}")
        return int(is_killed)


if __name__ == "__main__":
    growth_harness.run_main(run_test)
