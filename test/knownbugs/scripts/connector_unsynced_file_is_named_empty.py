"""After a power loss, `sync --marker` names an empty file that the instrument had not synced. --control syncs that file."""
import os, pathlib, shutil, sys

import harness
from disk_faults import enter_mount_namespace, run_tool

enter_mount_namespace()
with harness.Cluster(27300, "--chains", "1") as cluster:
    image, disk = pathlib.Path(cluster.root, "image"), pathlib.Path(cluster.root, "disk")
    disk.mkdir()
    run_tool("mkfs.ext4", "-q", image, "16M")
    run_tool("mount", "-o", "loop", image, disk)
    (disk / "run").mkdir()
    for name, content in ("reads", b"ACGT"), ("done", b""):
        with open(disk / "run" / name, "wb", buffering=0) as file:
            file.write(content)
            if name == "done" or "--control" in sys.argv:
                os.fsync(file)
    # The copy has what a power loss would leave.
    shutil.copy(image, f"{image}.copy")
    run_tool("umount", disk)
    run_tool("mount", "-o", "loop", f"{image}.copy", disk)
    cluster.run_command("sync", disk / "run", "lab/run", "--marker", "done", "--settle", "0s", "--state-dir", "state")
    run_tool("umount", disk)
    result = cluster.run_command("get", "lab/run/reads", "-")
    print(f"expected b'ACGT' or no object, got {harness.describe_result(result)}")
    sys.exit(int(result.returncode == 0 and result.stdout != b"ACGT"))
