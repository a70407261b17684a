"""A secure cluster whose cluster file a script can edit."""
import glob, json, os, shutil, subprocess
from typing import Any

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 23000))


class HostDeployment(harness.Cluster):
    """A secure cluster from `chainstore init` on loopback. Host hN has the server hN-s0 and the disk ROOT/hN/log."""

    def __init__(self, host_count: int = 3, spare_count: int = 0, registry_count: int = 1, server_options: str = "") -> None:
        super().__init__(BASE_PORT)
        self.spare_count, self.registry_count, self.server_options = spare_count, registry_count, server_options
        self.registry_port = BASE_PORT + 100
        self.hosts = {f"h{index}": self.describe_host(f"h{index}", index) for index in range(host_count)}

    def describe_host(self, name: str, port_index: int) -> dict[str, Any]:
        return {"address": "127.0.0.1", "port": BASE_PORT + 4 * port_index, "disks": [f"{self.root}/{name}/log"]}

    def run_init(self) -> subprocess.CompletedProcess[bytes]:
        text = f'name = "trial"\nspares = {self.spare_count}\n[server]\n{self.server_options}\n[registry]\n'
        text += f'hosts = {json.dumps(["h0"] * self.registry_count)}\ndirectory = "{self.root}/registry"\nport = {self.registry_port}\n'
        for name, keys in self.hosts.items():
            text += f'[[host]]\nname = "{name}"\n' + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
        with open(self.root + "/cluster.toml", "w") as file:
            file.write(text)
        result = self.run_command("init", "cluster.toml")
        for path in sorted(glob.glob(self.root + "/deployment/hosts/*/*/*.toml")):
            name, kind = path.split("/")[-2], os.path.basename(path).removesuffix(".toml")
            self.nodes.setdefault(name, {"name": name, "command": [self.binary, kind, "--config", path], "pid": None})
        return result

    def format_server(self, name: str, *flags: str) -> subprocess.CompletedProcess[bytes]:
        return self.run_command(*self.nodes[name]["command"][1:], "--format-only", *flags)

    def start_cluster(self) -> None:
        os.makedirs(self.directory + "/logs")
        self.environment = dict(os.environ)
        require_success(self.run_init())
        shutil.copytree(self.root + "/deployment", self.root + "/backup")
        self.start_nodes(*self.list_nodes("registry"))
        for name in self.list_nodes("h"):
            require_success(self.format_server(name, "--format-empty"))
            self.start_nodes(name)
        for line in open(self.root + "/deployment/environment.sh"):
            name, value = line.removeprefix("export ").strip().split("=", 1)
            self.environment[name] = value.strip("'")
        require_success(self.run_command("admin", "init-registry"))
        self.wait_for_status(f"Chains:   {len(self.list_chains())} healthy")

    def list_nodes(self, prefix: str) -> list[str]:
        return [name for name in self.nodes if name.startswith(prefix)]

    def list_chains(self) -> list[list[str]]:
        return [[server["name"] for server in chain["servers"]] for chain in self.run_json("admin", "map")["chains"]]

    def wait_for_status(self, text: str, timeout: float = 60) -> None:
        harness.wait_until(lambda: text.encode() in self.run_command("status").stdout, timeout)

    def run_logged(self, *arguments: Any, data: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        result = self.run_command(*arguments, data=data)
        print("$ chainstore", *arguments, f"-> exit={result.returncode}\n{(result.stdout[:2000] + result.stderr[:2000]).decode(errors='replace')}", flush=True)
        return result


def require_success(result: subprocess.CompletedProcess[bytes]) -> subprocess.CompletedProcess[bytes]:
    assert result.returncode == 0, (result.args, result.stdout, result.stderr)
    return result
