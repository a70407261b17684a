"""After `declare-lost range --waive-proof`, listings and the lost names stay unavailable, and `status` says healthy.

The archive disk of every server of a chain is destroyed, and the operator follows docs/runbook.md to the end.
--control also deletes each server's catalog once, which no document says, so that it forgets the lost packs.
"""
import os, shutil, sys, time

IS_CONTROL = "--control" in sys.argv


import glob

from runbook import Deployment, describe_result, run_main, wait_until


def main():
    with Deployment(int(os.environ.get("BASE_PORT", 16400)), archive_disks=("archive",), server_options='pack-size = "1MiB"') as cluster:
        names = cluster.list_members()
        for index in range(10):
            cluster.require_success(cluster.run_command("put", "-", f"run/object-{index}", data=os.urandom(100)))
            cluster.append_blob(os.urandom(300000))
        wait_until(lambda: all(member["unarchived_bytes"] < 1 << 20 for member in cluster.get_chain()["members"]), "the packs are written")

        def wait_for_members():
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
        print(cluster.run_command("status").stdout.decode())

        failure_count = 0
        for arguments, expected_code in [(("ls", "-r", "run"), 0), (("cat", "lab/instrument"), 0), (("get", "run/object-0", "-"), 3), (("put", "-", "run/object-0"), 0)]:
            result = cluster.run_command(*arguments, "--timeout", "5s", data=b"new")
            print(f"{' '.join(arguments)}: expected exit={expected_code}, got exit={result.returncode} {result.stderr.decode().strip()}")
            failure_count += result.returncode != expected_code
        return 1 if failure_count else 0


run_main(main)
