"""A reader that resumes after a restore returns a blob a second time.

Appends move from chain 0 to chain 1 during a pause, so both store them, and a reader returns one copy of each.
Chain 0 then loses its disks, and is restored from a mirror that lacks its copies.

--control restarts chain 0 with its disks.
"""
import os, shutil, signal, subprocess, sys, time

import harness
from scenarios import run_script

BASE_PORT = int(os.environ.get("BASE_PORT", 12950))
IS_CONTROL = "--control" in sys.argv
PREFIX_COUNT = 30
STORE_FLAGS = "--store", "store", "--key-file", "mirror.key"
AGENT_ARGUMENTS = "mirror", "run", *STORE_FLAGS, "--token-file", "mirror.token"


def run_checked(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, (arguments, harness.describe_result(result))
    return result.stdout


def start_command(cluster, *arguments):
    return subprocess.Popen([harness.BINARY, *arguments], env=cluster.environment, cwd=cluster.root, stdout=subprocess.DEVNULL)


def create_mirror(cluster):
    """Leave a mirror that has the cluster's current state, and no running agent."""
    os.mkdir(cluster.root + "/store")
    for name in "mirror.key", "escrow.key":
        run_checked(cluster, "mirror", "create-key", name)
    cluster.create_token("mirror.token", "--role", "mirror")
    run_checked(cluster, "mirror", "enable", *STORE_FLAGS, "--escrow-key-file", "escrow.key")
    with start_command(cluster, *AGENT_ARGUMENTS) as agent:
        try:
            run_checked(cluster, "mirror", "wait")
        finally:
            agent.kill()


def append_during_pause(cluster, paused_server):
    for index in range(PREFIX_COUNT):
        with open(f"{cluster.root}/blob-{index}", "w") as file:
            print(f"blob-{index}", file=file)
    cluster.signal_node(paused_server, signal.SIGSTOP)
    appends = [start_command(cluster, "append", f"lab/prefix-{index}", f"blob-{index}") for index in range(PREFIX_COUNT)]
    time.sleep(2)
    cluster.signal_node(paused_server, signal.SIGCONT)
    assert not any([append.wait() for append in appends]), "an append failed"
    time.sleep(2)


def read_new_blobs(cluster):
    outputs = (run_checked(cluster, "cat", f"lab/prefix-{index}", "--allow-incomplete", "--position-file", f"position-{index}") for index in range(PREFIX_COUNT))
    return b"".join(outputs).decode().split()


def restore_chain(cluster, servers):
    """Start the killed servers with empty disks, restore their chain, and waive its gap."""
    for name in servers:
        for disk in "data", "archive":
            shutil.rmtree(f"{cluster.root}/{disk}/{name}")
        run_checked(cluster, *cluster.nodes[name]["command"][1:], "--format-only", "--format-empty")
    cluster.start_nodes(*servers)
    with start_command(cluster, *AGENT_ARGUMENTS) as agent:
        try:
            time.sleep(6)
            run_checked(cluster, "mirror", "restore", "--chain", 0, *STORE_FLAGS, "--powered-off")
            harness.wait_until(lambda: cluster.run_command("admin", "declare-lost", "range", 0, "--waive-proof").returncode == 0, 120)
        finally:
            agent.kill()


def run_scenario():
    with harness.Deployment(BASE_PORT, server_count=6, has_archive=True) as cluster:
        create_mirror(cluster)
        servers = [server["name"] for server in cluster.run_json("admin", "map")["chains"][0]["servers"]]
        append_during_pause(cluster, servers[1])
        blobs = read_new_blobs(cluster)
        assert blobs == [f"blob-{index}" for index in range(PREFIX_COUNT)], blobs
        cluster.kill_nodes(*servers)
        if IS_CONTROL:
            cluster.start_nodes(*servers)
        else:
            restore_chain(cluster, servers)
        repeated_blobs = read_new_blobs(cluster)
        print("expected: the resumed reads return no blob")
        print("got:     ", repeated_blobs)
        return bool(repeated_blobs)


run_script(run_scenario)
