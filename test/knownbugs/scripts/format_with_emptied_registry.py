"""While the registry is empty, `--format-only` formats a server that has the last copy, which it refuses before."""
import os, shutil, sys

import harness
from secure_hosts import HostDeployment, require_success

with HostDeployment(3) as cluster:
    cluster.kill_nodes("h2-s0")
    cluster.wait_for_status("1 degraded")
    require_success(cluster.run_command("put", "-", "lab/object", data=b"saved"))
    cluster.kill_nodes("h0-s0", "h1-s0")
    os.rename(cluster.root + "/h0", cluster.root + "/unmounted")
    assert cluster.format_server("h0-s0").returncode != 0
    cluster.kill_nodes("registry-0")
    shutil.rmtree(cluster.root + "/registry")
    cluster.start_nodes("registry-0")
    harness.wait_until(lambda: open(cluster.directory + "/logs/registry-0.log").read().count("is a voter") > 1)
    print(harness.describe_result(cluster.format_server("h0-s0")))
    sys.exit(int(os.path.exists(cluster.root + "/h0/log/h0-s0/identity")))
