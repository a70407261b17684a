"""The status page shows the padded length of the log as "Stored, one copy"."""
import sys, time

import harness
from status_checks import read_card_bytes

BLOB_COUNT, BLOB_BYTES = 100, 1000

with harness.Cluster(21000, "--chains", "1") as cluster:
    for _ in range(BLOB_COUNT):
        assert cluster.send_request("POST", "/v1/append/lab/camera", bytes(BLOB_BYTES))[0] == 201
    time.sleep(3)
    sys.exit(int(read_card_bytes(cluster, "stored") > 2 * BLOB_COUNT * BLOB_BYTES))
