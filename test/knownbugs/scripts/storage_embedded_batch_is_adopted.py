"""In a log that 785233b wrote, a blob that imitates a batch becomes a real batch if its own header is lost in every copy.

One client appends such a blob under its own prefix. The embedded batch has a record of another client's file.
The servers are killed and upgraded. Each loses the first sector of the enclosing batch before this release starts.
--control appends random bytes of the same length, and loses the same sector.
"""
import glob, json, os, struct, sys, time

import harness
from disk_faults import is_healthy
from scenarios import run_script

SERVERS = ["server-0", "server-1", "server-2"]


def append_blob(cluster, prefix, data):
    status, _, body = cluster.send_request("POST", "/v1/append/" + prefix, data)
    assert status == 201, body
    return json.loads(body)


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_batch(file, log_offset, file_offset, payload):
    """Return a batch of 4,096 bytes with one append to file. The file's name has the ID of the log."""
    _, epoch_number, epoch_checksum, _ = file.rsplit("/", 1)[1].split(".")
    checksum = struct.pack("<Q", harness.compute_crc64(payload))
    kind_append, flags = 1, 0
    record = bytes([kind_append, flags]) + encode_varint(len(file)) + file.encode() + encode_varint(file_offset) + encode_varint(len(payload))
    record += checksum + os.urandom(16) + encode_varint(1) + encode_varint(0) + encode_varint(0)
    metadata = struct.pack("<QQQQqIIII", int(epoch_number, 16), int(epoch_checksum, 16), log_offset, 0, time.time_ns(), 0, 4096, 72 + len(record), 1) + record
    return (b"CSLB\x01\x00\x00\x00" + struct.pack("<Q", harness.compute_crc64(metadata)) + metadata + payload).ljust(4096, b"\0")


def get_log_length(cluster):
    time.sleep(1)
    return cluster.run_json("status", "--json")["chains"][0]["stored_bytes"]


def run_scenario(is_control):
    name = "server-2"
    with harness.Cluster(16600, "--chains", "1", binary=os.environ["CHAINSTORE_785233B"]) as cluster:
        harness.wait_until(lambda: is_healthy(cluster))
        victim_file = append_blob(cluster, "victim", b"first")["file"]
        # A blob of the same size shows where a payload starts in its batch. That depends only on lengths.
        probe = os.urandom(16_000)
        append_blob(cluster, "other", probe)
        segment_path, = glob.glob(f"{cluster.directory}/{name}/disk-0/logs/*/*.log")
        metadata_bytes = open(segment_path, "rb").read().find(probe) % 4096 + len(encode_varint(len(probe))) - 1
        batch_offset = get_log_length(cluster)
        embedded = encode_batch(victim_file, batch_offset + 4096, len(b"first"), b"FORGED BYTES")
        blob = (bytes(4096 - metadata_bytes) + embedded).ljust(len(probe), b"\0")
        append_blob(cluster, "other", os.urandom(len(blob)) if is_control else blob)
        receipt = append_blob(cluster, "victim", b"genuine data")
        assert (receipt["file"], receipt["offset"], receipt["copies"]) == (victim_file, len(b"first"), 3)
        time.sleep(1)
        assert is_control or open(segment_path, "rb").read().find(embedded) == batch_offset + 4096

        cluster.kill_nodes(*SERVERS)
        cluster.binary = harness.BINARY
        for server in SERVERS:
            path, = glob.glob(f"{cluster.directory}/{server}/disk-0/logs/*/*.log")
            with open(path, "r+b") as file:
                file.seek(batch_offset)
                file.write(bytes(512))
        cluster.start_nodes(*SERVERS, binary=harness.BINARY)
        harness.wait_until(lambda: cluster.run_command("verify").returncode == 14)
        time.sleep(5)
        result = cluster.run_command("read", receipt["file"], receipt["offset"], receipt["length"])
        print(f"expected: b'genuine data' or an error; got: {harness.describe_result(result)}")
        return result.returncode == 0 and result.stdout != b"genuine data"


run_script(lambda: run_scenario("--control" in sys.argv))
