"""Without root or CAP_LEASE, `put` stores a file that another account still has open for writing."""
import os, shutil, subprocess, sys, time

import harness

UNPRIVILEGED_ID = 65534

with harness.Cluster(21000, "--chains", "1") as cluster, open(cluster.root + "/frames", "wb", 0) as writer:
    writer.write(b"first half")
    os.chmod(writer.name, 0o644)
    os.chmod(cluster.root, 0o777)
    time.sleep(3)
    assert cluster.run_command("put", writer.name, "lab/as-root").returncode != 0
    result = subprocess.run([shutil.copy(harness.BINARY, cluster.root + "/chainstore"), "put", writer.name, "lab/frames"], capture_output=True, cwd=cluster.root,
                            env=dict(cluster.environment, CHAINSTORE_STATE_DIR=cluster.root + "/state"), user=UNPRIVILEGED_ID, group=UNPRIVILEGED_ID)
    print(harness.describe_result(result))
    sys.exit(int(result.returncode == 0))
