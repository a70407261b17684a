"""With the log on an emulated hard disk, appends take over 15 s after 8 s at twice the load of 7,500 a second.

The surge occurs once while the log extends its files, and once while it overwrites them. The disks keep about 9 GB of payload in memory.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import shlex

from harness import BINARY
from scenarios import is_late_step, run_diskbench, run_script


def run_scenario() -> bool:
    surge_command = f"sleep 4; {shlex.quote(BINARY)} bench --json --connections 450 --rate 7500 --duration 8s --verify-every 10000"
    return any([is_late_step(step) for step in run_diskbench("-duration", "35s", "-hook", surge_command, "no-ssd")])


if __name__ == "__main__":
    run_script(run_scenario)
