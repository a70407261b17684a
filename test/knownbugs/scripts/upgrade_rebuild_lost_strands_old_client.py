"""A running 40110fd client does not reach a chain that was rebuilt without the only member of its cached epoch.

--control uses this release's client.
"""
import os, shutil, subprocess, sys, time

from runbook import BINARY, Deployment, run_main, wait_until


def main() -> int:
    with Deployment(int(os.environ.get("BASE_PORT", 21000)), server_options='reserve = "4MiB"') as cluster:
        *returning_servers, lost_server = cluster.list_members()
        cluster.append_blob(b"before")
        binary = BINARY if "--control" in sys.argv else os.environ["CHAINSTORE_40110FD"]
        with open(cluster.root + "/client.log", "wb") as log:
            command = [binary, "cat", "lab/instrument", "--follow", "--timeout", "2m"]
            cluster.processes["client"] = subprocess.Popen(command, stdout=log, stderr=log, env=cluster.environment)
        wait_until(lambda: "before" in cluster.read_log("client"), "the client prints the first blob")
        cluster.kill_nodes(*returning_servers)
        wait_until(lambda: cluster.list_members() == [lost_server], "the chain has one member")
        for _ in range(2):
            epoch = cluster.get_chain()["epoch"]
            cluster.kill_nodes(lost_server)
            cluster.start_server(lost_server)
            wait_until(lambda: cluster.get_chain().get("epoch", 0) > epoch, "the only member forms another epoch")
        time.sleep(3)

        cluster.kill_nodes(lost_server)
        cluster.kill_registry()
        shutil.rmtree(cluster.root + "/registry")
        cluster.start_registry()
        for name in returning_servers:
            cluster.start_server(name)
        wait_until(lambda: cluster.run_command("admin", "rebuild-registry", "--lost", lost_server, "--accept-data-loss").returncode == 0, "the rebuild succeeds")
        cluster.append_blob(b"rebuilt chain")
        time.sleep(30)
        output = cluster.read_log("client")
        print("expected: the client prints the blob from after the rebuild\ngot:     ", repr(output))
        return int("rebuilt chain" not in output)


if __name__ == "__main__":
    run_main(main)
