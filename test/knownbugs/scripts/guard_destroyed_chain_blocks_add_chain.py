"""After a rebuild without a destroyed chain, `add-chain` never yields a working chain.

--control rebuilds the registry with both chains intact.
"""
import os, shutil, sys, time

from runbook import Deployment, describe_result, run_main

IS_CONTROL = "--control" in sys.argv


def main() -> int:
    with Deployment(int(os.environ.get("BASE_PORT", 20600)), host_count=9, spare_count=3) as cluster:
        destroyed_names = cluster.list_members(0)
        spare_names = sorted(set(cluster.list_servers()) - set(destroyed_names + cluster.list_members(1)))
        flags: list[str] = []
        if not IS_CONTROL:
            cluster.kill_nodes(*destroyed_names)
            flags = ["--lost", ",".join(destroyed_names), "--accept-data-loss"]
        cluster.kill_registry()
        shutil.rmtree(cluster.root + "/registry")
        cluster.start_registry()
        time.sleep(3)
        cluster.require_success(cluster.run_command("admin", "rebuild-registry", *flags))
        print("add-chain:", describe_result(cluster.run_command("admin", "add-chain", *spare_names, "--wait", "25s")))
        print(cluster.run_command("status").stdout.decode())
        print("expected: chain 2 is writable")
        if cluster.get_chain(2)["writable"]:
            print("got: the same")
            return 0
        print("got:", cluster.read_log(spare_names[0]).splitlines()[-1])
        return 1


run_main(main)
