"""A client of b6cd9d4 answers `data lost` for an intact object that the current release stored."""
import os, sys

import harness

DATA_LOST_EXIT_CODE = 14

with harness.Cluster(21000, "--chains", "1") as cluster:
    content = os.urandom(3_000_000)
    cluster.run_json("put", "-", "lab/object", "--json", data=content)
    assert cluster.run_command("get", "lab/object", "-").stdout == content
    result = cluster.run_command("get", "lab/object", "-", binary=os.environ["CHAINSTORE_B6CD9D4"])
    print(harness.describe_result(result))
    sys.exit(int(result.returncode == DATA_LOST_EXIT_CODE))
