"""With an overlay as their root, `put` and `compare` accept a file that a process outside has open for writing in a layer.

It needs root. --control opens the file through the overlay instead.
"""
import pathlib
import subprocess
import sys

from harness import BINARY, Cluster, describe_result
from scenarios import run_script


def run_scenario() -> bool:
    with Cluster(23900) as cluster:
        root = pathlib.Path(cluster.root)
        try:
            subprocess.run("mkdir layers merged && mount -t tmpfs tmpfs layers && mkdir -p layers/lower/frames layers/upper layers/work && "
                           f"cp {BINARY} layers/lower/chainstore && touch layers/lower/frames/0.raw && "
                           "mount -t overlay overlay -o lowerdir=layers/lower:/,upperdir=layers/upper,workdir=layers/work merged", shell=True, check=True, cwd=root)
            with (root / ("merged" if "--control" in sys.argv else "layers/lower") / "frames/0.raw").open("wb", buffering=0) as writer:
                writer.write(b"first half")
                results = [subprocess.run(["unshare", "--pid", "--fork", "--mount-proc", f"--root={root}/merged", "/chainstore", *command, "/frames", "lab/run"],
                                          env=cluster.environment, capture_output=True) for command in (["put", "-r"], ["compare"])]
        finally:
            subprocess.run(["umount", "--lazy", "merged", "layers"], cwd=root)
        for result in results:
            print(f"expected exit=1, got {describe_result(result)}")
            assert result.returncode == 0 or b"open for writing" in result.stdout + result.stderr
        return any(result.returncode == 0 for result in results)


if __name__ == "__main__":
    run_script(run_scenario)
