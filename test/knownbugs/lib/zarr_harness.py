"""A secure cluster with S3 and a mirror, whose restore loses the latest objects. --control mirrors those first."""
import os, shutil, subprocess, sys, time, traceback

import fsspec.config
import harness

IS_CONTROL = "--control" in sys.argv
STORE_FLAGS = "--store", "store", "--key-file", "mirror.key"
URL = "s3://lab1/images.zarr"
S3_URL = "https://localhost:7190"


class S3Deployment(harness.Deployment):
    def run_json(self, *arguments, **options):
        if arguments[0] == "init":
            with open(self.root + "/cluster.toml", "a") as file:
                file.write("s3-port = 7190\n")
        return super().run_json(*arguments, **options)


def run_checked(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, (arguments, harness.describe_result(result))


def start_agent(cluster):
    agent = subprocess.Popen([harness.BINARY, "mirror", "run", *STORE_FLAGS, "--token-file", "mirror.token"],
                             env=cluster.environment, cwd=cluster.root, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    cluster.restarted.append(agent)
    return agent


def restore_chain(cluster):
    """Follow docs/mirror-restore.md for a chain whose servers have all lost their disks."""
    servers = [server["name"] for server in cluster.run_json("admin", "map")["chains"][0]["servers"]]
    cluster.kill_nodes(*servers)
    for name in servers:
        for disk in "data", "archive":
            shutil.rmtree(f"{cluster.root}/{disk}/{name}")
        run_checked(cluster, *cluster.nodes[name]["command"][1:], "--format-only", "--format-empty")
    cluster.start_nodes(*servers)
    start_agent(cluster)
    time.sleep(6)
    run_checked(cluster, "mirror", "restore", "--chain", 0, *STORE_FLAGS, "--powered-off")
    harness.wait_until(lambda: cluster.run_command("admin", "declare-lost", "range", 0, "--waive-proof").returncode == 0, 100)
    harness.wait_until(lambda: cluster.run_command("ls", "lab1/").returncode == 0)


def export_credentials(cluster, role):
    cluster.create_token(role + ".token", "--role", role)
    run_checked(cluster, "admin", "token", "export-s3", role + ".token", role + ".credentials")
    return f"{cluster.root}/{role}.credentials"


def read_credentials(path):
    """Return the environment variables for a result of export_credentials."""
    with open(path) as file:
        pairs = (line.replace(" ", "").strip().split("=", 1) for line in file if line.startswith(("aws_access", "aws_secret")))
        return {name.upper(): value for name, value in pairs}


def enable_mirror(cluster):
    os.mkdir(cluster.root + "/store")
    for name in "mirror.key", "escrow.key":
        run_checked(cluster, "mirror", "create-key", name)
    cluster.create_token("mirror.token", "--role", "mirror")
    run_checked(cluster, "mirror", "enable", *STORE_FLAGS, "--escrow-key-file", "escrow.key")
    with open(cluster.root + "/first", "w") as file:
        file.write("creates the bucket")
    run_checked(cluster, "put", "first", "lab1/first")


def update_mirror(cluster):
    agent = start_agent(cluster)
    run_checked(cluster, "mirror", "wait")
    agent.kill()
    agent.wait()


def lose_recent_objects(cluster):
    """Lose what was stored after the last update_mirror."""
    if IS_CONTROL:
        update_mirror(cluster)
    restore_chain(cluster)


def is_read_wrong(label, array):
    try:
        actual = array[:].tolist()
    except OSError as error:
        print(f"{label}: raised {error!r}")
        return False
    print(f"{label}: expected {[9] * 8} or an error, got {actual}")
    return actual != [9] * 8


def run_main(run_test, uses_listings_cache=False):
    """Exit with 1 if run_test(cluster) shows its bug, with 0 if not, and with 2 if the setup failed."""
    fsspec.config.conf["s3"] = {"use_listings_cache": uses_listings_cache}
    try:
        with S3Deployment(7100, has_archive=True) as cluster:
            os.environ.update(AWS_ENDPOINT_URL=S3_URL, AWS_SHARED_CREDENTIALS_FILE=export_credentials(cluster, "read-append"),
                              AWS_DEFAULT_REGION="us-east-1", AWS_CA_BUNDLE=cluster.environment["CHAINSTORE_CA_FILE"])
            enable_mirror(cluster)
            is_shown = run_test(cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(is_shown))
