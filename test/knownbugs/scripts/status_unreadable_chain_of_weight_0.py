"""`status` does not say that the data of a stopped chain of weight 0 is unreadable."""
import sys, time

import harness
from status_checks import read_status

with harness.Cluster(21000, "--chains", "2") as cluster:
    cluster.run_json("admin", "set-weight", 1, 0, "--json")
    harness.wait_until(lambda: cluster.run_json("admin", "map").get("handovers"))
    time.sleep(8)
    cluster.kill_nodes("server-3", "server-4", "server-5")
    text = read_status(cluster)
    assert "1 unavailable" in text
    sys.exit(int("cannot be read" not in text and "unreadable" not in text))
