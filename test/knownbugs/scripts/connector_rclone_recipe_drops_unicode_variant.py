"""With the documented recipes, `rclone copy` omits one of two objects whose names differ only in Unicode normalization, and exits with 0.

`rclone check` then finds no difference. The RCLONE_ variables come from the manual in $CHAINSTORE_SOURCE.
--control adds RCLONE_NO_UNICODE_NORMALIZATION=true. Needs rclone.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import os, subprocess, sys, traceback
from pathlib import Path

from harness import Cluster

BASE_PORT = int(os.environ.get("BASE_PORT", 22000))
IS_CONTROL = "--control" in sys.argv
NAMES = ["M\u00fcller.tif", "Mu\u0308ller.tif"]
START_DIRECTORY = os.getcwd()


def run_scenario(cluster: Cluster) -> int:
    for name in NAMES:
        assert cluster.run_command("put", "-", "lab1/run/" + name, data=name.encode()).returncode == 0
    server = cluster.nodes["server-0"]
    environment = {name: value for name, value in os.environ.items() if not name.startswith(("AWS_", "RCLONE_"))}
    environment.update(URL="http://" + server["http_address"], S3_URL="http://" + server["s3_address"], RCLONE_CONFIG=os.devnull,
                       AWS_EC2_METADATA_DISABLED="true", AWS_ACCESS_KEY_ID="key", AWS_SECRET_ACCESS_KEY="secret")
    if IS_CONTROL:
        environment["RCLONE_NO_UNICODE_NORMALIZATION"] = "true"
    failure_count = 0
    for page in ("tools", "s3"):
        manual = Path(os.environ.get("CHAINSTORE_SOURCE", START_DIRECTORY), "docs", page + ".md").read_text()
        recipe = [line for line in manual.splitlines() if line.startswith("export RCLONE_") and "_FILE" not in line]
        assert recipe, f"{page}.md has no recipe"
        copy, check = (
            subprocess.run(["bash", "-c", "\n".join([*recipe, f"rclone {verb} store:lab1/run {page}"])], env=environment, timeout=60).returncode
            for verb in ("copy", "check"))
        file_count = len(os.listdir(page))
        print(f"{page}.md: expected file_count=2, got file_count={file_count}; copy exited with {copy}, check with {check}")
        failure_count += copy == 0 and file_count != len(NAMES)
    return int(failure_count > 0)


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
