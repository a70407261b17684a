"""A chain of weight 0 never hands its slots over while only its head cannot reach the registry.

Its other two servers reach each other, the head and the registry. With --control the tail is cut off instead.
It needs ledger_network.py, and changes only its own network namespace.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import sys
import time

from ledger_network import NetworkCluster, run_script, run_shell

OBSERVATION_SECONDS, KEY_COUNT = 40, 20


def run_scenario(cluster: NetworkCluster) -> bool:
    server = "server-2" if "--control" in sys.argv else "server-0"
    ports = ",".join(cluster.get_port(f"registry-{index}") for index in range(3))
    run_shell(f"nft 'add rule inet faults input ct mark {cluster.get_group_id(server)} tcp dport {{ {ports} }} drop'")
    assert cluster.run_command("admin", "set-weight", 0, 0).returncode == 0
    time.sleep(OBSERVATION_SECONDS)
    files = [cluster.run_json("append", "lab", "--idempotency-key", index, data=b"frame")["file"] for index in range(KEY_COUNT)]
    old_owner_count = sum(file.startswith("lab/0000.") for file in files)
    print(cluster.run_command("status").stdout.decode())
    print("expected: chain 0 hands its slots over in about 3 s, and stores no new key")
    print(f"got:      after {OBSERVATION_SECONDS} s it stores {old_owner_count} of {KEY_COUNT} new keys")
    return old_owner_count > 0


if __name__ == "__main__":
    run_script(run_scenario, "--chains", "2")
