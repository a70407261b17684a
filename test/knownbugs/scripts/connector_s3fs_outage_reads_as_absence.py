"""While one chain is down, s3fs `walk` reports an existing tree as empty, without an error.

AWS_MAX_ATTEMPTS=1 shortens the run. --control keeps all servers running. Needs s3fs.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import concurrent.futures, os, subprocess, sys, traceback

from harness import Cluster

BASE_PORT = int(os.environ.get("BASE_PORT", 22000))
IS_CONTROL = "--control" in sys.argv
EXPRESSIONS = [
    "sum(len(files) for _, _, files in fs.walk('lab1/run'))",
    "len(fs.glob('lab1/run/*/reads.bam'))",
]


def run_scenario(cluster: Cluster) -> int:
    for index in range(4):
        assert cluster.run_command("put", "-", f"lab1/run/lane{index}/reads.bam", data=b"reads").returncode == 0
    environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
    environment.update(AWS_ENDPOINT_URL="http://" + cluster.nodes["server-0"]["s3_address"], AWS_EC2_METADATA_DISABLED="true", AWS_CONFIG_FILE=os.devnull,
                       AWS_ACCESS_KEY_ID="key", AWS_SECRET_ACCESS_KEY="secret", AWS_DEFAULT_REGION="us-east-1", AWS_MAX_ATTEMPTS="1")
    if not IS_CONTROL:
        cluster.kill_nodes("server-3", "server-4", "server-5")

    def evaluate_expression(expression: str) -> subprocess.CompletedProcess[str]:
        program = f"import s3fs; fs = s3fs.S3FileSystem(); print({expression})"
        return subprocess.run([sys.executable, "-c", program], env=environment, capture_output=True, text=True, timeout=400)

    with concurrent.futures.ThreadPoolExecutor(len(EXPRESSIONS)) as executor:
        results = list(executor.map(evaluate_expression, EXPRESSIONS))
    assert not any("ModuleNotFoundError" in result.stderr for result in results), "s3fs is not installed"
    for expression, result in zip(EXPRESSIONS, results):
        print(f"{expression}: expected 4 or an exception, got exit={result.returncode} output={result.stdout.strip()!r}")
    return int(any(result.returncode == 0 and result.stdout.strip() != "4" for result in results))


def main() -> int:
    with Cluster(BASE_PORT, "--chains", "2", "--s3") as cluster:
        cluster.environment["CHAINSTORE_STATE_DIR"] = cluster.root + "/state"
        os.chdir(cluster.root)
        return run_scenario(cluster)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
