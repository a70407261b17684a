#!/usr/bin/env python3
"""After a restore, zarr reads lost chunks as zeros through rclone mount and s3fs-fuse.

--control mirrors the whole array before the restore, so that nothing is lost.
Exits with 1 while the bug exists, 0 without it, and 2 if the setup failed.
"""
import os, subprocess

import harness, zarr
from zarr_harness import S3_URL, URL, export_credentials, is_read_wrong, lose_recent_objects, read_credentials, run_main, update_mirror


def check_mount(cluster, label, role, command):
    mount_point = f"{cluster.root}/{label}-{role}"
    os.mkdir(mount_point)
    environment = dict(os.environ, CURL_CA_BUNDLE=os.environ["AWS_CA_BUNDLE"], SSL_CERT_FILE=os.environ["AWS_CA_BUNDLE"],
                       **read_credentials(f"{cluster.root}/{role}.credentials"),
                       RCLONE_CONFIG_STORE_TYPE="s3", RCLONE_CONFIG_STORE_PROVIDER="Other", RCLONE_CONFIG_STORE_ENV_AUTH="true", RCLONE_CONFIG_STORE_ENDPOINT=S3_URL)
    process = subprocess.Popen([*command, mount_point], env=environment)
    try:
        harness.wait_until(lambda: os.path.ismount(mount_point))
        return is_read_wrong(f"{label} with role {role}", zarr.open_array(mount_point + "/images.zarr", mode="r"))
    finally:
        subprocess.run(["fusermount3", "-uz", mount_point])
        process.kill()
        process.wait()


def run_test(cluster):
    array = zarr.create_array(URL, shape=(8,), chunks=(1,), dtype="u2")
    array[:4] = 9
    update_mirror(cluster)
    array[4:] = 9
    lose_recent_objects(cluster)
    export_credentials(cluster, "read")
    commands = {"rclone": ["rclone", "mount", "--read-only", "store:lab1"], "s3fs-fuse": ["s3fs", "-f", "-o", f"ro,use_path_request_style,url={S3_URL}", "lab1"]}
    return any([check_mount(cluster, label, "read", command) for label, command in commands.items()])


if __name__ == "__main__":
    run_main(run_test)
