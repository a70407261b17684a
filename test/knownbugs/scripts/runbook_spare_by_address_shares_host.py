"""A spare that was added as HOST:PORT replaces a server although it shares a host with the chain, and `drain` of that host omits it.

The cluster file gives each host a name and an address. --control adds the same spare by its name.
"""
import os, sys, time

from runbook import Deployment, describe_result, run_main, wait_until

IS_CONTROL = "--control" in sys.argv


def main():
    cluster = Deployment(int(os.environ.get("BASE_PORT", 16500)))
    for host, settings in cluster.hosts.items():
        settings["address"] = f"127.0.16.{host[1:]}"
    with cluster:
        cluster.append_blob(os.urandom(5000))
        cluster.hosts["h3"]["servers"] = 2
        cluster.run_init()
        cluster.require_success(cluster.format_server("h3-s1"))
        cluster.start_server("h3-s1")
        spare = "h3-s1" if IS_CONTROL else f"127.0.16.3:{cluster.base_port + 16}"
        wait_until(lambda: cluster.run_command("admin", "add-spare", spare).returncode == 0, "the spare is added")
        cluster.kill_nodes("h1-s0")
        wait_until(lambda: len(cluster.list_members()) == 2, "the chain has 2 members")
        print("declare-lost:", describe_result(cluster.require_success(cluster.run_command("admin", "declare-lost", "server", "h1-s0"))))
        time.sleep(10)
        members = cluster.list_members()
        print(cluster.run_command("status").stdout.decode())
        print("drain h3:", describe_result(cluster.run_command("admin", "drain", "h3", "--dry-run")))
        print("expected: h3-s1 does not join the chain of h3-s0")
        print(f"got: members={members}")
        return 1 if "h3-s1" in members else 0


run_main(main)
