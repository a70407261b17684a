"""After `rebuild-registry --lost`, running clients and gateways never reach the rebuilt chain (P5, O23).

The lost server had formed a one-member epoch 2 that no other server knows. The rebuild reuses the
number 2, and a client that has cached the first epoch 2 ignores the second.
--control: the gateway sends no request during the one-member epoch, so it does not cache it.
"""
import os, shutil, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 17830))
REGISTRY_NODES = ["registry-0", "registry-1", "registry-2"]


def run_test(is_control):
    with harness.Deployment(BASE_PORT, server_count=6) as cluster:
        chains = [[server["name"] for server in chain["servers"]] for chain in cluster.run_json("admin", "map", "--json")["chains"]]
        gateway = chains[1][0]
        receipts = (cluster.run_json("append", f"lab/{index}", "--json", data=b"content") for index in range(100))
        receipt = next(receipt for receipt in receipts if receipt["file"].rsplit("/", 1)[1].startswith("0000."))

        def read_through_gateway():
            return cluster.send_request("GET", "/v1/files/" + receipt["file"], headers={"Range": "bytes=0-6"}, server=gateway)[::2]

        assert read_through_gateway() == (206, b"content")
        time.sleep(1)
        cluster.kill_nodes(*chains[0][:2])
        harness.wait_until(lambda: b"1 read-only" in cluster.run_command("status").stdout)
        if not is_control:
            assert read_through_gateway() == (206, b"content")

        # The survivor and the registry are destroyed, and the two other servers return with their disks.
        cluster.kill_nodes(chains[0][2], *REGISTRY_NODES)
        for name in REGISTRY_NODES:
            shutil.rmtree(f"{cluster.root}/data/{name}")
        cluster.start_nodes(*REGISTRY_NODES, *chains[0][:2])
        time.sleep(3)
        cluster.run_json("admin", "rebuild-registry", "--lost", chains[0][2], "--accept-data-loss", "--wait", "30s", "--json")
        time.sleep(15)
        print(cluster.run_command("epochs", 0).stdout.decode())
        assert cluster.run_command("read", receipt["file"], 0, 7).stdout == b"content", "a new client cannot read"
        result = read_through_gateway()
        print(f"expected: (206, b'content') from {gateway}, 15 s after the rebuild\ngot:      {result}")
        return int(result != (206, b"content"))


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
