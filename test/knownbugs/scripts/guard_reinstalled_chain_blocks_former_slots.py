"""After a rebuild without a destroyed chain and its reinstallation, the slots that it had handed over stay unavailable.

--control omits the handover.
"""
import os, shutil, sys, time
from concurrent.futures import ThreadPoolExecutor

from runbook import Deployment, describe_result, run_main

IS_CONTROL = "--control" in sys.argv
NAME_COUNT = 16


def main() -> int:
    with Deployment(int(os.environ.get("BASE_PORT", 20500)), host_count=9) as cluster:
        if not IS_CONTROL:
            cluster.require_success(cluster.run_command("admin", "set-weight", 0, 0))
            time.sleep(7)
        for index in range(NAME_COUNT):
            cluster.require_success(cluster.run_command("put", "-", f"old{index}/object", data=b"old"))
            cluster.require_success(cluster.run_command("append", f"stream{index}", "--idempotency-key", "key", data=b"old"))
        destroyed_names = cluster.list_members(0)
        cluster.kill_nodes(*destroyed_names)
        cluster.kill_registry()
        for path in [cluster.root + "/registry", *(cluster.get_disk_path(name, "log") for name in destroyed_names)]:
            shutil.rmtree(path)
        cluster.start_registry()
        time.sleep(3)
        cluster.require_success(cluster.run_command("admin", "rebuild-registry", "--lost", ",".join(destroyed_names), "--accept-data-loss"))
        for name in destroyed_names:
            cluster.require_success(cluster.format_server(name))
        other_names = [name for name in cluster.list_servers() if name not in destroyed_names]
        cluster.kill_nodes(*other_names)
        for name in cluster.list_servers():
            cluster.start_server(name)
        cluster.wait_until_healthy()
        time.sleep(10)
        print(cluster.run_command("status").stdout.decode())
        print("verify: exit", cluster.run_command("verify").returncode)
        commands = [command for index in range(NAME_COUNT) for command in (
            ("put", "-", f"new{index}/object"), ("get", f"old{index}/object", "-"), ("append", f"stream{index}", "--idempotency-key", "key"))]
        with ThreadPoolExecutor(len(commands)) as pool:
            results = list(pool.map(lambda command: cluster.run_command(*command, "--timeout", "16s", data=b"old"), commands))
        failures = [(command, result) for command, result in zip(commands, results) if result.returncode == 11]
        for verb in ("put", "get", "append"):
            print(verb, "exit codes:", [result.returncode for command, result in zip(commands, results) if command[0] == verb])
        print("expected: no request is unavailable while every chain is healthy")
        print(f"got: {len(failures)} of {len(commands)} are", *[(command, describe_result(result)) for command, result in failures[:1]])
        return 1 if failures else 0


run_main(main)
