"""After a 2 s pause of all servers at 90% of their CPU capacity, appends are late.

It runs `chainstore scenario pause-all cpu-2s`, which writes up to 25 GB. Other load on the machine distorts the result.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
from harness import BINARY
from scenarios import has_late_appends, run_script

if __name__ == "__main__":
    run_script(lambda: has_late_appends(BINARY, "pause-all", "cpu-2s"))
