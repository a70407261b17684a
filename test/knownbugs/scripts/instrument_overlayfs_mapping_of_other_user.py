"""On overlayfs, `put` stores a half-written file that a process of another user has mapped for writing.

The command runs as the file's unprivileged owner, and the writer as root. With --control both run as root.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import ctypes
import mmap
import os
import shutil
import subprocess
import sys

from harness import BINARY, Cluster, describe_result
from scenarios import run_script

BASE_PORT = int(os.environ.get("BASE_PORT", 14160))
FILE_BYTES = 1 << 20
USER_ID = 0 if "--control" in sys.argv else 65534


def map_file(path: str) -> int:
    """Map a new file of USER_ID and close its descriptor, which the module mmap would keep open."""
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
    with open(path, "w+b") as file:
        file.truncate(FILE_BYTES)
        os.chown(path, USER_ID, USER_ID)
        return libc.mmap(None, FILE_BYTES, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), 0)


def upload_mapped_file(cluster: Cluster) -> bool:
    ctypes.memset(map_file("merged/stack.raw"), 1, FILE_BYTES // 2)
    put = subprocess.run([shutil.copy(BINARY, cluster.root), "put", "merged/stack.raw", "lab1/stack.raw"], user=USER_ID, capture_output=True,
                         env=dict(cluster.environment, CHAINSTORE_STATE_DIR=cluster.root + "/layers/state"))
    print("expected: put refuses a file that is open for writing")
    print("got:     ", describe_result(put))
    assert put.returncode == 0 or b"open for writing" in put.stderr, describe_result(put)
    return put.returncode == 0


def run_scenario() -> bool:
    if "IN_MOUNT_NAMESPACE" not in os.environ:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", "-u", *sys.argv], dict(os.environ, IN_MOUNT_NAMESPACE="1"))
    with Cluster(BASE_PORT, "--chains", "1") as cluster:
        os.chmod(cluster.root, 0o755)
        os.chdir(cluster.root)
        try:
            subprocess.run("mkdir layers merged && mount -t tmpfs tmpfs layers && mkdir layers/lower layers/upper layers/work && "
                           "mount -t overlay overlay -o lowerdir=layers/lower,upperdir=layers/upper,workdir=layers/work merged", shell=True, check=True)
            return upload_mapped_file(cluster)
        finally:
            subprocess.run(["umount", "--lazy", "merged", "layers"])


if __name__ == "__main__":
    run_script(run_scenario)
