"""The mapper of a caching filesystem over the fsspec module returns another key's bytes, and omits stored keys in an outage."""
import os, sys, tempfile

import fsspec
import harness

sys.path.insert(0, os.environ["CHAINSTORE_SOURCE"] + "/deploy")
from chainstore_fsspec import ChainstoreFileSystem

has_bug = False
with harness.Cluster(22000, "--chains", "1") as cluster:
    for name, content in ("run/x[1]", b"bracket"), ("run/x1", b"plain"), ("run/y", b"y"), ("run/z", b"z"):
        assert cluster.run_command("put", "-", name, data=content).returncode == 0
    mappers = {}
    os.environ["URL"] = "http://" + cluster.nodes["server-0"]["http_address"]
    for protocol in "blockcache", "simplecache", "filecache":
        filesystem = fsspec.filesystem(protocol, fs=ChainstoreFileSystem(), cache_storage=tempfile.mkdtemp(dir=cluster.root))
        mappers[protocol] = filesystem.get_mapper("run")
        actual = mappers[protocol]["x[1]"]
        print(f"{protocol}: expected b'bracket', got {actual!r}")
        has_bug |= actual != b"bracket"
    cluster.kill_nodes("server-0")
    try:
        print("expected an error, got", mappers["blockcache"].getitems(["y", "z"], on_error="omit"))
        has_bug = True
    except Exception as error:
        print("outage:", type(error).__name__)
sys.exit(int(has_bug))
