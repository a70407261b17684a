"""Helpers for scripts that inject disk faults."""
import json, os, shutil, subprocess, sys

import harness


def is_healthy(cluster):
    return b"1 healthy" in cluster.run_command("status").stdout


def get_server_status(cluster, name):
    """Return None if the server does not answer."""
    return next((server for server in cluster.run_json("status", "--json")["servers"] if server["name"] == name), None)


def append_blob(cluster, data):
    status, _, body = cluster.send_request("POST", "/v1/append/lab", data)
    assert status == 201, body
    return json.loads(body)


def becomes_true(predicate, timeout):
    try:
        return bool(harness.wait_until(predicate, timeout))
    except TimeoutError:
        return False


def enter_mount_namespace():
    if "HAS_MOUNT_NAMESPACE" not in os.environ:
        os.environ["HAS_MOUNT_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])


def run_tool(*arguments):
    subprocess.run(arguments, check=True, capture_output=True)


def move_to_ext4(cluster, name, directory):
    """Move a data directory of the stopped server to a new ext4 filesystem, and return its mount point."""
    mount_point = directory + "-mount"
    os.mkdir(mount_point)
    run_tool("truncate", "-s", "400M", mount_point + ".img")
    run_tool("mkfs.ext4", "-q", mount_point + ".img")
    run_tool("mount", "-o", "loop", mount_point + ".img", mount_point)
    shutil.move(directory, mount_point + "/data")
    command = cluster.nodes[name]["command"]
    command[command.index(directory)] = mount_point + "/data"
    return mount_point


def release_mounts(cluster, mount_points):
    for mount_point in mount_points:
        subprocess.run(["fsfreeze", "-u", mount_point], capture_output=True)
    cluster.stop_cluster()
    for mount_point in mount_points:
        subprocess.run(["umount", "-l", mount_point], capture_output=True)
