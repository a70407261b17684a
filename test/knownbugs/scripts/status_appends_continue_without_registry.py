"""Without a registry quorum, `status` says that appends continue, although a chain whose server restarted takes none."""
import sys

import harness
from status_checks import read_status

with harness.Cluster(21000, "--chains", "1") as cluster:
    cluster.run_json("append", "lab/camera", data=b"frame")
    cluster.kill_nodes("registry-0", "registry-1", "server-1")
    cluster.start_nodes("server-1")
    harness.wait_until(lambda: "no registry quorum" in read_status(cluster))
    is_stopped = cluster.run_command("append", "lab/camera", "--timeout", "16s", data=b"frame").returncode != 0
    sys.exit(int(is_stopped and "appends and reads continue, but" in read_status(cluster)))
