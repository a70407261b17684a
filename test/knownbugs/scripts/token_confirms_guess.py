"""An `append` token, which cannot read an object, learns from the exit code of `put` whether it guessed the content."""
import sys

import harness

with harness.Deployment(21000) as cluster:
    cluster.run_json("put", "-", "lab/result", "--json", data=b"positive")
    cluster.create_token("instrument.token", "--role", "append")
    cluster.environment["CHAINSTORE_TOKEN_FILE"] = cluster.root + "/instrument.token"
    assert cluster.run_command("get", "lab/result", "-").returncode != 0
    exit_codes = {guess: cluster.run_command("put", "-", "lab/result", data=guess).returncode for guess in (b"negative", b"positive")}
    print(exit_codes)
    sys.exit(int(len(set(exit_codes.values())) > 1))
