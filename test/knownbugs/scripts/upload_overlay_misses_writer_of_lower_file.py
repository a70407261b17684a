"""On overlayfs, `put` and `compare` as root accept a file that is open for writing in the lower directory.

It needs root. --control uses a bind mount instead.
"""
import pathlib, subprocess, sys, traceback

import harness


def reproduce_bug(is_control: bool) -> bool:
    with harness.Cluster(23900) as cluster:
        root = pathlib.Path(cluster.root)
        for name in ("lower", "upper", "work", "merged"):
            (root / name).mkdir()
        options = ["--bind", "lower"] if is_control else ["-t", "overlay", "-o", "lowerdir=lower,upperdir=upper,workdir=work", "overlay"]
        with (root / "lower/frames.raw").open("wb", buffering=0) as writer:
            writer.write(b"first half")
            subprocess.run(["mount", *options, "merged"], cwd=root, check=True)
            try:
                results = [cluster.run_command(*command, "merged", "lab/run") for command in (["put", "-r"], ["compare"])]
            finally:
                subprocess.run(["umount", root / "merged"], check=True)
            writer.write(b", second half")
        for result in results:
            print(f"expected exit=1, got {harness.describe_result(result)}")
        return any(result.returncode == 0 for result in results)


if __name__ == "__main__":
    try:
        sys.exit(int(reproduce_bug("--control" in sys.argv)))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
