"""Prints this machine's cumulative counters as one JSON line per second, for time_breakdown.py."""

import argparse
import json
import re
import ssl
import statistics
import subprocess
import time
import urllib.request
from pathlib import Path

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRIC_PATTERN = re.compile(r"^chainstore_(append_duration_seconds_(?:sum|count)|appended_bytes_total|chain_epoch)\{.*\} (\S+)$", re.MULTILINE)
SOCKET_PATTERN = re.compile(r":(\d+)\s+\S+:(\d+)\s+.*?\brtt:([\d.]+)")


def read_cpu_ticks() -> dict[str, float]:
    ticks: dict[str, float] = dict(zip(CPU_FIELDS, map(int, Path("/proc/stat").read_text().split()[1:]), strict=False))
    ticks["product_user"] = ticks["product_system"] = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, _, fields = path.read_text().rpartition(")")
        except OSError:
            continue  # The process has ended.
        if "(chainstore" in name:
            ticks["product_user"] += int(fields.split()[11])
            ticks["product_system"] += int(fields.split()[12])
    return ticks


def read_device_counters(disk: str, interface: str) -> dict[str, float]:
    disk_fields = [int(field) for field in Path("/sys/class/block", disk, "stat").read_text().split()]
    network = Path("/sys/class/net", interface, "statistics")
    return {
        "disk_writes": disk_fields[4],
        "disk_write_ms": disk_fields[7],
        "disk_busy_ms": disk_fields[9],
        "sent_bytes": int((network / "tx_bytes").read_text()),
        "received_bytes": int((network / "rx_bytes").read_text()),
        "packets": sum(int((network / name).read_text()) for name in ("rx_packets", "tx_packets")),
    }


def read_round_trips(port: str) -> dict[str, float]:
    """Returns the median smoothed round trip of the connections to and from port that have sent data."""
    sockets = subprocess.run(["ss", "-tinHO", "state", "established"], capture_output=True, text=True, check=True).stdout
    round_trips: dict[str, list[float]] = {}
    for line in sockets.splitlines():
        match = SOCKET_PATTERN.search(line)
        last_send = re.search(r"lastsnd:(\d+)", line)
        if match and port in (match[1], match[2]) and (last_send is None or int(last_send[1]) < 1000):
            round_trips.setdefault("inbound_rtt_ms" if match[1] == port else "outbound_rtt_ms", []).append(float(match[3]))
    return {name: statistics.median(values) for name, values in round_trips.items()}


def read_metrics(url: str, ca_file: str, token_file: Path) -> dict[str, float]:
    request = urllib.request.Request(url, headers={"Authorization": "Bearer " + token_file.read_text().strip()})
    try:
        with urllib.request.urlopen(request, timeout=0.5, context=ssl.create_default_context(cafile=ca_file)) as response:
            return {name: float(value) for name, value in METRIC_PATTERN.findall(response.read().decode())}
    except OSError:
        return {}  # The server is paused or down.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, required=True)
    parser.add_argument("--disk", required=True, help="the log's block device, such as vda")
    parser.add_argument("--interface", required=True)
    parser.add_argument("--port", default="7100", help="the servers' port")
    parser.add_argument("--metrics", nargs=3, metavar=("URL", "CA_FILE", "TOKEN_FILE"), help="on a server's machine")
    arguments = parser.parse_args()
    for _ in range(arguments.seconds):
        sample = {"time": time.time(), **read_cpu_ticks(), **read_device_counters(arguments.disk, arguments.interface)}
        if arguments.metrics:
            sample |= read_metrics(arguments.metrics[0], arguments.metrics[1], Path(arguments.metrics[2]))
        print(json.dumps(sample | read_round_trips(arguments.port)), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
