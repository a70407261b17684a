"""After a 2 s pause of all servers, appends can take over 15 s if the processor is saturated.

It runs the case pause-all/links-2s of TestScenarioAtALimit with the race detector, on one core that it shares with busy loops.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import os
import subprocess
import tempfile

from scenarios import has_late_appends, run_script

BUSY_LOOP_COUNT = 8


def run_scenario() -> bool:
    with tempfile.TemporaryDirectory() as directory:
        binary = directory + "/chainstore"
        subprocess.run(["go", "-C", os.environ["CHAINSTORE_SOURCE"], "build", "-race", "-o", binary, "./cmd/chainstore"], check=True)
        os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
        busy_loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(BUSY_LOOP_COUNT)]
        try:
            return has_late_appends(binary, "pause-all", "links-2s", "--duration", "4s", "--chains", "3", "--connections", "40")
        finally:
            for process in busy_loops:
                process.kill()


if __name__ == "__main__":
    run_script(run_scenario)
