"""A repeated S3 upload does not restore one damaged byte in the manifest of a large object.

The same byte of its metadata is flipped in all three copies while the servers are stopped.

It needs curl with --aws-sigv4.
"""
import os, subprocess, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 12650))
SERVERS = ["server-0", "server-1", "server-2"]
CONTENT = os.urandom(300_000)
NOTE = "a pattern that only the manifest has"


def upload_object(cluster):
    """Return the response's body followed by its status code."""
    headers = ["-H", "Content-Type:", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-H", f"x-amz-meta-note: {NOTE}"]
    url = f"http://{cluster.nodes['server-0']['s3_address']}/lab/sample-sheet.csv"
    command = ["curl", "-sS", "--noproxy", "*", "-w", " %{http_code}", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "any:any", "-X", "PUT", "--data-binary", "@-", *headers, url]
    return subprocess.run(command, input=CONTENT, capture_output=True, check=True).stdout.decode()


def flip_byte(directory):
    """Flip one byte of NOTE in the files below directory, and return the number of flips."""
    flip_count = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with open(os.path.join(parent, name), "r+b") as file:
                stored = file.read()
                if (offset := stored.find(NOTE.encode())) >= 0:
                    file.seek(offset)
                    file.write(bytes([stored[offset] ^ 0xFF]))
                    flip_count += 1
    return flip_count


def run_scenario(cluster):
    response = upload_object(cluster)
    assert response.endswith(" 200"), response
    for command in "drain", "undrain":
        assert cluster.run_command("admin", command, "server-2").returncode == 0
    cluster.kill_nodes(*SERVERS)
    assert all(flip_byte(f"{cluster.directory}/{server}") == 1 for server in SERVERS)
    cluster.start_nodes(*SERVERS)
    time.sleep(5)
    assert cluster.run_command("get", "lab/sample-sheet.csv", "-").returncode == 14, "the object is not lost"
    response = upload_object(cluster)
    repeat = cluster.run_command("put", "-", "lab/sample-sheet.csv", data=CONTENT)
    is_readable = cluster.run_command("get", "lab/sample-sheet.csv", "-").stdout == CONTENT
    print("expected: the repeated upload restores the object")
    print(f"got: S3 status={response[-3:]}, put exit={repeat.returncode} stderr={repeat.stderr[:140]!r}, is_readable={is_readable}")
    return 0 if is_readable else 1


try:
    with harness.Cluster(BASE_PORT, "--chains", "1", "--s3") as started_cluster:
        exit_code = run_scenario(started_cluster)
except Exception:
    traceback.print_exc()
    exit_code = 2
sys.exit(exit_code)
