"""Pipelined compare requests of about 100 bytes from an append token must stay within the head's memory pools.

It needs up to 6 GB of memory. --control sends the same requests 4 at a time. Exit code: 1 bug, 0 no bug, 2 setup failure.
"""
import json, os, socket, ssl, struct, sys, threading, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 12700))
IS_CONTROL = "--control" in sys.argv
TYPE_REPLY, TYPE_HELLO, TYPE_TOPOLOGY, TYPE_WRITE, TYPE_LIST, TYPE_COMPARE, TYPE_VERIFY = 1, 10, 11, 12, 14, 19, 31
KIND_APPEND, KIND_OBJECT = 1, 4


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_string(data):
    return encode_varint(len(data)) + data


def encode_write(name, payload, writer, sequence, acknowledged=0, is_retry=False, key=b"", kind=KIND_APPEND, attributes=b""):
    """Return the body of a write request for epoch 1."""
    return (struct.pack("<QQ", 1, 0) + bytes([is_retry, kind, bool(key)]) + encode_string(name.encode()) + b"\x00" + encode_varint(len(payload))
            + struct.pack("<Q", harness.compute_crc64(payload)) + writer + encode_varint(sequence) + encode_varint(acknowledged)
            + key + encode_string(attributes) + payload)


class Connection:
    """A connection of the binary protocol to one server of a secure cluster."""

    def __init__(self, cluster, server, token):
        host, port = cluster.nodes[server]["address"].rsplit(":", 1)
        context = ssl.create_default_context(cafile=cluster.environment["CHAINSTORE_CA_FILE"])
        self.socket = context.wrap_socket(socket.create_connection((host, int(port)), 100), server_hostname=host)
        self.stream, self.last_call_id = self.socket.makefile("rb"), 0
        assert self.call_server(TYPE_HELLO, [json.dumps({"token": token}).encode()])[0][0] == TYPE_REPLY

    def send_requests(self, frame_type, bodies):
        frames = [b"CS\x01" + struct.pack("<BIQ", frame_type, len(body), self.last_call_id + 1 + index) + body for index, body in enumerate(bodies)]
        self.last_call_id += len(bodies)
        self.socket.sendall(b"".join(frames))

    def call_server(self, frame_type, bodies):
        """Return the type and the body of each response, in the order of arrival."""
        responses = []
        for start in range(0, len(bodies), 500):
            self.send_requests(frame_type, bodies[start:start + 500])
            while len(responses) < min(start + 500, len(bodies)):
                response_type, length, call_id = struct.unpack("<BIQ", self.stream.read(16)[3:])
                body = self.stream.read(length)
                if call_id:
                    responses.append((response_type, body))
        return responses


def configure_admin(cluster):
    cluster.environment.update(CHAINSTORE_CA_FILE=cluster.directory + "/authority/ca.crt", CHAINSTORE_TOKEN_FILE=cluster.directory + "/admin.token")


def create_token(cluster, role, scope):
    cluster.run_json("admin", "token", "create", scope + ".token", "--role", role, "--scope", scope, "--deployment", cluster.directory, "--json")
    return open(f"{cluster.root}/{scope}.token").read().strip()


COMPARE_READABILITY, COMPARE_INLINE = 1, 2
BLOB_BYTES = 8 << 20
LIMIT_MEBIBYTES = 1200  # 896 MiB of pools, and a margin.


def read_peak_mebibytes(pid):
    return next(int(line.split()[1]) >> 10 for line in open(f"/proc/{pid}/status") if line.startswith("VmHWM"))


def encode_compare(target, name, length):
    return struct.pack("<QQ", 1, 0) + bytes([target, 0]) + bytes(16) + encode_string(name.encode()) + b"\x00" + encode_varint(length)


def prepare_readability(cluster, connection):
    """Store an ordinary blob with the shipped command."""
    return encode_compare(COMPARE_READABILITY, cluster.run_json("append", "lab2/sensor", data=os.urandom(BLOB_BYTES))["file"], BLOB_BYTES)


def prepare_inline(cluster, connection):
    """Store a manifest of 8 MiB whose attributes describe an empty object."""
    attributes = b"\x01\x00" + struct.pack("<QQ", 0, time.time_ns())
    pointer = b"\x00\x01" + bytes(8) + b"\x01\x00\x01" + bytes(8) + b"\x01"
    pointer_count = BLOB_BYTES // len(pointer) - 10
    manifest = b"\x01" + encode_varint(pointer_count) + bytes(16) + b"\x01" + encode_varint(pointer_count) + pointer * pointer_count
    print("object:", connection.call_server(TYPE_WRITE, [encode_write("lab2/object", manifest, os.urandom(16), 1, kind=KIND_OBJECT, attributes=attributes)]))
    return encode_compare(COMPARE_INLINE, "lab2/object", 0)


def run_case(prepare_request, request_count, connection_count):
    with harness.Cluster(BASE_PORT, "--chains", "1", "--secure") as cluster:
        configure_admin(cluster)
        token = create_token(cluster, "append", "lab2")
        connections = [Connection(cluster, "server-0", token) for _ in range(connection_count)]
        body, step = prepare_request(cluster, connections[0]), 4 if IS_CONTROL else request_count

        def send_comparisons(connection):
            for _ in range(request_count // step):
                connection.send_requests(TYPE_COMPARE, [body] * step)
                remaining_count = step
                while remaining_count:
                    length, call_id = struct.unpack("<IQ", connection.stream.read(16)[4:])
                    connection.stream.read(length)
                    remaining_count -= call_id != 0

        threads = [threading.Thread(target=send_comparisons, args=(connection,)) for connection in connections]
        for thread in threads:
            thread.start()
        slowest_seconds = 0
        while any(thread.is_alive() for thread in threads):
            start = time.time()
            cluster.run_command("append", "lab1/camera", data=b"frame")
            slowest_seconds = max(slowest_seconds, time.time() - start)
            time.sleep(0.1)
        peak_mebibytes = read_peak_mebibytes(cluster.nodes["server-0"]["pid"])
        epoch = json.loads(Connection(cluster, "server-2", token).call_server(TYPE_TOPOLOGY, [b"{}"])[0][1])["projection"]["content"]
        print(f"{prepare_request.__name__}, {connection_count} x {request_count} requests: expected under {LIMIT_MEBIBYTES} MiB, got {peak_mebibytes} MiB; "
              f"slowest append to lab1: {slowest_seconds:.1f} s; epoch {epoch['epoch']} ({epoch['reason']})")
        return peak_mebibytes >= LIMIT_MEBIBYTES


def run_test():
    return int(any([run_case(prepare_readability, 4000, 2), run_case(prepare_inline, 200, 1)]))


try:
    exit_code = run_test()
except Exception:
    traceback.print_exc()
    exit_code = 2
sys.exit(exit_code)
