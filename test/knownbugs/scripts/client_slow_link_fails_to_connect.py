"""A 4 KiB append fails with `unavailable` while another append fills the same slow uplink.

The client reaches a TLS cluster through a router with a 1 Mbit/s uplink and a FIFO of 128 packets
(1.5 s). It needs root, unshare, nsenter, ip, tc and curl, and changes only private network namespaces.
--control uses the same rate with a FIFO of 0.25 s.
"""
import contextlib, glob, os, subprocess, sys, time, traceback
import harness

ROUTE_LOOPBACK = "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet"


def run_shell(script, pid=None):
    subprocess.run((["nsenter", "-t", str(pid), "-n"] if pid else []) + ["sh", "-ec", script], check=True)


@contextlib.contextmanager
def create_slow_link(queue_bytes):
    """Yield the command prefix for a namespace from which 127.0.0.1 is this one, behind the router."""
    holders = [subprocess.Popen(["unshare", "-n", "sleep", "600"]) for _ in range(2)]
    try:
        router, instrument = (holder.pid for holder in holders)
        harness.wait_until(lambda: all(os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net") for pid in (router, instrument)))
        run_shell(f"""{ROUTE_LOOPBACK}; ip link set lo up; ip link add name s0 type veth peer name r0 netns {router}
            ip addr add 10.0.0.1/24 dev s0; ip link set s0 up; ip route add 10.0.1.0/24 via 10.0.0.2""")
        run_shell(f"""{ROUTE_LOOPBACK}; echo 1 > /proc/sys/net/ipv4/ip_forward; ip link add name r1 type veth peer name c0 netns {instrument}
            ip addr add 10.0.0.2/24 dev r0; ip addr add 10.0.1.1/24 dev r1; ip link set r0 up; ip link set r1 up
            ip route add 127.0.0.1/32 via 10.0.0.1; tc qdisc add dev r0 root tbf rate 1mbit burst 4k limit {queue_bytes}""", router)
        run_shell(f"""{ROUTE_LOOPBACK}; ip addr add 10.0.1.2/24 dev c0; ip link set c0 up gso_max_segs 1
            ip route add 127.0.0.1/32 via 10.0.1.1 congctl cubic""", instrument)
        yield ["nsenter", "-t", str(instrument), "-n"]
    finally:
        for holder in holders:
            holder.kill()
            holder.wait()


def run_test(is_control):
    with create_slow_link(32 << 10 if is_control else 192 << 10) as prefix, harness.Cluster(int(os.environ.get("BASE_PORT", 13000)), "--secure") as cluster:
        ca_file, token_file = (min(glob.glob(f"{cluster.directory}/**/{name}", recursive=True), key=len) for name in ("ca.crt", "admin.token"))
        environment = dict(cluster.environment, CHAINSTORE_CA_FILE=ca_file, CHAINSTORE_TOKEN_FILE=token_file)
        append = prefix + [cluster.binary, "append", "lab/camera"]
        assert subprocess.run(append, input=bytes(4096), capture_output=True, env=environment).returncode == 0
        upload = subprocess.Popen(append, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, env=environment)
        cluster.restarted.append(upload)
        upload.stdin.write(os.urandom(8 << 20))
        upload.stdin.close()
        time.sleep(12)
        url = f"https://{cluster.nodes['server-0']['http_address']}/healthz"
        curl = ["curl", "-sS", "--noproxy", "*", "--cacert", ca_file, "-o", "/dev/null", "-w", "%{http_code} after %{time_total} s", url]
        print("curl over the same link:", subprocess.check_output(prefix + curl, text=True))
        start_time = time.time()
        result = subprocess.run(append, input=bytes(4096), capture_output=True, env=environment)
        print("expected: a receipt")
        print(f"got:      {harness.describe_result(result)} after {time.time() - start_time:.1f} s")
        return 0 if result.returncode == 0 else 1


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
