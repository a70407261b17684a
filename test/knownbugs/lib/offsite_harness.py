"""A secure deployment with archive disks, a directory mirror and its agents, and the documented restore procedures."""
import glob, os, shutil, subprocess, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 24000))
IS_CONTROL = "--control" in sys.argv


class MirroredSite(harness.Cluster):
    """Host hN has the server hN-s0. The registry has one node, on a host without servers."""

    def __init__(self, host_count=3, spare_count=0, server_flags=()):
        super().__init__(BASE_PORT)
        self.spare_count, self.server_flags = spare_count, list(server_flags)
        self.hosts, self.next_host_index = [f"h{index}" for index in range(host_count)], host_count
        self.agents, self.store_flags = {}, ["--store", "store"]

    def run_logged(self, *arguments, data=b""):
        result = self.run_command(*arguments, data=data)
        print("$ chainstore", *arguments, f"-> exit={result.returncode}", flush=True)
        for line in (result.stderr[:1500] + result.stdout[:1500]).decode(errors="replace").splitlines():
            print("   ", line.replace(self.root, "."), flush=True)
        return result

    def run_checked(self, *arguments, data=b""):
        result = self.run_command(*arguments, data=data)
        assert result.returncode == 0, (arguments, result.returncode, result.stdout[:1000], result.stderr[:1000])
        return result.stdout

    def write_file(self, name, content):
        with open(os.path.join(self.root, name), "wb") as file:
            file.write(content)

    def read_file(self, name):
        with open(os.path.join(self.root, name), "rb") as file:
            return file.read()

    def run_init(self):
        text = f'name = "trial"\nspares = {self.spare_count}\n[registry]\nhosts = ["r0"]\ndirectory = "{self.root}/registry"\nport = {BASE_PORT - 10}\n'
        text += '[[host]]\nname = "r0"\naddress = "127.0.0.1"\nservers = 0\n'
        for name in self.hosts:
            text += f'[[host]]\nname = "{name}"\naddress = "127.0.0.1"\nport = {BASE_PORT + 2 * int(name[1:])}\n'
            text += f'disks = ["{self.root}/{name}/log"]\narchive-disks = ["{self.root}/{name}/archive"]\n'
        self.write_file("cluster.toml", text.encode())
        self.run_checked("init", "cluster.toml")
        for path in sorted(glob.glob(self.root + "/deployment/hosts/*/*/*.toml")):
            name, kind = path.split("/")[-2], os.path.basename(path).removesuffix(".toml")
            flags = self.server_flags if kind == "server" else []
            self.nodes.setdefault(name, {"name": name, "command": [self.binary, kind, "--config", path, *flags], "pid": None})
        for line in open(self.root + "/deployment/environment.sh"):
            name, value = line.removeprefix("export ").strip().split("=", 1)
            self.environment[name] = value.strip("'")

    def list_servers(self):
        return [host + "-s0" for host in self.hosts]

    def format_and_start(self, *servers):
        for name in servers:
            self.run_checked(*self.nodes[name]["command"][1:], "--format-only", "--format-empty")
        self.start_nodes(*servers)

    def start_cluster(self):
        os.makedirs(self.directory + "/logs")
        self.environment = dict(os.environ)
        self.run_init()
        self.start_nodes("registry-0")
        self.format_and_start(*self.list_servers())
        self.run_checked("admin", "init-registry")
        self.wait_until_healthy()

    def stop_cluster(self):
        for name in list(self.agents):
            self.stop_agent(name)
        super().stop_cluster()

    def add_hosts(self, count):
        """Add count hosts to the cluster file, and return their servers, which are not formatted."""
        added = [f"h{self.next_host_index + index}" for index in range(count)]
        self.hosts, self.next_host_index = self.hosts + added, self.next_host_index + count
        self.run_init()
        return [host + "-s0" for host in added]

    def list_chains(self):
        return [[server["name"] for server in chain["servers"] if server["state"] != "lost"] for chain in self.run_json("admin", "map")["chains"]]

    def wait_until_healthy(self, timeout=60):
        expected = f"Chains:   {len(self.list_chains())} healthy".encode()
        harness.wait_until(lambda: expected in self.run_command("status").stdout, timeout)

    def create_mirror(self):
        os.mkdir(self.root + "/store")
        for name in "mirror.key", "escrow.key":
            self.run_checked("mirror", "create-key", name)
        self.run_checked("admin", "token", "create", "mirror.token", "--role", "mirror")
        self.enable_mirror()
        self.start_agent()

    def enable_mirror(self, *flags):
        return self.run_checked("mirror", "enable", *self.store_flags, "--key-file", "mirror.key", "--escrow-key-file", "escrow.key", *flags)

    def start_agent(self, *flags, name="default", key_file="mirror.key"):
        self.stop_agent(name)
        command = [self.binary, "mirror", "run", "--name", name, *self.store_flags, "--key-file", key_file, "--token-file", "mirror.token", *flags]
        with open(f"{self.directory}/logs/agent-{name}.log", "ab") as log:
            self.agents[name] = subprocess.Popen(command, env=self.environment, cwd=self.root, stdout=log, stderr=log)

    def stop_agent(self, name="default"):
        if agent := self.agents.pop(name, None):
            agent.kill()
            agent.wait()

    def destroy_servers(self, *servers):
        self.kill_nodes(*[name for name in servers if self.nodes[name]["pid"]])
        for name in servers:
            shutil.rmtree(f"{self.root}/{name.removesuffix('-s0')}", ignore_errors=True)

    def destroy_site(self):
        """Erase every server and the registry. The store, the keys and the deployment directory remain."""
        self.kill_nodes(*[name for name, node in self.nodes.items() if node["pid"]])
        self.destroy_servers(*self.list_servers())
        shutil.rmtree(self.root + "/registry")

    def prepare_site(self):
        """Run steps 2 and 3 of "The site" in docs/mirror-restore.md."""
        for step in ["start", "--keep-tokens"], ["switch"], ["finish"]:
            self.run_checked("admin", "rotate-authority", *step)
        self.start_nodes("registry-0")

    def restore_site(self, *flags, key_file="escrow.key"):
        return self.run_logged("mirror", "restore", "--site", *self.store_flags, "--key-file", key_file, "--powered-off", *flags)

    def restore_chain(self, chain_id, *servers, key_file="escrow.key"):
        return self.run_logged("mirror", "restore", "--chain", chain_id, *servers, *self.store_flags, "--key-file", key_file, "--powered-off", "--wait", "60s")

    def waive_gap(self, chain_id, timeout=60):
        """Repeat the waiver until it succeeds or timeout seconds have passed, and return the last result."""
        deadline = time.time() + timeout
        while True:
            result = self.run_command("admin", "declare-lost", "range", chain_id, "--waive-proof")
            if result.returncode == 0 or time.time() > deadline:
                return result
            time.sleep(0.5)

    def append_blob(self, prefix, content, *flags):
        return self.run_json("append", prefix, "--json", *flags, data=content)

    def read_blob(self, receipt, *flags):
        return self.run_command("read", receipt["file"], receipt["offset"], receipt["length"], *flags)


def run_script(run_scenario):
    """Exit with 1 if run_scenario returns true, with 0 if it returns false, and with 2 if it raises."""
    try:
        has_bug = run_scenario()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(1 if has_bug else 0)
