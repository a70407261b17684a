"""One of two name servers stops answering. Every name still resolves, after the resolver's default timeout of 5 s.

Needs root. The cluster, both name servers and resolv.conf are in private network and mount namespaces.
--control keeps the first name server running. --timeout-1 sets "options timeout:1" in resolv.conf.
"""
import os, socket, struct, subprocess, sys, threading, time, traceback

if "IS_IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-mn", sys.executable, *sys.argv], dict(os.environ, IS_IN_NAMESPACE="1"))
import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 14100))
HOSTS = [f"store{number}.lab.test" for number in (1, 2, 3)]
ADDRESSES = {host: f"127.0.1.{index + 1}" for index, host in enumerate(HOSTS)}
OBSERVATION_SECONDS = 30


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
    """A secure cluster of three hosts that have DNS names, as in deploy/cluster.toml."""

    def start_cluster(self):
        os.makedirs(self.directory + "/logs")
        self.environment = dict(os.environ)
        text = f'name = "trial"\n[registry]\nhosts = {HOSTS}\ndirectory = "{self.root}/data"\nport = {self.base_port + 20}\n'.replace("'", '"')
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
                        command += ["--listen", f"{ADDRESSES[host]}:{self.base_port + 20}", "--peer-listen", f"{ADDRESSES[host]}:{self.base_port + 21}"]
                    else:
                        assert self.run_command(*command[1:], "--format-only").returncode == 0
                    self.nodes[name] = {"name": name, "command": command, "pid": None}
                    self.start_nodes(name)
        for line in open(self.root + "/deployment/environment.sh"):
            name, value = line.removeprefix("export ").strip().split("=", 1)
            self.environment[name] = value.strip("'")
        result = self.run_command("admin", "init-registry")
        assert result.returncode == 0, result.stderr
        harness.wait_until(lambda: b"Chains:   1 healthy" in self.run_command("status").stdout)


def append_over_http(cluster, host_index):
    """Append with curl, which resolves the host name with the same resolv.conf. Return the HTTP status."""
    token = open(cluster.environment["CHAINSTORE_TOKEN_FILE"]).read().strip()
    return subprocess.run(
        ["curl", "-s", "--noproxy", "*", "-m", "50", "-o", "/dev/null", "-w", "%{http_code}", "--cacert", cluster.environment["CHAINSTORE_CA_FILE"], "-H", "@-",
         "--data-binary", "frame", f"https://{HOSTS[host_index]}:{BASE_PORT + 2 * host_index + 1}/v1/append/lab1/camera"],
        input="Authorization: Bearer " + token, capture_output=True, text=True).stdout


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    first_server, _ = NameServer("127.0.0.53"), NameServer("127.0.0.54")
    cluster = NamedDeployment(BASE_PORT)
    options = "options timeout:1\n" if "--timeout-1" in sys.argv else ""
    open(cluster.root + "/resolv.conf", "w").write("nameserver 127.0.0.53\nnameserver 127.0.0.54\n" + options)
    subprocess.run(["mount", "--bind", cluster.root + "/resolv.conf", "/etc/resolv.conf"], check=True)
    failure_count = 0
    with cluster:
        receipt = cluster.run_json("append", "lab1/camera", data=b"first")
        assert append_over_http(cluster, 0) == "201"
        first_server.is_silent = "--control" not in sys.argv
        start = time.time()
        print(f"getaddrinfo: {socket.getaddrinfo(HOSTS[0], 1, socket.AF_INET)[0][4][0]} after {time.time() - start:.1f} s")

        start = time.time()
        result = cluster.run_command("append", "lab1/camera", data=b"second")
        print(f"1. append with all nodes running: expected exit=0, got {harness.describe_result(result)} after {time.time() - start:.0f} s")
        failure_count += result.returncode != 0
        result = cluster.run_command("read", receipt["file"], 0, 5)
        print(f"   read of a receipt: expected exit=0, got {harness.describe_result(result)}")
        failure_count += result.returncode != 0
        print("   curl through a gateway with open connections: HTTP", append_over_http(cluster, 0))

        victim = HOSTS[1] + "-s0"
        cluster.kill_nodes(victim)
        cluster.start_nodes(victim)
        start, status = time.time(), ""
        while status != "201" and time.time() - start < OBSERVATION_SECONDS:
            status = append_over_http(cluster, 0)
        print(f"2. curl after one server restarted: expected HTTP 201 within 15 s plus curl's own lookup, got HTTP {status} after {time.time() - start:.0f} s")
        failure_count += status != "201" or time.time() - start > 20

        log_path = cluster.directory + "/logs/registry-1.log"
        count_promotions = lambda: open(log_path).read().count("registry node is a voter")
        promotion_count = count_promotions()
        cluster.kill_nodes("registry-1")
        cluster.start_nodes("registry-1")
        start = time.time()
        while count_promotions() == promotion_count and time.time() - start < OBSERVATION_SECONDS:
            time.sleep(0.5)
        is_voter = count_promotions() > promotion_count
        print(f"3. restarted registry node: expected is_voter=True, got is_voter={is_voter} after {time.time() - start:.0f} s: {open(log_path).readlines()[-1][30:330].strip()}")
        failure_count += not is_voter

        first_server.is_silent = False
        start = time.time()
        result = cluster.run_command("append", "lab1/camera", data=b"third")
        print(f"with the first name server back: exit={result.returncode} after {time.time() - start:.0f} s")
        assert cluster.run_command("read", receipt["file"], 0, 5).stdout == b"first"
        if "--verbose" in sys.argv:
            print(cluster.run_command("epochs", 0).stdout.decode())
            subprocess.run(f"tail -n 8 {cluster.directory}/logs/store*.log | cut -c1-330", shell=True)
    return 1 if failure_count else 0


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
