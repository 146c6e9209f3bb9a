"""Delays and drops the packets of the loopback interface. The test machines' kernel has no netem.

nftables forwards each packet to a TAP device, and this program writes it back later.
"""

import fcntl
import heapq
import itertools
import os
import random
import select
import struct
import time
from contextlib import suppress
from pathlib import Path

from processes import run_program

TUNSETIFF, IFF_TAP, IFF_NO_PI = 0x400454CA, 0x2, 0x1000
MAC_ADDRESS = "02:00:00:00:00:01"
MIN_DELAY_S, MAX_DELAY_S = 0.003, 0.015
LOSS_PROBABILITY = 0.005


def create_device() -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"delay", IFF_TAP | IFF_NO_PI))
    run_program("ip", "link", "set", "delay", "address", MAC_ADDRESS, "mtu", 65000, "txqueuelen", 10000, "up")
    run_program("ip", "link", "set", "lo", "mtu", 16000)
    settings = {"all/rp_filter": 0, "delay/rp_filter": 0, "delay/route_localnet": 1, "delay/accept_local": 1}
    for name, value in settings.items():
        Path("/proc/sys/net/ipv4/conf", name).write_text(str(value))
    run_program("ip", "link", "set", "lo", "gso_max_segs", 1)
    chain = 'chain loopback { type filter hook ingress device lo priority 0; fwd to "delay"; }'
    run_program("nft", "-f", "-", input_text=f"table netdev delay {{\n{chain}\n}}\n")
    return descriptor


def relay_packets(descriptor: int) -> None:
    queue: list[tuple[float, int, bytes]] = []
    last_due_times: dict[bytes, float] = {}
    numbers = itertools.count()
    destination = bytes.fromhex(MAC_ADDRESS.replace(":", ""))
    while True:
        select.select([descriptor], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)
        with suppress(BlockingIOError):
            for _ in range(64):
                frame = os.read(descriptor, 1 << 17)
                if random.random() < LOSS_PROBABILITY:
                    continue
                # No packet overtakes another between the same two IP addresses.
                addresses = frame[26:34]
                due_time = time.monotonic() + random.uniform(MIN_DELAY_S, MAX_DELAY_S)
                last_due_times[addresses] = due_time = max(due_time, last_due_times.get(addresses, 0))
                heapq.heappush(queue, (due_time, next(numbers), destination + frame[6:]))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, heapq.heappop(queue)[2])


if __name__ == "__main__":
    device = create_device()
    print("started", flush=True)
    relay_packets(device)
