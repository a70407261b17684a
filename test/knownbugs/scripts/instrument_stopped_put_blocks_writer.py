"""A stopped `put -r` (Ctrl-Z, SIGSTOP) can hold a read lease, which fails a writer's non-blocking open().

The script stops and continues the command until /proc/locks shows a lease.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import os, signal, subprocess, sys, time, traceback

from harness import BINARY, Cluster

BASE_PORT = int(os.environ.get("BASE_PORT", 14400))
FILE_COUNT = 20000


def find_leased_inode(pid):
    for line in open("/proc/locks"):
        fields = line.split()
        if fields[1] == "LEASE" and fields[4] == str(pid):
            return int(fields[5].rsplit(":", 1)[1])


def run_scenario(cluster):
    os.mkdir("run")
    paths = {}
    for index in range(FILE_COUNT):
        with open(f"run/{index}", "wb") as file:
            file.write(b"chunk")
            paths[os.fstat(file.fileno()).st_ino] = file.name
    print("expected: a writer's open() never fails")
    stop_count = 0
    for attempt in range(3):
        upload = subprocess.Popen([BINARY, "put", "-r", "run", f"lab1/run-{attempt}"], env=cluster.environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            while upload.poll() is None:
                time.sleep(0.02)
                upload.send_signal(signal.SIGSTOP)
                stop_count += 1
                time.sleep(0.03)
                if inode := find_leased_inode(upload.pid):
                    try:
                        os.close(os.open(paths[inode], os.O_WRONLY | os.O_APPEND | os.O_NONBLOCK))
                    except BlockingIOError as error:
                        print(f"got: after stop number {stop_count}, {error}")
                        return 1
                upload.send_signal(signal.SIGCONT)
        finally:
            upload.kill()
            upload.wait()
    print(f"got: no lease in {stop_count} stops")
    return 0


def main():
    with Cluster(BASE_PORT, "--chains", "1") as cluster:
        cluster.environment["CHAINSTORE_STATE_DIR"] = cluster.root + "/state"
        os.chdir(cluster.root)
        return run_scenario(cluster)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
