"""A parent that becomes a link while `sync --marker` waits for the servers makes it reserve NAME for another run.

sync exits with 2 and asks for a repeat with the current path of the run, but that repeat exits with 5.
--control creates the link before the marker settles. Exits with 1 while the bug exists.
"""
import os, pathlib, signal, subprocess, sys, time

import harness

with harness.Cluster(int(os.environ.get("BASE_PORT", 22300)), "--chains", "1") as cluster:
    cluster.environment["CHAINSTORE_STATE_DIR"] = cluster.root + "/state"
    flags = ["lab/run", "--marker", "CopyComplete.txt", "--settle", "1s"]
    parent, other_parent = pathlib.Path(cluster.root, "data"), pathlib.Path(cluster.root, "other")
    for directory in parent / "run", other_parent / "run":
        directory.mkdir(parents=True)
        (directory / f"{directory.parent.name}-reads").write_bytes(os.urandom(1 << 20))
    (other_parent / "run/CopyComplete.txt").write_bytes(b"")
    log_path = pathlib.Path(cluster.root, "sync.log")
    process = subprocess.Popen([cluster.binary, "sync", parent / "run", *flags, "--watch"],
                               env=cluster.environment, stdout=log_path.open("wb"), stderr=subprocess.STDOUT)
    servers = [name for name in cluster.nodes if name.startswith("server")]
    try:
        harness.wait_until(lambda: "staged" in log_path.read_text())
        for name in servers:
            cluster.signal_node(name, signal.SIGSTOP)
        (parent / "run/CopyComplete.txt").write_bytes(b"")
        if "--control" not in sys.argv:
            time.sleep(3)
        moved = parent.rename(cluster.root + "/previous")
        parent.symlink_to(other_parent)
        time.sleep(3 if "--control" in sys.argv else 0)
        for name in servers:
            cluster.signal_node(name, signal.SIGCONT)
        exit_code = process.wait(60)
    finally:
        process.kill()
        process.wait()
    print(log_path.read_text(), f"exit_code={exit_code} listing={cluster.run_command('ls', 'lab/run/').stdout!r}", sep="")
    result = cluster.run_command("sync", moved / "run", *flags)
    print(f"repeat with the current path: expected exit=0, got {harness.describe_result(result)}")
    assert result.returncode in (0, 5)
    sys.exit(int(result.returncode == 5))
