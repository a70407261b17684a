"""If both branches of a forked map have added a chain, the one with the receipts is dropped.

h2 to h4 become chain 1 and acknowledge a blob. Every node stops, and all registry nodes return to a copy from before that.
The spares h1, h5 and h6, which were down meanwhile, start first, and the operator adds them as a chain with the command of 40110fd.
Then the other servers start, and h4-s0 restarts once.
With --control the operator uses this release's command, which refuses.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import os, shutil, subprocess, sys, time

from runbook import Deployment, SetupError, describe_result, run_main, wait_until

SPARES = ["h1-s0", "h5-s0", "h6-s0"]


def main() -> int:
    with Deployment(int(os.environ.get("BASE_PORT", 21000)), host_count=9, spare_count=6, server_options='reserve = "4MiB"') as cluster:
        registry_directory, backup_directory = cluster.root + "/registry", cluster.root + "/registry.old"
        cluster.kill_registry()
        subprocess.run(["cp", "-a", "--sparse=always", registry_directory, backup_directory], check=True)
        cluster.start_registry()
        cluster.kill_nodes(*SPARES)
        wait_until(lambda: cluster.run_command("admin", "add-chain", "h2", "h3", "h4").returncode == 0, "add-chain succeeds")
        receipts = [cluster.append_blob(b"hello", f"lab/p{index}") for index in range(20)]
        receipt = next((receipt for receipt in receipts if "/0001." in receipt["file"]), None)
        if receipt is None:
            raise SetupError("no append went to chain 1")
        chain_servers = [name for name in cluster.list_servers() if name not in SPARES]
        cluster.kill_nodes(*chain_servers)
        cluster.kill_registry()
        shutil.rmtree(registry_directory)
        os.rename(backup_directory, registry_directory)
        cluster.start_registry()
        for name in SPARES:
            cluster.start_server(name)
        time.sleep(16)
        binary = os.environ["CHAINSTORE" if "--control" in sys.argv else "CHAINSTORE_40110FD"]
        print(describe_result(cluster.run_command("admin", "add-chain", *SPARES, "--wait", "0s", binary=binary)))
        for name in chain_servers:
            cluster.start_server(name)
        time.sleep(35)  # docs/registry.md allows 15 s for the merge.
        cluster.kill_nodes("h4-s0")
        cluster.start_server("h4-s0")
        time.sleep(20)
        print(cluster.run_command("status").stdout.decode())
        read = cluster.read_blob(receipt, 5)
        print("expected: the read returns the blob\ngot:     ", describe_result(read))
        if read.stdout == b"hello":
            return 0
        cluster.kill_registry()
        shutil.rmtree(registry_directory)
        cluster.start_registry()
        time.sleep(5)
        print("rebuild:", describe_result(cluster.run_command("admin", "rebuild-registry", "--wait", "20s")))
        time.sleep(5)
        print("read after the rebuild:", describe_result(cluster.read_blob(receipt, 5)))
        print("cat after the rebuild:", describe_result(cluster.run_command("cat", receipt["file"].rsplit("/", 1)[0], "--timeout", "8s")))
        print(cluster.run_command("status").stdout.decode())
        return 1


if __name__ == "__main__":
    run_main(main)
