"""A server's only log disk (ext4, errors=remount-ro) turns read-only after an error. Needs root and a loop device.

--control gives the server a second log disk, with the same fault.
"""
import os, subprocess, sys, time, traceback

if "IS_IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], dict(os.environ, IS_IN_NAMESPACE="1"))
import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 14410))


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def main():
    with harness.Cluster(BASE_PORT, "--chains", "1", "--disks", "2" if "--control" in sys.argv else "1") as cluster:
        cluster.kill_nodes("server-0")
        path = cluster.nodes["server-0"]["data_directories"][0]
        run_shell(f"mv {path} {path}.old && mkdir {path} && truncate -s 1G {path}.img && mkfs.ext4 -q {path}.img && mount -o loop,errors=remount-ro {path}.img {path}")
        try:
            run_shell(f"cp -a {path}.old/. {path}/")
            cluster.start_nodes("server-0")
            time.sleep(1)
            harness.wait_until(lambda: b"1 healthy" in cluster.run_command("status").stdout, 70)
            run_shell(f"mount -o remount,abort {path}")
            for _ in range(30):
                cluster.run_json("append", "lab1/camera", data=b"frame")
                time.sleep(0.5)
            if "--control" in sys.argv:  # An epoch change writes to every disk, also to one that has no open segment.
                for _ in range(2):
                    cluster.kill_nodes("server-2")
                    cluster.start_nodes("server-2")
                    time.sleep(6)
            time.sleep(10)
            server = next(server for server in cluster.run_json("status", "--json")["servers"] if server["name"] == "server-0")
            state = next(disk["state"] for disk in server["disks"] if disk["path"] == path)
            metrics = cluster.send_request("GET", "/metrics")[2].decode().splitlines()
            disk_up = next(line.split()[-1] for line in metrics if line.startswith("chainstore_disk_up") and f'"{path}"' in line)
            error_count = open(cluster.directory + "/logs/server-0.log").read().count("read-only file system")
            print(f"after {error_count} logged write errors: expected state=failed chainstore_disk_up=0, got state={state} chainstore_disk_up={disk_up}")
            print(cluster.run_command("status").stdout.decode())
            return 0 if (state, disk_up) == ("failed", "0") else 1
        finally:
            cluster.stop_cluster()
            run_shell(f"umount {path}")


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
