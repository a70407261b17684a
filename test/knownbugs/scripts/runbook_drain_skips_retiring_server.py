"""`drain HOST` skips a server that is being replaced, without its guard, and says that the host has no server in a chain.

--control omits the replacement.
"""
import os, sys, time

from runbook import Deployment, describe_result, run_main, wait_until

IS_CONTROL = "--control" in sys.argv


def main():
    with Deployment(int(os.environ.get("BASE_PORT", 16000)), host_count=4, spare_count=1) as cluster:
        cluster.append_blob(os.urandom(5000))
        old, stopped, _ = cluster.list_members()
        spare = cluster.get_status()["spares"][0]["name"]
        # The other server and, in place of a long repair, the spare are down.
        cluster.kill_nodes(stopped)
        if not IS_CONTROL:
            cluster.require_success(cluster.run_command("admin", "replace", old))
        cluster.kill_nodes(spare)
        time.sleep(2)
        wait_until(lambda: len(cluster.list_members()) == 2, "the chain has 2 members")
        print("members:", cluster.list_members())
        result = cluster.run_command("admin", "drain", old.split("-")[0])
        print("expected: drain refuses, because 1 complete copy would remain")
        print("got:", describe_result(result))
        if result.returncode != 0:
            return 0
        print("members after the drain:", cluster.list_members())
        cluster.kill_nodes(old)
        print("append while the drained host is stopped:", describe_result(cluster.run_command("append", "lab/instrument", "--timeout", "10s", data=b"blob")))
        return 1


run_main(main)
