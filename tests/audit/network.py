"""Network faults, in the private network namespace that run_audit.py creates for each scenario."""

import itertools
import json
import subprocess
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


def add_routed_namespace(interface: str, router_address: str, addresses: list[str], mtu: int) -> list[str]:
    """Creates a namespace with `addresses`, all in the /24 of `router_address`, behind the veth `interface`.

    The current namespace becomes its router. Returns the command prefix that runs a program in it.
    """
    # This process keeps the namespace alive until the scenario's PID namespace ends.
    holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
    namespace_path = Path(f"/proc/{holder.pid}/ns/net")
    if not wait_until(lambda: not namespace_path.samefile("/proc/self/ns/net"), 10):
        raise RuntimeError(f"process {holder.pid} created no network namespace for {interface} within 10 s")
    command_prefix = ["nsenter", f"--net={namespace_path}"]
    run_program("ip", "link", "add", interface, "type", "veth", "peer", "name", "eth0", "netns", holder.pid)
    # With gso_max_segs 1, the router queues and drops single packets.
    link_settings = f"mtu {mtu} gso_max_segs 1 up"
    commands = [f"link set {interface} {link_settings}", f"address add {router_address}/24 dev {interface}"]
    run_program("ip", "-batch", "-", input_text="\n".join(commands))
    commands = ["link set lo up", f"link set eth0 {link_settings}"]
    commands += [f"address add {address}/24 dev eth0" for address in addresses]
    commands += [f"route add default via {router_address}"]
    run_program(*command_prefix, "ip", "-batch", "-", input_text="\n".join(commands))
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    return command_prefix


def limit_capacity(interface: str, bytes_per_second: int, queue_bytes: int) -> None:
    """Limits what leaves through `interface`, with one FIFO queue that drops at `queue_bytes`."""
    settings = ["rate", f"{8 * bytes_per_second}bit", "burst", "128kb", "limit", queue_bytes]
    run_program("tc", "qdisc", "add", "dev", interface, "root", "tbf", *settings)


def get_queue_statistics(interface: str) -> dict[str, int]:
    statistics = json.loads(run_program("tc", "-json", "-statistics", "qdisc", "show", "dev", interface))[0]
    return {name: statistics[name] for name in ("bytes", "drops", "backlog")}


def add_filter(sources: Iterable[str], destinations: Iterable[str], action: str, is_one_way: bool) -> str:
    """Applies `action` to the packets between two sets of IP addresses, and returns the table's name."""
    table = f"fault{next(_table_numbers)}"
    sides = ["{" + ", ".join(side) + "}" for side in (sources, destinations)]
    directions = [sides] if is_one_way else [sides, sides[::-1]]
    # A reset that REFUSE generates must pass the rule for the opposite direction.
    rules = ["tcp flags rst accept"] if action == REFUSE else []
    rules += [f"ip saddr {source} ip daddr {destination} {action}" for source, destination in directions]
    chains = "\n".join(
        f"chain {hook} {{ type filter hook {hook} priority 0;\n" + "\n".join(rules) + "\n}"
        for hook in ("input", "forward")
    )
    run_program("nft", "-f", "-", input_text=f"table ip {table} {{\n{chains}\n}}\n")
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
