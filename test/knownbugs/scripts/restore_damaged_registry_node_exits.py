#!/usr/bin/env python3
"""After a restart of all registry nodes, a node with one flipped bit in its write-ahead log exits instead of rejoining.

The third node starts 3 s after the others.
--control restarts only that node, with the same damage.
"""
import glob, json, os, sys, time

from runbook import Deployment, run_main, wait_until


def count_voters(deployment):
    return json.dumps(deployment.get_status()).count('"voter"')


def main():
    with Deployment(int(os.environ.get("BASE_PORT", 23000))) as deployment:
        wait_until(lambda: count_voters(deployment) == 3, "3 nodes are voters")
        for _ in range(3):
            deployment.require_success(deployment.run_command("admin", "drain", "h1"))
            deployment.require_success(deployment.run_command("admin", "undrain", "h1"))
        indexes = [0] if "--control" in sys.argv else [0, 1, 2]
        deployment.kill_nodes(*(f"registry-{index}" for index in indexes))
        path, = glob.glob(deployment.root + "/registry/registry-0/etcd/member/wal/*.wal")
        with open(path, "r+b") as file:
            offset = file.read(1 << 20).index(b"h2-s0")
            file.seek(offset)
            file.write(b"i")  # This flips one bit of "h".
        deployment.start_registry(indexes[:2])
        time.sleep(3)
        deployment.start_registry(indexes[2:])
        time.sleep(10)
        exit_code = deployment.processes["registry-0"].poll()
        print("expected: registry-0 runs, and voter_count=3")
        print(f"got:      exit_code={exit_code} voter_count={count_voters(deployment)} log={deployment.read_log('registry-0')[-250:]!r}")
        return int(exit_code is not None)


run_main(main)
