"""A gateway refuses some of 40 slow repeated uploads of objects of b6cd9d4. --control stores the objects with this release."""
import collections, concurrent.futures, os, sys, time

import harness

UPLOAD_COUNT = 40
CHUNK_BYTES = 256 << 10
DATA = os.urandom(17 << 20)

first_binary = harness.BINARY if "--control" in sys.argv else os.environ["CHAINSTORE_B6CD9D4"]
with harness.Deployment(21000) as cluster:
    for index in range(4):
        cluster.run_json("put", "-", f"lab/object-{index}", "--json", data=DATA, binary=first_binary)
    tokens = [cluster.create_token(f"instrument-{index}.token", "--role", "append", "--all-names") for index in range(UPLOAD_COUNT)]

    def generate_chunks():
        for offset in range(0, len(DATA), CHUNK_BYTES):
            yield DATA[offset:offset + CHUNK_BYTES]
            time.sleep(0.25)

    def repeat_upload(index):
        try:
            return cluster.send_request("PUT", f"/v1/objects/lab/object-{index % 4}", generate_chunks(), {"Content-Length": str(len(DATA))}, token=tokens[index])[0]
        except OSError as error:
            return type(error).__name__

    with concurrent.futures.ThreadPoolExecutor(UPLOAD_COUNT) as pool:
        counts = collections.Counter(pool.map(repeat_upload, range(UPLOAD_COUNT)))
    print(f"expected {UPLOAD_COUNT} times 201, got {dict(counts)}")
    sys.exit(int(counts[201] < UPLOAD_COUNT))
