"""Reports how groups of machines spent an interval, from the files of sample_machine.py."""

import argparse
import json
import statistics
from pathlib import Path

from sample_machine import CPU_FIELDS

Sample = dict[str, float]


def summarize_machine(samples: list[Sample]) -> dict[str, float]:
    """Returns the shares and rates between the first and the last sample."""
    first, last = samples[0], samples[-1]
    change = {name: last[name] - first[name] for name in first.keys() & last.keys()}
    seconds = change["time"]
    total_ticks = sum(change[name] for name in CPU_FIELDS)
    idle_ticks = change["idle"] + change["iowait"]
    product_ticks = change["product_user"] + change["product_system"]
    summary = {
        "product user %": 100 * change["product_user"] / total_ticks,
        "product kernel %": 100 * change["product_system"] / total_ticks,
        "other programs %": 100 * (total_ticks - idle_ticks - change["steal"] - product_ticks) / total_ticks,
        "steal %": 100 * change["steal"] / total_ticks,
        "idle %": 100 * idle_ticks / total_ticks,
        "sent MB/s": change["sent_bytes"] / seconds / 1e6,
        "received MB/s": change["received_bytes"] / seconds / 1e6,
        "packets/s": change["packets"] / seconds,
        "disk busy %": change["disk_busy_ms"] / seconds / 10,
        "disk writes/s": change["disk_writes"] / seconds,
        "disk write ms": change["disk_write_ms"] / max(change["disk_writes"], 1),
    }
    if append_count := change.get("append_duration_seconds_count"):
        summary["appends/s"] = append_count / seconds
        summary["append ms in the head"] = 1000 * change["append_duration_seconds_sum"] / append_count
    for name in ("inbound_rtt_ms", "outbound_rtt_ms"):
        if values := [sample[name] for sample in samples if name in sample]:
            summary[name] = statistics.median(values)
    return summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--start", type=float, required=True, help="Unix time")
    parser.add_argument("--end", type=float, required=True, help="Unix time")
    parser.add_argument("paths", type=Path, nargs="+", help="one file for each machine of the group")
    arguments = parser.parse_args()
    columns: dict[str, list[float]] = {}
    for path in arguments.paths:
        samples = [json.loads(line) for line in path.read_text().splitlines()]
        selected = [sample for sample in samples if arguments.start <= sample["time"] <= arguments.end]
        for name, value in summarize_machine(selected).items():
            columns.setdefault(name, []).append(value)
    for name, values in columns.items():
        print(f"{name:24} median {statistics.median(values):9.1f}   range {min(values):.1f} to {max(values):.1f}")


if __name__ == "__main__":
    main()
