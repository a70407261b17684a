"""Automatic replacement takes a spare that is down, although another one runs.

--control leaves both spares running.
"""
import contextlib, os, sys

from runbook import Deployment, SetupError, describe_result, run_main, wait_until

IS_CONTROL = "--control" in sys.argv


def main():
    with Deployment(int(os.environ.get("BASE_PORT", 16700)), host_count=5, spare_count=2) as cluster:
        cluster.append_blob(os.urandom(5000))
        lost, first_spare = cluster.list_members()[0], cluster.get_status()["spares"][0]["name"]
        cluster.kill_nodes(lost, *([] if IS_CONTROL else [first_spare]))
        wait_until(lambda: len(cluster.list_members()) == 2, "the chain has 2 members")
        print("declare-lost:", describe_result(cluster.require_success(cluster.run_command("admin", "declare-lost", "server", lost))))
        with contextlib.suppress(SetupError):
            cluster.wait_until_healthy(25)
        print(cluster.run_command("status").stdout.decode())
        members = cluster.list_members()
        print(f"expected: a running spare replaces {lost} at once\ngot: members={members}")
        return 0 if len(members) == 3 else 1


run_main(main)
