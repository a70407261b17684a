"""A repeated `declare-lost disk ID --wait` exits with 0 at once, although the server still lacks the disk's data.

The other servers are stopped after the first command, so that the repair cannot end.
--control gives --wait to the first command only, and stops no server.
"""
import os, shutil, sys, time

from runbook import Deployment, SetupError, describe_result, run_main, wait_until

IS_CONTROL = "--control" in sys.argv


def main():
    with Deployment(int(os.environ.get("BASE_PORT", 16500)), disks=("log1", "log2"), server_options='pack-size = "16MiB"', archive_disks=("archive1", "archive2")) as cluster:
        for _ in range(60):
            cluster.append_blob(os.urandom(8 << 20))
        *others, server = cluster.list_members()
        wait_until(lambda: all(member["unarchived_bytes"] < 32 << 20 for member in cluster.get_chain()["members"]), "the packs are written")

        def get_report():
            return next((report for report in (cluster.get_status() or {"servers": []})["servers"] if report["name"] == server), None)

        disk_id = next(disk["id"] for disk in get_report()["disks"] if "archive1" in disk["path"])
        cluster.kill_nodes(server)
        wait_until(lambda: cluster.list_members() == others, "the chain has 2 members")
        shutil.rmtree(cluster.get_disk_path(server, "archive1"))
        cluster.start_server(server)
        command = ("admin", "declare-lost", "disk", server, disk_id, "--wait")
        deadline = time.time() + 20
        while b"committed" not in (result := cluster.run_command(*command, "60s" if IS_CONTROL else "1ms")).stdout:
            if time.time() > deadline:
                raise SetupError(describe_result(result))
        if not IS_CONTROL:
            cluster.kill_nodes(*others)
            print("first command, which ends at its timeout:", describe_result(result))
            result = cluster.run_command(*command, "10s")
        missing_bytes = wait_until(get_report, "the server answers")["missing_bytes"]
        if not IS_CONTROL and missing_bytes == 0:
            raise SetupError("the repair ended before the other servers were stopped")
        print("expected: exit=0 only with missing_bytes=0")
        print(f"got: missing_bytes={missing_bytes} {describe_result(result)}")
        return 1 if result.returncode == 0 and missing_bytes else 0


run_main(main)
