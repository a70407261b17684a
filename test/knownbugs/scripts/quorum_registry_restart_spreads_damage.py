#!/usr/bin/env python3
"""Restarting registry nodes discard their intact databases and copy a damaged one, which stops epoch changes.

All registry nodes stop, and one bit of the latest projection flips on registry-0. It starts with registry-1, and registry-2 joins.
registry-1 restarts before the nodes compare their keys. Then one server crashes.
registry-0 must win the election, so the script makes up to ATTEMPT_COUNT attempts.

--control flips no bit.
"""
import os, pathlib, sys, time

from runbook import Deployment, SetupError, describe_result, run_main, wait_until

ATTEMPT_COUNT = 6
INTACT_TEXT, DAMAGED_TEXT = b"first epoch", b"girst epoch"


def get_database_path(cluster: Deployment, index: int) -> pathlib.Path:
    return pathlib.Path(f"{cluster.root}/registry/registry-{index}/etcd/member/snap/db")


def start_voters(cluster: Deployment, *indexes: int) -> None:
    def count_promotions() -> int:
        return sum(cluster.read_log(f"registry-{index}").count("registry node is a voter") for index in indexes)

    expected_count = count_promotions() + len(indexes)
    cluster.start_registry(indexes)
    wait_until(lambda: count_promotions() >= expected_count, f"the registry nodes {indexes} vote")


def spread_damage(cluster: Deployment, is_control: bool) -> bool:
    """Return False if registry-2 copied the intact database of registry-1."""
    cluster.append_blob(b"hello")
    # A joining node gets the leader's database only once etcd has compacted its log.
    for hours in range(5, 155):
        cluster.require_success(cluster.run_command("admin", "set-spare-delay", f"{hours}h"))
    time.sleep(2)
    cluster.kill_registry()
    path = get_database_path(cluster, 0)
    if INTACT_TEXT not in path.read_bytes():
        raise SetupError(f"{path} has no projection of epoch 1")
    if not is_control:
        # Only one of the occurrences is in a live page.
        path.write_bytes(path.read_bytes().replace(INTACT_TEXT, DAMAGED_TEXT))
    start_voters(cluster, 0, 1)
    start_voters(cluster, 2)
    return is_control or DAMAGED_TEXT in get_database_path(cluster, 2).read_bytes()


def main() -> int:
    for _ in range(ATTEMPT_COUNT):
        with Deployment(int(os.environ.get("BASE_PORT", 22000)), server_options='reserve = "4MiB"') as cluster:
            if not spread_damage(cluster, "--control" in sys.argv):
                continue
            cluster.kill_nodes("registry-1")
            cluster.start_registry([1])
            time.sleep(30)  # The nodes compare their keys every 5 s.
            cluster.kill_nodes("h3-s0")
            append = cluster.run_command("append", "lab/instrument", "--timeout", "20s", data=b"x")
            print("damaged databases:", [index for index in range(3) if DAMAGED_TEXT in get_database_path(cluster, index).read_bytes()])
            print("expected: the append succeeds with two copies\ngot:     ", describe_result(append))
            return 1 if append.returncode != 0 else 0
    raise SetupError(f"registry-0 did not lead in {ATTEMPT_COUNT} attempts")


if __name__ == "__main__":
    run_main(main)
