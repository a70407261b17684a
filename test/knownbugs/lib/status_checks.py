"""Helpers for scripts that check the text of `status` and the status page."""
import re

import harness

UNIT_BYTES = {"B": 1, "kB": 1e3, "MB": 1e6, "GB": 1e9, "TB": 1e12, "PB": 1e15}


def read_status(cluster: harness.Cluster) -> str:
    text = cluster.run_command("status").stdout.decode()
    print(text)
    return text


def read_card_bytes(cluster: harness.Cluster, key: str) -> float:
    """Return the size on the status page's card with that data-key."""
    page = cluster.send_request("GET", "/", headers={"Accept": "text/html"})[2].decode()
    card = re.search(f'<div class="card" data-key="{key}">(.*?)</div>', page)[1]
    number, unit = re.search(r"([\d.]+)\s*([kMGTP]?B)", re.sub("<.*?>", " ", card)).groups()
    print(f"card {key}: {number} {unit}")
    return float(number) * UNIT_BYTES[unit]
