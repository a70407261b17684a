"""With a log disk of three packs, appends took over 15 s while a server is repaired under 100 MB/s.

The same load must first pass without repair. The emulated disks need over 20 GB of memory.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
from scenarios import is_late_step, run_diskbench, run_script

FLAGS = ("-duration", "50s", "-data-size", "8GB", "-pack-size", "1GiB", "-log-size", "3GiB")


def run_scenario() -> bool:
    assert not is_late_step(run_diskbench(*FLAGS, "ingest")[0]), "this machine does not sustain the load without repair"
    return is_late_step(run_diskbench(*FLAGS, "repair")[0])


if __name__ == "__main__":
    run_script(run_scenario)
