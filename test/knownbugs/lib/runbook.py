"""A cluster on which a script follows the runbook."""
import json, os, shutil, subprocess, sys, tempfile, time

BINARY = os.path.abspath(os.environ["CHAINSTORE"])


class SetupError(Exception):
    """The script could not reach the state that it tests."""


def wait_until(predicate, description, timeout=40):
    deadline = time.time() + timeout
    while time.time() < deadline:
        if result := predicate():
            return result
        time.sleep(0.2)
    raise SetupError(f"timeout={timeout} s while waiting until {description}")


class Deployment:
    """A cluster from `chainstore init`. Each host has its own ports and disk directories on loopback."""

    def __init__(self, base_port, host_count=3, spare_count=0, disks=("log",), archive_disks=(), server_options="", binary=BINARY):
        self.binary = binary  # It runs the later commands and nodes, and may be changed.
        self.root, self.base_port, self.processes = tempfile.mkdtemp(), base_port, {}
        self.spare_count, self.server_options, self.environment = spare_count, server_options, dict(os.environ)
        self.hosts = {f"h{number}": {"disks": list(disks), "archive-disks": list(archive_disks), "servers": 1} for number in range(1, host_count + 1)}

    def __enter__(self):
        try:
            self.run_init()
            self.start_registry()
            for name in self.list_servers():
                self.require_success(self.format_server(name))
                self.start_server(name)
            self.require_success(self.run_command("admin", "init-registry"))
            self.wait_until_healthy()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill_nodes(*self.processes)
        shutil.rmtree(self.root, ignore_errors=True)

    def list_servers(self):
        return [f"{host}-s{index}" for host, settings in self.hosts.items() for index in range(settings["servers"])]

    def run_init(self):
        text = (f'name = "trial"\nspares = {self.spare_count}\n[server]\n{self.server_options}\n[registry]\n'
                f'hosts = ["localhost", "localhost", "localhost"]\ndirectory = "{self.root}/registry"\nport = {self.base_port}\n'
                '[[host]]\nname = "localhost"\nservers = 0\n')
        for host, settings in self.hosts.items():
            text += f'[[host]]\nname = "{host}"\naddress = "{settings.get("address", "127.0.0.1")}"\nservers = {settings["servers"]}\n'
            text += f"port = {self.get_port(host)}\n"
            for key in ("disks", "archive-disks"):
                if settings[key]:
                    text += f"{key} = {json.dumps([f'{self.root}/{host}/{disk}' for disk in settings[key]])}\n"
        with open(self.root + "/cluster.toml", "w") as file:
            file.write(text)
        result = self.require_success(self.run_command("init", "cluster.toml"))
        for line in open(self.root + "/deployment/environment.sh"):
            name, value = line.removeprefix("export ").strip().split("=", 1)
            self.environment[name] = value.strip("'")
        return result

    def run_command(self, *arguments, data=b"", timeout=120, binary=None):
        return subprocess.run([binary or self.binary, *map(str, arguments)], input=data, capture_output=True, env=self.environment, cwd=self.root, timeout=timeout)

    def require_success(self, result):
        if result.returncode != 0:
            raise SetupError(describe_result(result))
        return result

    def start_node(self, name, *arguments):
        self.processes[name] = subprocess.Popen([self.binary, *arguments], stdout=subprocess.DEVNULL, stderr=open(f"{self.root}/{name}.log", "ab"))

    def start_registry(self, indexes=range(3)):
        for index in indexes:
            self.start_node(f"registry-{index}", "registry", "--config", f"{self.root}/deployment/hosts/localhost/registry-{index}/registry.toml")

    def kill_registry(self):
        self.kill_nodes("registry-0", "registry-1", "registry-2")

    def get_port(self, host):
        return self.base_port + 2 + 4 * int(host[1:])

    def get_config_path(self, name):
        return f"{self.root}/deployment/hosts/{name.split('-')[0]}/{name}/server.toml"

    def get_disk_path(self, name, disk):
        return f"{self.root}/{name.split('-')[0]}/{disk}"

    def format_server(self, name, *flags):
        return self.run_command("server", "--config", self.get_config_path(name), "--format-only", *flags)

    def start_server(self, name, *flags):
        self.start_node(name, "server", "--config", self.get_config_path(name), *flags)

    def restart_servers(self, binary, *names):
        """Restart the servers one at a time. binary also runs the later commands and nodes."""
        self.binary = binary
        for name in names:
            self.kill_nodes(name)
            self.start_server(name)
            time.sleep(1)
            self.wait_until_healthy()

    def kill_nodes(self, *names):
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def read_log(self, name):
        return open(f"{self.root}/{name}.log").read()

    def get_status(self):
        result = self.run_command("status", "--json", "--timeout", "5s")
        return json.loads(result.stdout) if result.returncode == 0 else None

    def get_chain(self, chain_id=0):
        status = self.get_status()
        return status["chains"][chain_id] if status else {"members": [], "map_servers": [], "writable": False}

    def list_members(self, chain_id=0):
        return [member["name"] for member in self.get_chain(chain_id)["members"]]

    def wait_until_healthy(self, timeout=60):
        def is_healthy():
            status = self.get_status()
            return status and all(
                (chain["writable"] or chain.get("full")) and len(chain["members"]) >= 3 and not chain.get("provisional_seals")
                and all(member["missing_bytes"] == 0 and member["role"] != "repairing" for member in chain["members"]) for chain in status["chains"])
        wait_until(is_healthy, "every chain is healthy", timeout)

    def append_blob(self, data, prefix="lab/instrument"):
        return json.loads(self.require_success(self.run_command("append", prefix, "--json", data=data)).stdout)

    def read_blob(self, receipt, length):
        return self.run_command("read", receipt["file"], receipt["offset"], length, "--timeout", "8s")


def describe_result(result):
    return f"exit={result.returncode} stdout={result.stdout[:600].decode(errors='replace')!r} stderr={result.stderr[:600].decode(errors='replace')!r}"


def run_main(main):
    try:
        sys.exit(main())
    except (SetupError, subprocess.TimeoutExpired) as error:
        print("setup failed:", error)
        sys.exit(2)
