"""`--format-only` cannot format a new disk while another disk, which was declared lost, still waits for its replacement.

The bare mount points are not writable, as docs/deployment.md says. If the script runs as root, the format runs as user 65534.
--control mounts both new disks.
"""
import os, shutil, subprocess, sys

from runbook import BINARY, Deployment, describe_result, run_main, wait_until

IS_CONTROL = "--control" in sys.argv

UNPRIVILEGED_ID = 65534


def main():
    with Deployment(int(os.environ.get("BASE_PORT", 16000)), archive_disks=("archive1", "archive2", "archive3")) as cluster:
        server = cluster.list_members()[0]
        cluster.append_blob(os.urandom(5000))
        cluster.kill_nodes(server)
        replaced, waiting = (cluster.get_disk_path(server, disk) for disk in ("archive1", "archive2"))
        for path in (replaced, waiting):
            shutil.rmtree(path)
            os.mkdir(path)
        cluster.start_server(server)
        for path in (replaced, waiting):
            wait_until(lambda: cluster.run_command("admin", "declare-lost", "disk", server, path).returncode == 0, "the disk is declared lost")
        cluster.wait_until_healthy()
        cluster.require_success(cluster.run_command("admin", "drain", server))
        cluster.kill_nodes(server)
        options, binary = {}, shutil.copy(BINARY, cluster.root + "/chainstore")
        if os.geteuid() == 0:
            subprocess.run(["chown", "-Rf", f"{UNPRIVILEGED_ID}:{UNPRIVILEGED_ID}", cluster.root])
            options = {"user": UNPRIVILEGED_ID, "group": UNPRIVILEGED_ID}
        if not IS_CONTROL:
            os.chmod(waiting, 0o555)
        for flags in ([], ["--format-empty"]):
            result = subprocess.run([binary, "server", "--config", cluster.get_config_path(server), "--format-only", *flags], capture_output=True, **options)
            print("--format-only", *flags, describe_result(result))
        is_formatted = os.path.exists(f"{replaced}/{server}/identity")
        print(f"expected: the new disk is formatted\ngot: is_formatted={is_formatted}")
        return 0 if is_formatted else 1


run_main(main)
