"""Servers that supersede a forked map version drop their revocations, and accept a revoked token again.

The spare is down during the revocation. After a rollback of the registry it starts first, and commits a change.
--control omits that change, so the map does not fork.
"""
import os, shutil, sys, time

from runbook import Deployment, describe_result, run_main, wait_until

IS_CONTROL = "--control" in sys.argv


def main() -> int:
    with Deployment(int(os.environ.get("BASE_PORT", 20700)), host_count=4, spare_count=1) as cluster:
        member_names = cluster.list_members()
        (spare_name,) = set(cluster.list_servers()) - set(member_names)
        receipt = cluster.append_blob(b"data")
        cluster.require_success(cluster.run_command("admin", "token", "create", "analyst.token", "--role", "read"))
        read_command = ("read", receipt["file"], receipt["offset"], 4, "--token-file", "analyst.token", "--timeout", "5s")
        cluster.require_success(cluster.run_command(*read_command))
        cluster.kill_nodes(spare_name)
        cluster.kill_registry()
        shutil.copytree(cluster.root + "/registry", cluster.root + "/registry.old")
        cluster.start_registry()
        wait_until(lambda: cluster.run_command("admin", "token", "revoke", "analyst.token").returncode == 0, "the token is revoked")
        time.sleep(6)
        wait_until(lambda: cluster.run_command(*read_command).returncode != 0, "the token is refused")
        cluster.kill_nodes(*cluster.processes)
        shutil.rmtree(cluster.root + "/registry")
        os.rename(cluster.root + "/registry.old", cluster.root + "/registry")
        cluster.start_registry()
        cluster.start_server(spare_name)
        if not IS_CONTROL:
            wait_until(lambda: cluster.run_command("admin", "set-spare-delay", "6h").returncode == 0, "the map has changed")
        for name in member_names:
            cluster.start_server(name)
        cluster.wait_until_healthy()
        print("after the restart:", describe_result(cluster.run_command(*read_command)))
        time.sleep(20)
        result = cluster.run_command(*read_command)
        print(cluster.run_command("status").stdout.decode())
        print("expected: the revoked token is refused 20 s later")
        print("got:", describe_result(result))
        return 1 if result.returncode == 0 else 0


run_main(main)
