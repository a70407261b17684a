"""`producer | chainstore put - NAME` stores the truncated stream of a producer that dies before `put` gets a signal.

With --control the producer finishes.
"""
import subprocess, sys

import harness

with harness.Cluster(14230, "--chains", "1") as cluster:
    interruption = "true" if "--control" in sys.argv else "kill -KILL $$"
    with subprocess.Popen(["sh", "-c", f"printf AC; {interruption}; printf GT"], stdout=subprocess.PIPE) as producer:
        subprocess.run([harness.BINARY, "put", "-", "lab/reads"], stdin=producer.stdout, env=cluster.environment)
    result = cluster.run_command("get", "lab/reads", "-")
    print(f"expected b'ACGT' or no object, got {harness.describe_result(result)}")
    assert result.returncode in (0, 3)
    sys.exit(int(result.stdout == b"AC"))
