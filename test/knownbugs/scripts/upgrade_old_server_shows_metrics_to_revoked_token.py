"""A 40110fd server that cannot read the cluster map gives its metrics to a token that was revoked later.

It is paused while a handover raises the map's format. --control leaves the pause out, so the handover waits for its upgrade.
"""
import http.client, os, signal, ssl, sys, time

from runbook import BINARY, Deployment, run_main, wait_until

OLD_SERVER = "h6-s0"


def main() -> int:
    with Deployment(int(os.environ.get("BASE_PORT", 21000)), host_count=6, server_options='reserve = "4MiB"', binary=os.environ["CHAINSTORE_40110FD"]) as cluster:
        cluster.require_success(cluster.run_command("admin", "token", "create", "revoked.token", "--role", "admin"))
        cluster.restart_servers(BINARY, *(name for name in cluster.list_servers() if name != OLD_SERVER))
        if "--control" not in sys.argv:
            cluster.processes[OLD_SERVER].send_signal(signal.SIGSTOP)
        cluster.require_success(cluster.run_command("admin", "set-weight", 0, 0))
        if "--control" not in sys.argv:
            wait_until(lambda: b"minimum_format" in cluster.run_command("admin", "map").stdout, "the map's format rises", 60)
            cluster.processes[OLD_SERVER].send_signal(signal.SIGCONT)
        cluster.require_success(cluster.run_command("admin", "token", "revoke", "revoked.token", "--wait", "0s"))
        time.sleep(15)
        context = ssl.create_default_context(cafile=cluster.environment["CHAINSTORE_CA_FILE"])
        connection = http.client.HTTPSConnection("127.0.0.1", cluster.get_port("h6") + 1, context=context, timeout=20)
        connection.request("GET", "/metrics", headers={"Authorization": "Bearer " + open(cluster.root + "/revoked.token").read().strip()})
        status = connection.getresponse().status
        print("expected: HTTP 401, 15 s after the revocation\ngot:     ", status)
        return int(status == 200)


if __name__ == "__main__":
    run_main(main)
