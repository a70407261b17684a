"""A simulated backlog on hard disks outlasts its time limit."""
import os
import subprocess
import sys

test_name, expected_message = "TestBacklogOnHardLogDisksDrainsInTime", "P5: "
command = ["go", "-C", os.environ["CHAINSTORE_SOURCE"], "test", "-count=1", "-tags=long", "./internal/testing/simulation", "-run", test_name, "-open-bugs"]
result = subprocess.run(command, capture_output=True, text=True)
violations = [line for line in result.stdout.splitlines() if expected_message in line]
assert violations or result.returncode == 0, result.stdout + result.stderr
print(*violations[:10], sep="\n")
sys.exit(1 if violations else 0)
