#!/usr/bin/env python3
"""A server counts as a complete copy after the restore of a segment that was closed while a backup program read it.

The program has read past the writer's offset when 10 blobs are appended and the segment is closed and trimmed. The copy has
zeros in place of later batches, and no footer. Two servers are restored, one at a time, and the third is then declared lost.
Default: `cat` makes the copy, which has exactly the cataloged length.
--tar: GNU tar pads the copy to the former length, and the servers crash, so their rows do not claim the whole file.
--control lets the backup program finish before the appends, so the copy has a footer.
"""
import glob, io, os, subprocess, sys, tarfile, time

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
        uses_tar, paths, readers, backups = "--tar" in sys.argv, {}, {}, {}
        for name in RESTORED_SERVERS:
            paths[name] = max(glob.glob(f"{deployment.get_disk_path(name, 'log')}/{name}/logs/*/*.log"))
            written_bytes = len(open(paths[name], "rb").read()[:-8192].rstrip(b"\0"))
            command = ["tar", "cPf", "-", paths[name]] if uses_tar else ["cat", paths[name]]
            readers[name] = subprocess.Popen(command, stdout=subprocess.PIPE)
            # The full pipe then blocks the program, like a slow backup target.
            backups[name] = readers[name].stdout.read(-1 if "--control" in sys.argv else written_bytes + 300_000)
        blobs = [os.urandom(100_000) for _ in range(10)]
        receipts = [deployment.append_blob(blob) for blob in blobs]
        if uses_tar:
            deployment.kill_nodes(*RESTORED_SERVERS, INTACT_SERVER)
            for name in *RESTORED_SERVERS, INTACT_SERVER:
                deployment.start_server(name)
            time.sleep(3)
            deployment.wait_until_healthy()
        for name in RESTORED_SERVERS:
            restart_server(deployment, name)
        for name in RESTORED_SERVERS:
            backups[name] += readers[name].stdout.read()
            readers[name].wait()
            if uses_tar:
                archive = tarfile.open(fileobj=io.BytesIO(backups[name]))
                backups[name] = archive.extractfile(archive.next()).read()
            print(f"{name}: segment_bytes={os.path.getsize(paths[name])} backup_bytes={len(backups[name])}")

        def restore_backup(name):
            with open(paths[name], "wb") as file:
                file.write(backups[name])

        for name in RESTORED_SERVERS:
            print("undrain:", describe_result(restart_server(deployment, name, lambda: restore_backup(name))))
        deployment.wait_until_healthy()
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
