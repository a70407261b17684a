"""One 8 MiB append over a slow uplink with a deep queue is sent again and again, and fails.

The client reaches a TLS cluster through a router with a 2 Mbit/s uplink and Linux's default FIFO of
1,000 packets. Nothing else uses the link, on which the blob needs 35 s. The script stops once the link has
carried 1.5 times the blob, unless --wait is given. It needs root, unshare, nsenter, ip and tc, and changes only
private network namespaces. --control uses a FIFO of 100 packets. --curl sends the blob over HTTPS instead.
"""
import contextlib, glob, json, os, subprocess, sys, time, traceback
import harness

BLOB_BYTES = 8 << 20
ROUTE_LOOPBACK = "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet"


def run_shell(script, pid=None):
    subprocess.run((["nsenter", "-t", str(pid), "-n"] if pid else []) + ["sh", "-ec", script], check=True)


@contextlib.contextmanager
def create_slow_link(queue_bytes):
    """Yield the PIDs of two namespaces: the router, and an instrument for which 127.0.0.1 is this namespace."""
    holders = [subprocess.Popen(["unshare", "-n", "sleep", "600"]) for _ in range(2)]
    try:
        router, instrument = (holder.pid for holder in holders)
        harness.wait_until(lambda: all(os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net") for pid in (router, instrument)))
        run_shell(f"""{ROUTE_LOOPBACK}; ip link set lo up; ip link add name s0 type veth peer name r0 netns {router}
            ip addr add 10.0.0.1/24 dev s0; ip link set s0 up; ip route add 10.0.1.0/24 via 10.0.0.2""")
        run_shell(f"""{ROUTE_LOOPBACK}; echo 1 > /proc/sys/net/ipv4/ip_forward; ip link add name r1 type veth peer name c0 netns {instrument}
            ip addr add 10.0.0.2/24 dev r0; ip addr add 10.0.1.1/24 dev r1; ip link set r0 up; ip link set r1 up
            ip route add 127.0.0.1/32 via 10.0.0.1; tc qdisc add dev r0 root tbf rate 2mbit burst 4k limit {queue_bytes}""", router)
        run_shell(f"""{ROUTE_LOOPBACK}; ip addr add 10.0.1.2/24 dev c0; ip link set c0 up gso_max_segs 1
            ip route add 127.0.0.1/32 via 10.0.1.1 congctl cubic""", instrument)
        yield router, instrument
    finally:
        for holder in holders:
            holder.kill()
            holder.wait()


def count_link_bytes(router):
    return json.loads(subprocess.check_output(["nsenter", "-t", str(router), "-n", "tc", "-s", "-j", "qdisc", "show", "dev", "r0"]))[0]["bytes"]


def run_test(is_control):
    with create_slow_link(1500 * (100 if is_control else 1000)) as (router, instrument), \
            harness.Cluster(int(os.environ.get("BASE_PORT", 13000)), "--secure") as cluster:
        ca_file, token_file = (min(glob.glob(f"{cluster.directory}/**/{name}", recursive=True), key=len) for name in ("ca.crt", "admin.token"))
        environment = dict(cluster.environment, CHAINSTORE_CA_FILE=ca_file, CHAINSTORE_TOKEN_FILE=token_file)
        with open(cluster.root + "/frame", "wb") as frame:
            frame.write(os.urandom(BLOB_BYTES))
        command = [cluster.binary, "append", "lab/camera", cluster.root + "/frame"]
        if "--curl" in sys.argv:
            with open(cluster.root + "/header", "w") as header:
                header.write("Authorization: Bearer " + open(token_file).read())
            command = ["curl", "-sS", "--fail-with-body", "--noproxy", "*", "--cacert", ca_file, "-H", f"@{cluster.root}/header", "--data-binary", f"@{cluster.root}/frame",
                       f"https://{cluster.nodes['server-0']['http_address']}/v1/append/lab/camera"]
        upload = subprocess.Popen(["nsenter", "-t", str(instrument), "-n", *command], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env=environment)
        cluster.restarted.append(upload)
        start_time = time.time()
        while upload.poll() is None and ("--wait" in sys.argv or count_link_bytes(router) < 1.5 * BLOB_BYTES):
            time.sleep(0.5)
        ratio = count_link_bytes(router) / BLOB_BYTES
        outcome = "no receipt yet" if upload.poll() is None else f"exit={upload.returncode} {upload.stdout.read()!r}"
        print("expected: a receipt after about 35 s, with about 1.05 bytes on the link per byte of the blob")
        print(f"got:      {outcome} after {time.time() - start_time:.0f} s, with {ratio:.2f} bytes per byte")
        return 0 if upload.poll() == 0 and ratio < 1.5 else 1


if __name__ == "__main__":
    if "--in-namespace" not in sys.argv:
        if subprocess.run(["unshare", "-n", "true"]).returncode != 0:
            sys.exit(2)
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv, "--in-namespace"])
    try:
        sys.exit(run_test("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
