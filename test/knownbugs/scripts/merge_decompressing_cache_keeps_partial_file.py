"""With `compression`, simplecache and filecache over the fsspec module return a truncated object after a failed download."""
import contextlib, gzip, os, sys, tempfile

import aiohttp
import fsspec
import harness
import tcp_proxy

sys.path.insert(0, os.environ["CHAINSTORE_SOURCE"] + "/deploy")
from chainstore_fsspec import ChainstoreFileSystem

has_bug = False
with harness.Cluster(22000, "--chains", "1") as cluster:
    content = os.urandom(2 << 20)
    assert cluster.run_command("put", "-", "run/a.gz", data=gzip.compress(content)).returncode == 0
    proxy = tcp_proxy.Proxy(cluster.nodes["server-0"]["http_address"])
    os.environ["URL"] = proxy.url
    for protocol in "simplecache", "filecache":
        filesystem = fsspec.filesystem(protocol, fs=ChainstoreFileSystem(), cache_storage=tempfile.mkdtemp(dir=cluster.root), compression="gzip")
        proxy.remaining_bytes = 500_000
        with contextlib.suppress(aiohttp.ClientError):
            filesystem.open("run/a.gz").close()
        proxy.remaining_bytes = float("inf")
        with filesystem.open("run/a.gz") as file:
            actual = file.read()
        print(f"{protocol}: expected {len(content)} bytes, got {len(actual)}")
        has_bug |= actual != content
sys.exit(int(has_bug))
