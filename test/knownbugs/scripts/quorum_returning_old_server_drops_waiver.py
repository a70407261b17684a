"""A 40110fd server that was down during `--waive-proof` drops the waiver when it commits a later map.

Chain 1 has lost every disk and two servers, so its seal cannot become final at once. --control upgrades the returning server.
"""
import json, os, shutil, sys

from runbook import BINARY, Deployment, run_main, wait_until

OLD_BINARY = os.environ["CHAINSTORE_40110FD"]
CHANGE_COUNT = 40  # Any server may take a change.


def fetch_waived_epochs(cluster: Deployment) -> list[int] | None:
    return json.loads(cluster.require_success(cluster.run_command("admin", "map")).stdout)["chains"][1].get("waived_epochs")


def main() -> int:
    with Deployment(int(os.environ.get("BASE_PORT", 21000)), host_count=6, server_options='reserve = "4MiB"', binary=OLD_BINARY) as cluster:
        old_server, emptied_servers = cluster.list_members(0)[2], cluster.list_members(1)
        cluster.restart_servers(BINARY, *(name for name in cluster.list_servers() if name != old_server))
        cluster.kill_nodes(old_server, *emptied_servers)
        for name in emptied_servers:
            shutil.rmtree(cluster.get_disk_path(name, "log"))
            cluster.require_success(cluster.format_server(name, "--format-empty"))
        for name in emptied_servers:
            cluster.start_server(name)
        wait_until(lambda: b"--waive-proof" in cluster.run_command("status").stdout, "status asks for a waiver")
        cluster.kill_nodes(*emptied_servers[1:])
        for name in emptied_servers[1:]:
            cluster.require_success(cluster.run_command("admin", "declare-lost", "server", name, "--accept-data-loss"))
        wait_until(lambda: cluster.run_command("admin", "declare-lost", "range", 1, "--waive-proof").returncode == 0, "the waiver is accepted")
        expected = wait_until(lambda: fetch_waived_epochs(cluster), "the map has the waiver")

        cluster.binary = BINARY if "--control" in sys.argv else OLD_BINARY
        cluster.start_server(old_server)
        cluster.binary = BINARY
        wait_until(lambda: old_server in cluster.list_members(0), f"{old_server} has rejoined", 90)
        for hours in range(CHANGE_COUNT):
            cluster.require_success(cluster.run_command("admin", "set-spare-delay", f"{100 + hours}h"))
        actual = fetch_waived_epochs(cluster)
        print(f"expected: waived_epochs={expected}\ngot:      waived_epochs={actual}")
        return int(actual != expected)


if __name__ == "__main__":
    run_main(main)
