"""`status` says that new appends get 2 copies, although only a server outside the current epoch runs."""
import sys

import harness
from status_checks import read_status

with harness.Cluster(21000, "--chains", "1") as cluster:
    cluster.kill_nodes("server-2")
    harness.wait_until(lambda: cluster.run_json("append", "lab/camera", data=b"frame")["copies"] == 2)
    cluster.kill_nodes("server-0", "server-1")
    cluster.start_nodes("server-2")
    assert cluster.run_command("append", "lab/camera", "--timeout", "16s", data=b"frame").returncode != 0
    text = read_status(cluster)
    sys.exit(int("new appends get 2" in text or "rejoins by itself" in text))
