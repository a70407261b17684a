"""Without --marker and with an `append` token, `sync` adds a second run to a reserved NAME. --control uses a token that can read."""
import pathlib, sys

import harness

with harness.Deployment(27100) as cluster:
    for path in ("first/done", "second/reads"):
        pathlib.Path(cluster.root, path).parent.mkdir()
        pathlib.Path(cluster.root, path).write_bytes(b"ACGT")
    cluster.environment["CHAINSTORE_STATE_DIR"] = cluster.root + "/state"
    cluster.create_token("instrument.token", "--role", "read-append" if "--control" in sys.argv else "append", "--scope", "lab/run")
    cluster.environment["CHAINSTORE_TOKEN_FILE"] = cluster.root + "/instrument.token"
    assert cluster.run_command("sync", cluster.root + "/first", "lab/run", "--marker", "done", "--settle", "0s").returncode == 0
    result = cluster.run_command("sync", cluster.root + "/second", "lab/run", "--settle", "0s")
    print(f"expected exit=5, got {harness.describe_result(result)}")
    assert result.returncode in (0, 5)
    sys.exit(int(result.returncode == 0))
