"""The reader of one server's stderr stops (a stalled log collector), and then the two other servers restart, one at a time.

--control keeps the reader running. --close ends the reader instead of stopping it, which makes the server die of SIGPIPE.
"""
import os, signal, subprocess, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 14200))


def get_state(cluster):
    return " ".join(cluster.run_command("status").stdout.decode().split("\n")[1].split())


def wait_for_health(cluster, timeout):
    try:
        return harness.wait_until(lambda: get_state(cluster).split()[1] == "healthy", timeout)
    except TimeoutError:
        return False


def restart_server(cluster, name):
    cluster.kill_nodes(name)
    time.sleep(1)  # RestartSec of the shipped unit.
    cluster.start_nodes(name)


def main():
    with harness.Cluster(BASE_PORT, "--chains", "1") as cluster:
        read_descriptor, write_descriptor = os.pipe()
        collector = subprocess.Popen(["cat"], stdin=read_descriptor, stdout=open(cluster.root + "/collected.log", "wb"))
        os.close(read_descriptor)
        cluster.kill_nodes("server-0")
        server = subprocess.Popen(cluster.nodes["server-0"]["command"], stdout=subprocess.DEVNULL, stderr=write_descriptor)
        cluster.restarted += [server, collector]
        cluster.nodes["server-0"]["pid"] = server.pid
        time.sleep(1)
        assert wait_for_health(cluster, 70)
        receipt = cluster.run_json("append", "lab1/camera", data=b"first")

        if "--close" in sys.argv:
            collector.kill()
            collector.wait()
            restart_server(cluster, "server-2")
            time.sleep(3)
            print(f"expected server-0 to run, got returncode={server.poll()}")
            return 0 if server.poll() is None else 1
        if "--control" not in sys.argv:
            collector.send_signal(signal.SIGSTOP)
            # This stands for the 64 KiB that the server logs while the collector is stopped.
            filler = os.open(f"/proc/self/fd/{write_descriptor}", os.O_WRONLY | os.O_NONBLOCK)
            try:
                while True:
                    os.write(filler, b"\n")
            except BlockingIOError:
                pass

        restart_server(cluster, "server-2")
        has_rejoined = wait_for_health(cluster, 30)
        print(f"1. after a restart of server-2: expected healthy, got {get_state(cluster)!r}")
        restart_server(cluster, "server-1")
        time.sleep(15)
        append = cluster.run_command("append", "lab1/camera", data=b"second")
        read = cluster.run_command("read", receipt["file"], 0, 5, "--timeout", "10s")
        print(f"2. from 15 s after a restart of server-1: expected exit=0 twice\n   append: {harness.describe_result(append)}\n   read: {harness.describe_result(read)}")
        print(f"   state: {get_state(cluster)!r}")

        collector.send_signal(signal.SIGCONT)
        start = time.time()
        result = cluster.run_command("append", "lab1/camera", data=b"third")
        print(f"with the collector running: append exit={result.returncode} after {time.time() - start:.1f} s")
        return 0 if has_rejoined and append.returncode == 0 and read.returncode == 0 else 1


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
