#!/usr/bin/env python3
"""`usage` exits with 0 and omits readable blobs of a range that was declared lost and then restored from a backup.

--control restores the backup without the declaration.
"""
import glob, json, os, shutil, subprocess, sys, time

from runbook import Deployment, SetupError, describe_result, run_main, wait_until


def main():
    with Deployment(int(os.environ.get("BASE_PORT", 23000))) as deployment:
        servers = deployment.list_servers()
        blobs = [os.urandom(50_000) for _ in range(10)]
        receipts = [deployment.append_blob(blob) for blob in blobs]
        deployment.restart_servers(deployment.binary, "h1-s0")
        deployment.kill_nodes(*servers)
        backup_directory, disk_path = deployment.root + "/backup", deployment.get_disk_path("h1-s0", "log")
        subprocess.run(["cp", "-a", disk_path, backup_directory], check=True)
        for path in glob.glob(f"{deployment.root}/h*/log/*/logs/00{int(receipts[0]['file'].split('.')[1], 16):08d}-*"):
            shutil.rmtree(path)
        for name in servers:
            deployment.start_server(name)
        wait_until(lambda: deployment.run_command("verify").returncode == 14, "verify reports the loss")
        if "--control" not in sys.argv:
            deployment.require_success(deployment.run_command("admin", "declare-lost", "range", 0))
        deployment.run_command("usage")
        time.sleep(3)
        deployment.kill_nodes("h1-s0")
        shutil.rmtree(disk_path)
        subprocess.run(["cp", "-a", backup_directory, disk_path], check=True)
        deployment.start_server("h1-s0")
        wait_until(lambda: deployment.run_command("verify").returncode == 0, "verify succeeds")
        if any(deployment.read_blob(receipt, len(blob)).stdout != blob for receipt, blob in zip(receipts, blobs)):
            raise SetupError("a restored blob is unreadable")
        wrong_count = 0
        for _ in range(8):
            result = deployment.run_command("usage", "--json")
            total_bytes = sum(entry["bytes"] for entry in json.loads(result.stdout)["prefixes"] or [])
            print(f"expected: total_bytes=500000, or exit=11; got: exit={result.returncode} total_bytes={total_bytes}")
            wrong_count += result.returncode == 0 and total_bytes < 500_000
            time.sleep(2)
        return int(wrong_count > 0)


run_main(main)
