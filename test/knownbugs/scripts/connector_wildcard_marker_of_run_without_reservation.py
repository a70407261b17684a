"""With a wildcard marker and an `append` token, `sync` adds a second run to one that `put -r` or an earlier release has stored."""
import pathlib, sys

import harness

with harness.Deployment(21000) as cluster:
    for path in ("first/done-1", "second/done-2", "second/reads"):
        pathlib.Path(cluster.root, path).parent.mkdir(exist_ok=True)
        pathlib.Path(cluster.root, path).write_bytes(b"ACGT")
    cluster.environment["CHAINSTORE_STATE_DIR"] = cluster.root + "/state"
    cluster.run_json("put", "-r", cluster.root + "/first", "lab/run", "--json")
    cluster.create_token("instrument.token", "--role", "append", "--all-names")
    cluster.environment["CHAINSTORE_TOKEN_FILE"] = cluster.root + "/instrument.token"
    result = cluster.run_command("sync", cluster.root + "/second", "lab/run", "--marker", "done-*", "--settle", "0s")
    print(f"expected exit=5, got {harness.describe_result(result)}")
    assert result.returncode in (0, 5)
    sys.exit(int(result.returncode == 0))
