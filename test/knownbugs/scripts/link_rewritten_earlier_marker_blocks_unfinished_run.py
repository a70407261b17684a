"""`sync` takes its own unfinished run for a finished one if the instrument rewrites an earlier marker with the same bytes.

With --control the earlier marker is not rewritten.
"""
import pathlib, signal, subprocess, sys, os

import harness

with harness.Cluster(22400) as cluster:
    cluster.environment["CHAINSTORE_STATE_DIR"] = cluster.root + "/state"
    directory = pathlib.Path(cluster.root, "run")
    directory.mkdir()

    def interrupt_sync(marker, is_ready):
        process = subprocess.Popen([cluster.binary, "sync", directory, "lab/run", "--marker", marker, "--settle", "0s", "--bwlimit", "1M"],
                                   env=cluster.environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            harness.wait_until(is_ready)
        finally:
            process.send_signal(signal.SIGTERM)
            process.wait()

    def is_stored(path):
        return f"lab/run/{path}\n".encode() in cluster.run_command("ls", "-r", "lab/run/").stdout

    (directory / "reads").write_bytes(os.urandom(30 << 20))
    (directory / "RunInfo.xml").write_bytes(b"<run/>")
    (directory / "RTAComplete.txt").write_bytes(b"")
    interrupt_sync("RTAComplete.txt", lambda: is_stored("RunInfo.xml"))
    # The operator switches to the later marker, so the earlier one is stored like any file.
    (directory / "CopyComplete.txt").write_bytes(b"")
    interrupt_sync("CopyComplete.txt", lambda: is_stored("RTAComplete.txt"))
    assert not is_stored("reads") and not is_stored("CopyComplete.txt")
    if "--control" not in sys.argv:
        (directory / "RTAComplete.txt").write_bytes(b"")
    result = cluster.run_command("sync", directory, "lab/run", "--marker", "CopyComplete.txt", "--settle", "0s")
    print(f"expected exit=0, got {harness.describe_result(result)}")
    assert result.returncode in (0, 5)
    sys.exit(int(result.returncode == 5))
