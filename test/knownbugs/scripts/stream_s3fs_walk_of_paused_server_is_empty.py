"""With its default settings, s3fs's `walk` reports an empty tree while its server is paused.

Needs s3fs, and takes about 7 minutes. --control omits the pause.
"""
import os, signal, sys, time

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

import harness, s3fs

with harness.Cluster(22400, "--chains", "1", "--s3") as cluster:
    assert cluster.send_request("PUT", "/v1/objects/lab/run/reads", b"ACGT")[0] == 201
    filesystem = s3fs.S3FileSystem(endpoint_url="http://" + cluster.nodes["server-0"]["s3_address"], key="key", secret="secret", client_kwargs={"region_name": "us-east-1"})
    if "--control" not in sys.argv:
        cluster.signal_node("server-0", signal.SIGSTOP)
    start_time = time.monotonic()
    try:
        result = [name for _, _, names in filesystem.walk("lab/run") for name in names]
    except Exception as error:
        result = error
    print(f"expected ['reads'] or an error, got {result!r} after {time.monotonic() - start_time:.0f} s")
    sys.exit(int(result == []))
