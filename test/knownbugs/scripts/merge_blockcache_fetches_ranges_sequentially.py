"""blockcache over the fsspec module fetches the missing ranges of one read sequentially."""
import os, sys, tempfile, time

import fsspec
import harness
import tcp_proxy

sys.path.insert(0, os.environ["CHAINSTORE_SOURCE"] + "/deploy")
from chainstore_fsspec import ChainstoreFileSystem

with harness.Cluster(22000, "--chains", "1") as cluster:
    content = os.urandom(2 << 20)
    assert cluster.run_command("put", "-", "run/a", data=content).returncode == 0
    proxy = tcp_proxy.Proxy(cluster.nodes["server-0"]["http_address"])
    os.environ["URL"] = proxy.url
    filesystem = fsspec.filesystem("blockcache", fs=ChainstoreFileSystem(), cache_storage=tempfile.mkdtemp(dir=cluster.root))
    with filesystem.open("run/a", block_size=16384) as file:
        for offset in range(0, len(content), 32768):
            file.seek(offset)
            file.read(1)
        proxy.delay_seconds = 0.1
        file.seek(0)
        start_time = time.monotonic()
        assert file.read(len(content) - 1) == content[:-1]
        seconds = time.monotonic() - start_time
    print(f"64 missing ranges: expected under 3 s, got {seconds:.1f} s")
    has_bug = seconds > 3
sys.exit(int(has_bug))
