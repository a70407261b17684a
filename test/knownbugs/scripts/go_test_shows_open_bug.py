"""Run a Go test that reports its bug with the prefix "open bug: ". The arguments are its package and its name."""
import os, subprocess, sys

package, test_name = sys.argv[1:]
command = ["go", "-C", os.environ["CHAINSTORE_SOURCE"], "test", "-count=1", "-tags=long", package, "-run", f"^{test_name}$", "-open-bugs"]
result = subprocess.run(command, capture_output=True, text=True)
violations = [line for line in result.stdout.splitlines() if "open bug: " in line]
assert violations or result.returncode == 0, result.stdout + result.stderr
print(*violations, sep="\n")
sys.exit(1 if violations else 0)
