"""For a new disk that is not formatted yet, both remedies that `status` prints for a provisional seal fail.

A power failure interrupts "Add a disk" after the changed server.toml was copied. --control formats the disk before the start.
"""
import os, sys, time

IS_CONTROL = "--control" in sys.argv


import shlex

from runbook import Deployment, describe_result, run_main, wait_until


def main():
    with Deployment(int(os.environ.get("BASE_PORT", 16800))) as cluster:
        names = cluster.list_members()
        cluster.append_blob(os.urandom(5000))
        cluster.hosts["h1"]["disks"].append("new")
        os.mkdir(cluster.get_disk_path("h1-s0", "new"))
        cluster.run_init()
        cluster.kill_nodes(*names)
        if IS_CONTROL:
            cluster.require_success(cluster.format_server("h1-s0"))
        for name in names:
            cluster.start_server(name)
        wait_until(lambda: (chain := cluster.get_chain())["writable"] and len(chain["members"]) == 3, "the chain has 3 members")
        time.sleep(5)
        text = cluster.run_command("status").stdout.decode()
        print(text)
        print("expected: the seal is final, or a printed remedy makes it final")
        if not cluster.get_chain().get("provisional_seals") or "format" in text:
            print("got: the same")
            return 0
        cluster.kill_nodes("h1-s0")
        cluster.start_server("h1-s0")
        time.sleep(10)
        for command in [command for seal in cluster.get_chain().get("provisional_seals", []) for command in seal["commands"]]:
            print(f"{command}: {describe_result(cluster.run_command(*shlex.split(command)[1:]))}")
        time.sleep(3)
        result = cluster.run_command("put", "-", "run/object", "--timeout", "5s", data=b"data")
        print("got: put after both remedies:", describe_result(result))
        return 1 if result.returncode else 0


run_main(main)
