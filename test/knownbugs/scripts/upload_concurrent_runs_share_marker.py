"""Two `sync --marker` commands with one NAME merge their files, if one finishes while the other binds its names.

--control starts the slow one after the other has finished.
"""
import os, pathlib, subprocess, sys, time, traceback

import harness


def reproduce_bug(is_control: bool) -> bool:
    with harness.Cluster(23800) as cluster:
        root = pathlib.Path(cluster.root)
        for run_index, run in enumerate(("first", "second")):
            (root / run).mkdir()
            (root / run / f"{run}.raw").write_bytes(os.urandom(8 << 20))
            (root / run / "CopyComplete.txt").touch()
            os.utime(root / run / "CopyComplete.txt", (1_700_000_000 + 86_400 * run_index,) * 2)
        flags = ("lab/run", "--marker", "CopyComplete.txt", "--settle", "1s", "--state-dir")

        def store_first_run() -> None:
            assert cluster.run_command("sync", "first", *flags, "state-1").returncode == 0

        if is_control:
            store_first_run()
        second = subprocess.Popen([harness.BINARY, "sync", "second", *flags, "state-2", "--bwlimit", "1M"], cwd=root, env=cluster.environment)
        try:
            if not is_control:
                time.sleep(3)
                store_first_run()
            exit_code = second.wait(60)
        finally:
            second.kill()
        names = [entry["name"] for entry in cluster.run_json("ls", "-r", "lab/run/", "--json")]
        print(f"expected exit=5, got exit={exit_code} names={names}")
        assert exit_code in (0, 5)
        return "lab/run/second.raw" in names


if __name__ == "__main__":
    try:
        sys.exit(int(reproduce_bug("--control" in sys.argv)))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
