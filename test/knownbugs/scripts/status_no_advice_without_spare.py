"""After a server is declared lost in a cluster without a spare, `status` does not advise adding one."""
import sys

import harness
from status_checks import read_status

with harness.Cluster(21000, "--chains", "1") as cluster:
    cluster.kill_nodes("server-2")
    harness.wait_until(lambda: cluster.run_json("append", "lab/camera", data=b"frame")["copies"] == 2)
    cluster.run_json("admin", "declare-lost", "server", "server-2", "--json")
    harness.wait_until(lambda: "2 of 3 servers remain" in read_status(cluster))
    sys.exit(int("add-spare" not in read_status(cluster)))
