#!/usr/bin/env python3
"""A server counts as a complete copy after a backup was copied over its data directory.

The backup has a segment that was open in a spare file, so it is longer than the closed segment and has zeros for the later batches.
The servers use the default settings. Two of them are restored, one at a time, and the third is then declared lost.
--control empties each data directory before it copies the same backup.
"""
import glob, os, shutil, subprocess, sys, time

from runbook import Deployment, SetupError, describe_result, run_main

RESTORED_SERVERS, INTACT_SERVER = ["h1-s0", "h2-s0"], "h3-s0"


def has_unwritten_space(deployment, name):
    """Report whether the last segment of the server ends with 4 MiB of zeros and a footer."""
    path = max(glob.glob(f"{deployment.get_disk_path(name, 'log')}/{name}/logs/*/*.log"))
    with open(path, "rb") as file:
        content = file.read()
    return len(content) > 8 << 20 and not any(content[-(4 << 20):-8192])


def restart_server(deployment, name, change_disk=lambda: None):
    deployment.require_success(deployment.run_command("admin", "drain", name))
    deployment.kill_nodes(name)
    change_disk()
    deployment.start_server(name)
    return deployment.require_success(deployment.run_command("admin", "undrain", name))


def main():
    with Deployment(int(os.environ.get("BASE_PORT", 23000))) as deployment:
        for _ in range(150):
            deployment.append_blob(os.urandom(1_000_000))
            if all(has_unwritten_space(deployment, name) for name in RESTORED_SERVERS):
                break
        else:
            raise SetupError("no segment overwrites a spare file after 150 appends")
        for name in RESTORED_SERVERS:
            subprocess.run(["cp", "-a", deployment.get_disk_path(name, "log"), f"{deployment.root}/backup-{name}"], check=True)
        blobs = [os.urandom(100_000) for _ in range(10)]
        receipts = [deployment.append_blob(blob) for blob in blobs]
        # After a restart the catalog has a new MANIFEST, which the backup does not overwrite.
        for name in RESTORED_SERVERS:
            restart_server(deployment, name)

        def restore_backup(name):
            if "--control" in sys.argv:
                shutil.rmtree(deployment.get_disk_path(name, "log"))
            subprocess.run(["cp", "-aT", f"{deployment.root}/backup-{name}", deployment.get_disk_path(name, "log")], check=True)

        for name in RESTORED_SERVERS:
            print("undrain:", describe_result(restart_server(deployment, name, lambda: restore_backup(name))))
        deployment.wait_until_healthy()
        time.sleep(int(os.environ.get("DELAY_SECONDS", 0)))
        deployment.kill_nodes(INTACT_SERVER)
        time.sleep(2)
        result = deployment.run_command("admin", "declare-lost", "server", INTACT_SERVER)
        print("declare-lost:", describe_result(result))
        if result.returncode != 0:
            return 0
        results = [deployment.read_blob(receipt, len(blob)) for receipt, blob in zip(receipts, blobs)]
        failures = [result for result, blob in zip(results, blobs) if result.stdout != blob]
        print(f"expected: declare-lost refuses, or all {len(blobs)} blobs with copies={receipts[0]['copies']} are readable")
        print(f"got:      {len(failures)} are unreadable", describe_result(failures[0]) if failures else "")
        return int(bool(failures))


run_main(main)
