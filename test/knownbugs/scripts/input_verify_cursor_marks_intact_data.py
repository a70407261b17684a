"""A verify request whose cursor lies inside a batch must not mark intact data as damaged for ever.

--control sends the cursor 0, a batch boundary. Exit code: 1 bug, 0 no bug, 2 setup failure.
"""
import json, os, socket, ssl, struct, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 12500))
IS_CONTROL = "--control" in sys.argv
TYPE_REPLY, TYPE_HELLO, TYPE_TOPOLOGY, TYPE_WRITE, TYPE_LIST, TYPE_VERIFY = 1, 10, 11, 12, 14, 31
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


def run_test():
    with harness.Cluster(BASE_PORT, "--chains", "1", "--secure") as cluster:
        configure_admin(cluster)
        data = os.urandom(1 << 20)
        receipt = cluster.run_json("append", "lab1/camera", data=data)
        assert cluster.run_command("verify").returncode == 0
        token = open(cluster.environment["CHAINSTORE_TOKEN_FILE"]).read().strip()
        request = {"cursor": {"epoch": 1, "offset": 0 if IS_CONTROL else 8192}}
        print("response of server-2:", Connection(cluster, "server-2", token).call_server(TYPE_VERIFY, [json.dumps(request).encode()]))

        cluster.kill_nodes("server-2")
        cluster.start_nodes("server-2")
        time.sleep(20)
        print("the blob is readable:", cluster.run_command("read", receipt["file"], receipt["offset"], receipt["length"]).stdout == data)
        result = cluster.run_command("verify")
        print(f"verify after a restart: expected exit=0, got exit={result.returncode}\n{result.stdout.decode()}{result.stderr.decode()}")
        print(cluster.run_command("status").stdout.decode())
        return int(result.returncode != 0)


try:
    exit_code = run_test()
except Exception:
    traceback.print_exc()
    exit_code = 2
sys.exit(exit_code)
