"""An fsspec get that SIGTERM interrupts leaves a hidden partial file, which a successful repeat does not remove.

Run it with .tools/conda/bin/python, CHAINSTORE and CHAINSTORE_SOURCE. --control omits the signal. Exits with 1 while the bug exists.
"""
import os, pathlib, signal, socket, subprocess, sys, threading, time

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 28000))
COMMAND = [sys.executable, "-c", "from chainstore_fsspec import *; ChainstoreFileSystem().get('lab/run/', 'output/', recursive=True)"]


def copy_bytes(source, destination):
    """Forward at most 3 MB/s."""
    try:
        while data := source.recv(65536):
            destination.sendall(data)
            time.sleep(0.02)
    except OSError:
        pass


def accept_connections(listener, address):
    while True:
        client, server = listener.accept()[0], socket.create_connection(tuple(address.split(":")))
        for arguments in (client, server), (server, client):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


with harness.Cluster(BASE_PORT, "--chains", "1") as cluster:
    assert cluster.run_command("put", "-", "lab/run/a", data=os.urandom(6 << 20)).returncode == 0
    listener = socket.create_server(("127.0.0.1", BASE_PORT + 90))
    threading.Thread(target=accept_connections, args=(listener, cluster.nodes["server-0"]["http_address"]), daemon=True).start()
    environment = dict(os.environ, URL=f"http://127.0.0.1:{BASE_PORT + 90}", PYTHONPATH=os.environ["CHAINSTORE_SOURCE"] + "/deploy")
    output_directory = pathlib.Path(cluster.root, "output")
    process = subprocess.Popen(COMMAND, env=environment, cwd=cluster.root, stderr=subprocess.DEVNULL)
    harness.wait_until(lambda: list(output_directory.glob("*")))
    if "--control" not in sys.argv:
        process.send_signal(signal.SIGTERM)
    print("first get: exit =", process.wait())
    subprocess.run(COMMAND, env=environment, cwd=cluster.root, check=True)
    sizes = {path.name: path.stat().st_size for path in output_directory.iterdir()}
    print("files after the repeat:", sizes)
    print("compare:", harness.describe_result(cluster.run_command("compare", "output", "lab/run")))
    sys.exit(int(list(sizes) != ["a"]))
