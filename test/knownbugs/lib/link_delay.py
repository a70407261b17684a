"""Delays the packets between the servers of a NetworkCluster with a TUN device."""
import fcntl
import os
import queue
import struct
import threading
import time

from ledger_network import NetworkCluster, run_shell

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
DELAY_MARK = 1


def start_delay_device(name: str, delay_seconds: float) -> None:
    """Create a device that receives each packet delay_seconds after it has sent it."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI))
    packets = queue.SimpleQueue()

    def read_packets() -> None:
        while packet := os.read(descriptor, 65536):
            packets.put((time.monotonic() + delay_seconds, packet))

    def write_packets() -> None:
        for due_time, packet in iter(packets.get, None):
            time.sleep(max(0, due_time - time.monotonic()))
            os.write(descriptor, packet)

    run_shell(f"ip link set {name} up")
    for target in (read_packets, write_packets):
        threading.Thread(target=target, daemon=True).start()


def delay_server_links(cluster: NetworkCluster, round_trip_seconds: float) -> None:
    start_delay_device("delay0", round_trip_seconds / 2)
    for setting, value in {"route_localnet": 1, "accept_local": 1, "rp_filter": 0}.items():
        for device in ("all", "delay0"):
            run_shell(f"echo {value} >/proc/sys/net/ipv4/conf/{device}/{setting}")
    run_shell(f"ip route add 127.0.0.1 dev delay0 table 100 && ip rule add priority 1 iif lo fwmark {DELAY_MARK} table 100 && "
              "ip rule add priority 2 table local && ip rule del priority 0")
    servers = [name for name in cluster.nodes if name.startswith("server")]
    group_ids = ",".join(str(cluster.get_group_id(name)) for name in servers)
    ports = ",".join(map(cluster.get_port, servers))
    run_shell("nft 'add chain inet faults delay { type route hook output priority 2; };"
              f"add rule inet faults delay ct mark {{ {group_ids} }} meta l4proto tcp ct original proto-dst {{ {ports} }} meta mark set {DELAY_MARK}'")
