"""The documented rolling upgrade fails old clients' keyed appends and puts if a chain is already full (U2).

No fault is injected. The clients stay on 40110fd, because the changelog upgrades them after the hosts.
--control fills no chain. Needs root, to mount small tmpfs filesystems in a private mount namespace.
"""
import json, os, shutil, subprocess, sys, tempfile, time, traceback

NEW_BINARY = os.path.abspath(os.environ["CHAINSTORE"])
OLD_BINARY = os.path.abspath(os.environ["CHAINSTORE_40110FD"])
BASE_PORT = int(os.environ.get("BASE_PORT", 17610))
HOSTS = ["h1", "h2", "h3"]
SERVERS = [f"{host}-s{index}" for host in HOSTS for index in range(2)]


class Deployment:
    def __init__(self):
        self.root, self.processes, self.mounts, self.environment = tempfile.mkdtemp(), {}, [], dict(os.environ)

    def run_command(self, binary, *arguments, data=b"", check=True):
        result = subprocess.run([binary, *arguments], input=data, capture_output=True, env=self.environment, cwd=self.root, timeout=90)
        assert result.returncode == 0 or not check, (arguments, result.stderr)
        return result

    def build_arguments(self, name):
        kind, host = ("registry", "h1") if name.startswith("registry") else ("server", name[:2])
        return [kind, "--config", f"{self.root}/deployment/hosts/{host}/{name}/{kind}.toml"]

    def restart_node(self, name, binary):
        if name in self.processes:
            self.processes[name].terminate()
            self.processes[name].wait()
        self.processes[name] = subprocess.Popen([binary, *self.build_arguments(name)], stderr=open(f"{self.root}/{name}.log", "ab"))

    def close(self):
        for process in self.processes.values():
            process.kill()
            process.wait()
        for path in self.mounts:
            subprocess.run(["umount", path])
        shutil.rmtree(self.root, ignore_errors=True)


def run_test(cluster, is_control):
    root = cluster.root
    text = f'name = "trial"\n[registry]\nhosts = ["h1"]\ndirectory = "{root}/registry"\nport = {BASE_PORT + 20}\n'
    for index, host in enumerate(HOSTS):
        text += f'[[host]]\nname = "{host}"\naddress = "127.0.0.1"\nservers = 2\nport = {BASE_PORT + 4 * index}\ndisks = ["{root}/{host}"]\n'
    with open(root + "/cluster.toml", "w") as file:
        file.write(text)
    first_map = json.loads(cluster.run_command(OLD_BINARY, "init", "cluster.toml", "--json").stdout)["first_map"]
    for server in first_map["chains"][0]["servers"]:
        path = f"{root}/{server['host']}/{server['name']}"
        os.makedirs(path)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=220m", "tmpfs", path], check=True)
        cluster.mounts.append(path)
    cluster.restart_node("registry-0", OLD_BINARY)
    for name in SERVERS:
        cluster.run_command(OLD_BINARY, *cluster.build_arguments(name), "--format-only")
        cluster.restart_node(name, OLD_BINARY)
    for line in open(root + "/deployment/environment.sh"):
        name, value = line.removeprefix("export ").strip().split("=", 1)
        cluster.environment[name] = value.strip("'")
    cluster.run_command(OLD_BINARY, "admin", "init-registry")
    for index in range(60):
        if is_control or b"1 full" in cluster.run_command(OLD_BINARY, "status").stdout:
            break
        cluster.run_command(OLD_BINARY, "append", f"lab/filler-{index}", data=bytes(4 << 20))
    else:
        raise AssertionError("chain 0 did not fill up")

    def write_with_old_client(stage):
        results = []
        for index in range(10):
            for arguments in (["append", "lab/stream", "--idempotency-key", f"{stage}-{index}"], ["put", "-", f"lab/{stage}-{index}"]):
                results.append(cluster.run_command(OLD_BINARY, *arguments, data=b"content", check=False))
        errors = [result.stderr.decode().strip() for result in results if result.returncode != 0]
        print(f"{stage}: {len(errors)} of {len(results)} writes failed", *errors[:1])
        return len(errors)

    assert write_with_old_client("before") == 0
    failure_count = 0
    for host in HOSTS:
        cluster.run_command(NEW_BINARY, "admin", "drain", host)
        for index in range(2):
            cluster.restart_node(f"{host}-s{index}", NEW_BINARY)
        cluster.run_command(NEW_BINARY, "admin", "undrain", host)
        time.sleep(20 if host == HOSTS[-1] else 0)
        failure_count += write_with_old_client("after-" + host)
    print(f"expected: 0 failed writes\ngot:      {failure_count}")
    return int(failure_count > 0)


if __name__ == "__main__":
    if "--in-namespace" not in sys.argv:
        if subprocess.run(["unshare", "-m", "true"]).returncode != 0:
            sys.exit(2)
        os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--in-namespace"])
    deployment = Deployment()
    try:
        exit_code = run_test(deployment, "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    finally:
        deployment.close()
    sys.exit(exit_code)
