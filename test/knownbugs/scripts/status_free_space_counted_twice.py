"""The status page shows more free space than the one filesystem of two chains has in total."""
import subprocess, sys, tempfile

import harness
from status_checks import read_card_bytes

FILESYSTEM_BYTES = 8 << 30

directory = tempfile.mkdtemp()
subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={FILESYSTEM_BYTES}", "tmpfs", directory], check=True)
with harness.Cluster(21000, "--chains", "2", parent_directory=directory) as cluster:
    sys.exit(int(read_card_bytes(cluster, "free") > FILESYSTEM_BYTES))
