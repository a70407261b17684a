#!/usr/bin/env python3
"""After whole packs are lost on every server, `cat --allow-incomplete` of a prefix with blobs in them stays `data_lost`.

The archive disk of every server of a chain is destroyed, and the operator follows docs/runbook.md to the end.
--control also deletes each server's catalog, so that the packs become gaps.
"""
import glob, os, shutil, sys, time

from runbook import Deployment, describe_result, run_main, wait_until

IS_CONTROL = "--control" in sys.argv


def main() -> int:
    with Deployment(int(os.environ.get("BASE_PORT", 10400)), archive_disks=("archive",), server_options='pack-size = "1MiB"') as cluster:
        names = cluster.list_members()
        for index in range(10):
            cluster.require_success(cluster.run_command("put", "-", f"run/object-{index}", "--size", 100, data=os.urandom(100)))
            cluster.append_blob(os.urandom(300000))
        wait_until(lambda: all(member["unarchived_bytes"] < 1 << 20 for member in cluster.get_chain()["members"]), "the packs are written")

        def wait_for_members() -> None:
            time.sleep(1)
            wait_until(lambda: (chain := cluster.get_chain())["writable"] and len(chain["members"]) == 3, "the chain has 3 members")

        cluster.kill_nodes(*names)
        for name in names:
            shutil.rmtree(cluster.get_disk_path(name, "archive"))
            cluster.start_server(name)
        wait_for_members()
        for name in names:
            cluster.require_success(cluster.run_command("admin", "declare-lost", "disk", name, cluster.get_disk_path(name, "archive"), "--accept-data-loss"))
        time.sleep(2)
        for name in names:
            cluster.kill_nodes(name)
            cluster.require_success(cluster.format_server(name))
            for catalog in glob.glob(f"{cluster.get_disk_path(name, 'log')}/{name}/catalog-*") if IS_CONTROL else []:
                shutil.rmtree(catalog)
            cluster.start_server(name)
            wait_for_members()
        print("verify:", describe_result(cluster.run_command("verify")))
        print("declare-lost:", describe_result(cluster.require_success(cluster.run_command("admin", "declare-lost", "range", 0, "--waive-proof"))))
        cluster.wait_until_healthy()
        for name in names:
            cluster.kill_nodes(name)
            cluster.start_server(name)
            wait_for_members()
        result = cluster.run_command("cat", "lab/instrument", "--allow-incomplete", "--timeout", "5s")
        print(f"expected: exit=0\ngot:      exit={result.returncode} {result.stderr.decode().strip()}")
        return int(result.returncode != 0)


run_main(main)
