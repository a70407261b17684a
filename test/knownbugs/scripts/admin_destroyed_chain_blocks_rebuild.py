"""One destroyed chain makes `rebuild-registry` impossible, so every intact chain stays down (O23, P1, P5).

The script tries --lost, reinstalled servers, and both together. --control keeps the disk of one server of that chain.
"""
import shutil, subprocess, sys, time, traceback

import harness
from secure_hosts import BASE_PORT, HostDeployment, require_success
from secure_hosts import HostDeployment, require_success


def run_test(is_control: bool) -> int:
    with HostDeployment(6) as cluster:
        intact, destroyed = cluster.list_chains()
        receipts = [cluster.run_json("append", f"lab/{index}", "--json", data=b"saved") for index in range(20)]
        time.sleep(1)
        cluster.kill_nodes(*cluster.nodes)
        survivors, destroyed = (destroyed[:1], destroyed[1:]) if is_control else ([], destroyed)
        for directory in ["registry"] + [name.removesuffix("-s0") for name in destroyed]:
            shutil.rmtree(f"{cluster.root}/{directory}")
        cluster.start_nodes("registry-0", *intact, *survivors)
        time.sleep(4)

        def rebuild_registry(lost: list[str]) -> bool:
            flags = [argument for name in lost for argument in ("--lost", name)]
            return b"committed" in cluster.run_logged("admin", "rebuild-registry", "--accept-data-loss", "--wait", "20s", *flags).stdout

        is_rebuilt = rebuild_registry(destroyed)
        for count, name in enumerate(destroyed, 1):
            if not is_rebuilt:
                require_success(cluster.format_server(name, "--format-empty"))
                cluster.start_nodes(name)
                time.sleep(3)
                is_rebuilt = rebuild_registry(destroyed[count:])
        readers = [
            subprocess.Popen([cluster.binary, "read", receipt["file"], str(receipt["offset"]), "5", "--timeout", "16s"],
                             env=cluster.environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
            for receipt in receipts
        ]
        readable_count = sum(reader.communicate()[0] == b"saved" for reader in readers)
        append_result = cluster.run_logged("append", "lab/new", "--timeout", "20s", data=b"new")
        print("expected: some rebuild succeeds, and the intact chain serves reads and appends")
        print(f"got:      is_rebuilt={is_rebuilt} readable_count={readable_count} of {len(receipts)} append_exit_code={append_result.returncode}")
        return int(not is_rebuilt or readable_count == 0 or append_result.returncode != 0)


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
