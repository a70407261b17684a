"""S3 refuses a directory marker whose bucket and key have 1,005 bytes, and answers its HEAD with 400 instead of 404.

--control uses a key of 900 bytes.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import http.client, os, sys, traceback

from harness import Cluster

BASE_PORT = int(os.environ.get("BASE_PORT", 22000))
IS_CONTROL = "--control" in sys.argv


def run_scenario(cluster: Cluster) -> int:
    path = "/lab/" + "k" * (900 if IS_CONTROL else 1000) + "/"
    statuses = []
    for method, target in (("HEAD", path), ("PUT", path), ("PUT", path + "file")):
        connection = http.client.HTTPConnection(cluster.nodes["server-0"]["s3_address"], timeout=40)
        connection.request(method, target, b"" if method == "PUT" else None)
        statuses.append(connection.getresponse().status)
    assert statuses[2] == 200, statuses
    print(f"expected statuses [404, 200, 200], got {statuses}")
    return int(statuses != [404, 200, 200])


def main() -> int:
    with Cluster(BASE_PORT, "--chains", "1", "--s3") as cluster:
        cluster.environment["CHAINSTORE_STATE_DIR"] = cluster.root + "/state"
        os.chdir(cluster.root)
        return run_scenario(cluster)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
