"""In one seed of the simulation, a server never completes the repair of a pack. A change of the code can change the seed's schedule."""
import os, subprocess, sys

command = ["go", "-C", os.environ["CHAINSTORE_SOURCE"], "test", "-count=1", "./internal/testing/simulation", "-run", "^TestSeeds$", "-seed", "16128721", "-seeds", "1"]
result = subprocess.run(command, capture_output=True, text=True)
is_incomplete = "missing=[{" in result.stdout
assert is_incomplete or result.returncode == 0, result.stdout + result.stderr
print(result.stdout)
sys.exit(int(is_incomplete))
