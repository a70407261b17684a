"""`aws s3 cp` exits with 0 and stores nothing if a relay drops every connection before any byte of the response.

The AWS CLI 2.34.24 shows it. --control forwards the connections.
"""
import os, socket, subprocess, sys, threading

import harness

IS_CONTROL = "--control" in sys.argv


def forward_bytes(source, destination):
    while data := source.recv(65536):
        destination.sendall(data)


def relay_connections(listener, host, port):
    while True:
        connection, _ = listener.accept()
        if IS_CONTROL:
            upstream = socket.create_connection((host, int(port)))
            for pair in ((connection, upstream), (upstream, connection)):
                threading.Thread(target=forward_bytes, args=pair, daemon=True).start()
        else:
            connection.recv(65536)
            connection.close()


with harness.Cluster(21000, "--chains", "1", "--s3") as cluster, socket.create_server(("127.0.0.1", 0)) as listener:
    threading.Thread(target=relay_connections, args=(listener, *cluster.nodes["server-0"]["s3_address"].split(":")), daemon=True).start()
    with open(cluster.root + "/reads", "wb") as source:
        source.write(b"ACGT")
    environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
    environment.update(AWS_EC2_METADATA_DISABLED="true", AWS_CONFIG_FILE=os.devnull, AWS_ACCESS_KEY_ID="key", AWS_SECRET_ACCESS_KEY="secret", AWS_DEFAULT_REGION="us-east-1")
    result = subprocess.run(["aws", "--endpoint-url", f"http://127.0.0.1:{listener.getsockname()[1]}", "s3", "cp", source.name, "s3://lab/reads"], env=environment, capture_output=True, timeout=100)
    is_stored = cluster.run_command("get", "lab/reads", "-").returncode == 0
    print(f"is_stored={is_stored} {harness.describe_result(result)}")
    sys.exit(int(result.returncode == 0 and not is_stored))
