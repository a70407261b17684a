"""Without TLS, a command uses another cluster if only that cluster's endpoint answers. With --control all servers run."""
import sys

import harness

with harness.Cluster(14260, "--chains", "1") as cluster, harness.Cluster(14290, "--chains", "1") as foreign:
    cluster.run_json("put", "-", "lab/reads", "--json", data=b"ACGT")
    cluster.environment["CHAINSTORE_ENDPOINTS"] += "," + foreign.description["endpoints"][0]
    if "--control" not in sys.argv:
        cluster.kill_nodes("server-0", "server-1", "server-2")
    result = cluster.run_command("get", "lab/reads", "-", "--timeout", "10s")
    print(f"expected exit=0 or 11, got {harness.describe_result(result)}")
    assert result.returncode in (0, 3, 11)
    sys.exit(int(result.returncode == 3))
