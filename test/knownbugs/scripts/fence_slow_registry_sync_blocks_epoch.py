"""While each sync of the registry nodes takes --delay seconds, they must elect a successor of a leader that has paused, so that a chain whose member dies gets a new epoch.

strace delays fdatasync, which needs root. --delay 0 is the control.
"""
import argparse, collections, os, re, signal, subprocess, sys, time, traceback

import harness

P5_LIMIT_SECONDS = 15
OBSERVATION_SECONDS = 60


def measure_append_delay(cluster):
    """Return the seconds until an append succeeds, or None after OBSERVATION_SECONDS."""
    start = time.monotonic()
    while time.monotonic() - start < OBSERVATION_SECONDS:
        if cluster.run_command("append", "lab", "--timeout", "5s", data=b"record").returncode == 0:
            return time.monotonic() - start
    return None


def run_scenario(delay_seconds):
    with harness.Cluster(int(os.environ.get("BASE_PORT", 21300)), "--chains", "1") as cluster:
        assert measure_append_delay(cluster) is not None
        time.sleep(8)
        for name, node in cluster.nodes.items():
            if name.startswith("registry"):
                cluster.restarted.append(subprocess.Popen([
                    "strace", "-f", "-qq", "-o", "/dev/null", "-p", str(node["pid"]), "-e", "trace=fdatasync",
                    "-e", f"inject=fdatasync:delay_exit={max(1, int(delay_seconds * 1e6))}"]))
        time.sleep(3)
        for index in range(3):
            cluster.signal_node(f"registry-{index}", signal.SIGSTOP)
            time.sleep(2)
            cluster.signal_node(f"registry-{index}", signal.SIGCONT)
        cluster.kill_nodes("server-2")
        delay = measure_append_delay(cluster)
        print(f"expected an append within {P5_LIMIT_SECONDS} s at delay={delay_seconds} s, got",
              f"none in {OBSERVATION_SECONDS} s" if delay is None else f"one after {delay:.1f} s")
        if delay is not None and delay <= P5_LIMIT_SECONDS:
            return 0
        log = "".join(open(f"{cluster.directory}/logs/server-{index}.log").read() for index in range(2))
        print("errors of abandoned proposals:", dict(collections.Counter(re.findall('proposal abandoned.* error="([^:"]*)', log))))
        print("a registry node has no leader:", any("has no leader" in open(f"{cluster.directory}/logs/registry-{index}.log").read() for index in range(3)))
        return 1


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--delay", type=float, default=1.6)
    try:
        sys.exit(run_scenario(parser.parse_args().delay))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
