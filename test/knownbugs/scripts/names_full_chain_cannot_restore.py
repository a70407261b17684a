"""On a full chain, a repeated put or keyed append cannot restore a block with one damaged byte.

One chain without archive disks stores a keyed blob and two objects, and is then filled. While its servers are
stopped, the same byte of each item is flipped in all three copies. The uploads are then repeated.

--control doubles the disks' size before the repeats.
It needs root, for tmpfs mounts in a private mount namespace.
"""
import json, os, subprocess, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 12050))
IS_CONTROL = "--control" in sys.argv
SERVERS = ["server-0", "server-1", "server-2"]
CONTENTS = {"keyed": os.urandom(300_000), "small-object": os.urandom(30_000), "large-object": os.urandom(3_000_000)}


def store_item(cluster, name):
    arguments = ("append", "lab/sequencer", "--idempotency-key", "frame-1") if name == "keyed" else ("put", "-", "lab/" + name)
    return cluster.run_command(*arguments, "--json", "--timeout", "8s", data=CONTENTS[name])


def flip_bytes(directory):
    """Flip one byte of each of CONTENTS in the files below directory, and return the number of flips."""
    flip_count = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with open(os.path.join(parent, name), "r+b") as file:
                stored = file.read()
                for content in CONTENTS.values():
                    if (offset := stored.find(content[100:140])) >= 0:
                        file.seek(offset)
                        file.write(bytes([stored[offset] ^ 1]))
                        flip_count += 1
    return flip_count


def run_scenario(cluster):
    results = {name: store_item(cluster, name) for name in CONTENTS}
    assert all(result.returncode == 0 for result in results.values())
    receipt = json.loads(results["keyed"].stdout)

    def read_item(name):
        if name == "keyed":
            return cluster.run_command("read", receipt["file"], receipt["offset"], receipt["length"])
        return cluster.run_command("get", "lab/" + name, "-")

    harness.wait_until(lambda: cluster.run_command("append", "lab/filler", data=bytes(2 << 20)).returncode == 13)
    # An epoch change closes the segment, as reaching its size would.
    for command in "drain", "undrain":
        assert cluster.run_command("admin", command, "server-2").returncode == 0
    time.sleep(3)
    cluster.kill_nodes(*SERVERS)
    for server in SERVERS:
        assert flip_bytes(f"{cluster.directory}/{server}") == len(CONTENTS)
        if IS_CONTROL:
            subprocess.run(["mount", "-o", "remount,size=240m", f"{cluster.directory}/{server}"], check=True)
    cluster.start_nodes(*SERVERS)
    time.sleep(6)
    assert all(read_item(name).returncode == 14 for name in CONTENTS), "an item is not lost"
    print("expected: each repeat succeeds, and the item is readable again")
    failure_count = 0
    for name in CONTENTS:
        repeat = store_item(cluster, name)
        is_readable = read_item(name).stdout == CONTENTS[name]
        print(f"got for {name}: exit={repeat.returncode} is_readable={is_readable} stderr={repeat.stderr[:170]!r}")
        failure_count += not is_readable
    return 1 if failure_count else 0


def main():
    if "IS_IN_MOUNT_NAMESPACE" not in os.environ:
        return subprocess.run(["unshare", "-m", sys.executable, *sys.argv], env=dict(os.environ, IS_IN_MOUNT_NAMESPACE="1")).returncode
    cluster = harness.Cluster(BASE_PORT, "--chains", "1")
    mount_points = []
    try:
        for server in SERVERS:
            path = f"{cluster.directory}/{server}"
            os.makedirs(path)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "tmpfs", path], check=True)
            mount_points.append(path)
        cluster.start_cluster()
        return run_scenario(cluster)
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        cluster.stop_cluster()
        for path in mount_points:
            subprocess.run(["umount", "-l", path])
        cluster.__exit__()


sys.exit(main())
