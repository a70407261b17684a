#!/usr/bin/env python3
"""While the first name server is down, one silent server makes new `append` commands wait 25 s or fail, although every chain takes appends.

Needs root. The cluster, both name servers and resolv.conf are in private network and mount namespaces.
--control keeps the first name server running. CLIENT_BINARY selects another client.
"""
import os, signal, socket, struct, subprocess, sys, threading, time, traceback
from concurrent.futures import ThreadPoolExecutor

if "IS_IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-mn", sys.executable, "-B", *sys.argv], dict(os.environ, IS_IN_NAMESPACE="1"))
import harness

BASE_PORT, REGISTRY_PORT = 21100, 21400
CHAIN_COUNT = int(os.environ.get("CHAIN_COUNT", 20))
HOSTS = [f"store{number}.lab.test" for number in range(3 * CHAIN_COUNT)]
ADDRESSES = {host: f"127.0.1.{index + 1}" for index, host in enumerate(HOSTS)}
# P5's 15 s, plus one lookup of 5 s for the endpoint.
MAX_SECONDS, COMMAND_COUNT = 20, 6


class NameServer(threading.Thread):
    """Answers A queries from ADDRESSES, unless is_silent is set."""

    def __init__(self, address):
        super().__init__(daemon=True)
        self.is_silent = False
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        self.start()

    def run(self):
        while True:
            query, caller = self.socket.recvfrom(2048)
            if self.is_silent:
                continue
            labels, offset = [], 12
            while query[offset]:
                labels.append(query[offset + 1:offset + 1 + query[offset]].decode())
                offset += 1 + query[offset]
            address = ADDRESSES.get(".".join(labels).lower())
            answer = b""
            if address and query[offset + 1:offset + 3] == b"\0\1":
                answer = struct.pack(">HHHIH", 0xC00C, 1, 1, 300, 4) + socket.inet_aton(address)
            header = query[:2] + struct.pack(">HHHHH", 0x8580 if address else 0x8583, 1, int(bool(answer)), 0, 0)
            self.socket.sendto(header + query[12:offset + 5] + answer, caller)


class NamedDeployment(harness.Cluster):
    """A secure cluster of hosts that have DNS names and one server each, as in deploy/cluster.toml."""

    def start_cluster(self):
        os.makedirs(self.directory + "/logs")
        self.environment = dict(os.environ)
        text = f'name = "trial"\n[registry]\nhosts = {HOSTS[:3]}\ndirectory = "{self.root}/data"\nport = {REGISTRY_PORT}\n'.replace("'", '"')
        for index, host in enumerate(HOSTS):
            text += f'[[host]]\nname = "{host}"\nport = {self.base_port + 2 * index}\ndisks = ["{self.root}/data"]\n'
        open(self.root + "/cluster.toml", "w").write(text)
        self.run_json("init", "cluster.toml", "--json")
        for kind in ("registry", "server"):
            for host in HOSTS:
                for name in os.listdir(f"{self.root}/deployment/hosts/{host}"):
                    path = f"{self.root}/deployment/hosts/{host}/{name}/{kind}.toml"
                    if not os.path.exists(path):
                        continue
                    command = [self.binary, kind, "--config", path]
                    if kind == "registry":  # The hosts share one network stack, so each node binds its own address.
                        command += ["--listen", f"{ADDRESSES[host]}:{REGISTRY_PORT}", "--peer-listen", f"{ADDRESSES[host]}:{REGISTRY_PORT + 1}"]
                    else:
                        assert self.run_command(*command[1:], "--format-only").returncode == 0
                    self.nodes[name] = {"name": name, "command": command, "pid": None}
                    self.start_nodes(name)
        for line in open(self.root + "/deployment/environment.sh"):
            name, value = line.removeprefix("export ").strip().split("=", 1)
            self.environment[name] = value.strip("'")
        result = self.run_command("admin", "init-registry")
        assert result.returncode == 0, result.stderr
        harness.wait_until(lambda: f"Chains:   {CHAIN_COUNT} healthy".encode() in self.run_command("status").stdout)


def time_append(cluster, binary):
    start_time = time.time()
    result = cluster.run_command("append", "lab1/camera", "--endpoints", f"{HOSTS[2]}:{BASE_PORT + 4}", data=b"second", binary=binary)
    return round(time.time() - start_time, 1), result.returncode, result.stderr[:160]


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    first_server, _ = NameServer("127.0.0.53"), NameServer("127.0.0.54")
    cluster = NamedDeployment(BASE_PORT, parent_directory="/dev/shm")
    open(cluster.root + "/resolv.conf", "w").write("nameserver 127.0.0.53\nnameserver 127.0.0.54\n")
    subprocess.run(["mount", "--bind", cluster.root + "/resolv.conf", "/etc/resolv.conf"], check=True)
    with cluster:
        chain = int(cluster.run_json("append", "lab1/camera", "--pin", data=b"first")["file"].rsplit("/", 1)[1].split(".")[0], 10)
        head = cluster.run_json("admin", "map")["chains"][chain]["servers"][0]["name"]
        cluster.signal_node(head, signal.SIGSTOP)
        time.sleep(5)
        cluster.run_json("append", "lab1/camera", "--pin", data=b"the chain has a new epoch")
        first_server.is_silent = "--control" not in sys.argv
        binaries = os.environ.get("CLIENT_BINARY", harness.BINARY).split(",")
        with ThreadPoolExecutor(COMMAND_COUNT * len(binaries)) as pool:
            futures = [[pool.submit(time_append, cluster, binary) for _ in range(COMMAND_COUNT)] for binary in binaries]
        results = [[future.result() for future in group] for group in futures]
    print(f"expected: each append exits with 0 within {MAX_SECONDS} s; paused={head}")
    for binary, group in zip(binaries, results):
        print(f"got with {binary}: seconds={[seconds for seconds, _, _ in group]} errors={[error for _, code, error in group if code]}")
    return int(any(code or seconds > MAX_SECONDS for seconds, code, _ in results[0]))


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
