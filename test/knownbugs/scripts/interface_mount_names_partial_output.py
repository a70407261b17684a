#!/usr/bin/env python3
"""On s3fs-fuse, a redirection whose shell starts another program exits with 0, and the name has only the output so far.

--control starts no other program.
Exits with 1 while the bug exists, 0 without it, and 2 if the setup failed.
"""
import os, subprocess

import harness
from zarr_harness import IS_CONTROL, S3_URL, read_credentials, run_main


def run_test(cluster):
    mount_point = cluster.root + "/mount"
    os.mkdir(mount_point)
    environment = dict(os.environ, CURL_CA_BUNDLE=os.environ["AWS_CA_BUNDLE"], **read_credentials(os.environ["AWS_SHARED_CREDENTIALS_FILE"]))
    process = subprocess.Popen(["s3fs", "-f", "-o", f"use_path_request_style,url={S3_URL}", "lab1", mount_point], env=environment)
    try:
        harness.wait_until(lambda: os.path.ismount(mount_point))
        program = "true" if IS_CONTROL else "/bin/true"
        exit_code = subprocess.run(["bash", "-c", f'{{ echo a; {program}; echo b; }} >"$0/output"', mount_point]).returncode
    finally:
        subprocess.run(["fusermount3", "-uz", mount_point])
        process.kill()
        process.wait()
    actual = cluster.run_command("get", "lab1/output", "-").stdout
    print(f"expected an error or both lines, got exit={exit_code} and {actual!r}")
    return exit_code == 0 and actual != b"a\nb\n"


if __name__ == "__main__":
    run_main(run_test)
