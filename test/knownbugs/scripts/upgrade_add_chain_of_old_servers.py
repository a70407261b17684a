"""`add-chain` accepts 40110fd servers after a handover, and every listing of the cluster then fails (U5, O10, O27).

The new servers were started before the handover, so they answer with an old cluster map.
--control runs them with $CHAINSTORE.
"""
import os, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 17570))
NEW_SERVERS = ["localhost-s6", "localhost-s7", "localhost-s8"]


def run_test(is_control):
    binary = harness.BINARY if is_control else os.path.abspath(os.environ["CHAINSTORE_40110FD"])
    with harness.Deployment(BASE_PORT, server_count=6) as cluster:
        cluster.run_json("put", "-", "lab/object", "--json", data=b"content")
        with open(cluster.root + "/cluster.toml", "r+") as file:
            text = file.read().replace("servers = 6", "servers = 9")
            file.seek(0)
            file.write(text)
        cluster.run_json("init", "cluster.toml", "--json")
        for name in NEW_SERVERS:
            command = [binary, "server", "--config", f"{cluster.deployment}/hosts/localhost/{name}/server.toml"]
            cluster.nodes[name] = {"name": name, "command": command, "pid": None}
            assert cluster.run_command(*command[1:], "--format-only", binary=binary).returncode == 0
            cluster.start_nodes(name)
        time.sleep(3)
        cluster.run_json("admin", "set-weight", 0, 0, "--json")
        harness.wait_until(lambda: cluster.run_json("admin", "map", "--json").get("handovers"))
        print("add-chain:", harness.describe_result(cluster.run_command("admin", "add-chain", *NEW_SERVERS, "--wait", "15s")))
        print(cluster.run_command("status").stdout.decode())
        result = cluster.run_command("ls", "lab/", "--timeout", "10s")
        print(f"expected: add-chain refuses the old servers, and ls lists lab/object\ngot:      {harness.describe_result(result)}")
        return int(b"lab/object" not in result.stdout)


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
