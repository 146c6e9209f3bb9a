"""Network faults, in the private network namespace that run_audit.py creates for each scenario."""

import itertools
import json
from collections.abc import Iterable
from pathlib import Path

from processes import run_program, wait_until

DROP = "counter drop"
REFUSE = "meta l4proto tcp counter reject with tcp reset"
LOSE_SOME = "numgen random mod 100 < 8 counter drop"
# Overwrites two bytes of TCP payload. Loopback verifies no checksum, so they reach the receiver.
CORRUPT_SOME = "meta l4proto tcp meta length > 200 numgen random mod 1000 < 5 counter @th,800,16 set 0x5aa5"

_table_numbers = itertools.count()


def enable_loopback() -> None:
    if interfaces := run_program("ip", "-brief", "link", "show", "up"):
        raise RuntimeError(f"expected a new network namespace, but these interfaces are up: {interfaces}")
    run_program("ip", "link", "set", "lo", "up")


def shrink_socket_buffers() -> None:
    """Makes partial reads and writes frequent. These settings belong to the network namespace."""
    run_program("ip", "link", "set", "lo", "mtu", 1500)
    for name in ("tcp_rmem", "tcp_wmem"):
        Path("/proc/sys/net/ipv4", name).write_text("4096 32768 65536")


def add_filter(sources: Iterable[str], destinations: Iterable[str], action: str, is_one_way: bool) -> str:
    """Applies `action` to the packets between two sets of IP addresses, and returns the table's name."""
    table = f"fault{next(_table_numbers)}"
    sides = ["{" + ", ".join(side) + "}" for side in (sources, destinations)]
    directions = [sides] if is_one_way else [sides, sides[::-1]]
    # A reset that REFUSE generates must pass the rule for the opposite direction.
    rules = ["tcp flags rst accept"] if action == REFUSE else []
    rules += [f"ip saddr {source} ip daddr {destination} {action}" for source, destination in directions]
    chain = "chain filter { type filter hook input priority 0;\n" + "\n".join(rules) + "\n}"
    run_program("nft", "-f", "-", input_text=f"table ip {table} {{\n{chain}\n}}\n")
    return table


def count_filtered_packets(table: str) -> int:
    items = json.loads(run_program("nft", "--json", "list", "table", "ip", table))["nftables"]
    expressions = [expression for item in items for expression in item.get("rule", {}).get("expr", [])]
    return sum(expression["counter"]["packets"] for expression in expressions if "counter" in expression)


def remove_filter(table: str) -> bool:
    """First waits a few seconds for the filter to act on a packet, and returns whether it has."""
    has_acted = wait_until(lambda: count_filtered_packets(table), 3)
    run_program("nft", "delete", "table", "ip", table)
    return has_acted


def destroy_sockets(ip_address: str) -> int:
    """Aborts the connections of one address from outside the process, and returns their number."""
    return len(run_program("ss", "-HKtn", "state", "established", "src", ip_address).splitlines())
