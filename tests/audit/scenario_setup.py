"""What the scenarios share: their nodes and their random fault threads."""

import time
from collections.abc import Callable
from typing import Any

import faults
from deployment import MONITOR_PORT, Deployment, Node

FaultThread = Callable[[], None]
Injector = Callable[[Deployment, str, float], None]

NETWORK_FAULT_KINDS = [*faults.FILTER_ACTIONS, "socket_destruction"]
SLOW_RECEIVER_FAULT_KINDS = ["handler_block", "token_hold", "delivery_pause"]


def add_daemons(
    deployment: Deployment, count: int, messenger: dict[str, Any], client_count: int = 0, **options: Any
) -> None:
    random = deployment.random
    names = [f"daemon.{index}" for index in range(count)]
    for index, name in enumerate(names + [f"client.sender{index}" for index in range(client_count)]):
        node = Node(name, "audit_daemon", f"127.2.0.{index + 1}")
        node.settings = {
            "security": random.choice(["encrypted", "crc", "crc"]),
            "messenger": {
                "dispatch_threads": random.choice([1, 1, 2, 4]),
                "send_queue_limit_mib": 1024,
                "inbox_limit_mib": 1024,
                "session_timeout_s": 300,
            }
            | messenger,
        }
        node.options = {
            "is_cluster_member": bool(deployment.monitors),
            "joins_manually": not deployment.monitors and random.random() < 0.3,
            "target_names": [peer for peer in names if peer != name],
            "next_hop_name": names[(index + 1) % count],
            "forward_names": [names[(index + 1) % count]],
            "send_threads": random.randint(1, 3),
            "ordinary_rate": 1200,
            "ordinary_channels": [0, 1, 2, 3, 4, 5],
            "ordinary_max_bytes": [200_000] + [25_000] * 5,
            "isolated_channels": [0, 1, 2, 3, 4, 5],
            "is_sparse": False,
            "ring_rate": 0,
            "limit_wakeups": random.random() < 0.8,
            "separate_handler_thread": random.random() < 0.35,
            "channel_max_message_bytes": [],
            "ring_channels": [4, 5],
            "ring_max_bytes": 0,
            "ring_max_size_percent": 0,
            "ring_max_hops": 8,
            "increments_channel": index == 0,
            "large_timeout_ms": 1000,
            "large_rate": 0,
            "max_size_rate_per_peer": 0,
            "call_rate": 0,
            "token_percent": random.choice([0, 10, 90]),
            "handler_delay_us": 0,
        } | options
        if name in names:
            node.port = 0 if deployment.monitors else next(deployment.ports)
            node.settings["host"] = f"host{index // 2}"
        (deployment.daemons if name in names else deployment.messenger_clients).append(node)


def add_store_client(
    deployment: Deployment,
    name: str,
    thread_count: int,
    request_timeout_ms: int,
    interval_ms: int,
    **options: Any,
) -> Node:
    node = Node(name, "audit_store_client", f"127.3.0.{len(deployment.list_nodes()) + 1}")
    node.options = {
        "is_observer": False,
        "has_write_bursts": False,
        "has_watch": False,
        "thread_count": thread_count,
        "request_timeout_ms": request_timeout_ms,
        "interval_ms": interval_ms,
        "bulk_key_count": 1000,
    } | options
    deployment.store_clients.append(node)
    return node


def add_monitors(deployment: Deployment, count: int, settings: dict[str, Any], interval_ms: int) -> None:
    for index in range(count):
        node = Node(f"monitor.{index}", "seqlink-monitor", f"127.1.0.{index + 1}", MONITOR_PORT)
        node.settings = {"monitor": dict(settings)}
        deployment.monitors.append(node)
    # The short timeout produces writes with unknown outcomes, and the long one retries across failovers.
    for index, (thread_count, request_timeout_ms) in enumerate(
        [(0, 1000), (40, 20_000), (3, 2000), (2, 150)]
    ):
        options = {"is_observer": index == 0, "has_write_bursts": index == 2, "has_watch": index in (1, 2)}
        client_interval_ms = interval_ms * max(1, thread_count // 4)
        add_store_client(
            deployment, f"admin.store{index}", thread_count, request_timeout_ms, client_interval_ms, **options
        )
    deployment.observer = deployment.store_clients.pop(0)


def make_random_threads(
    deployment: Deployment,
    inject: Injector,
    kinds: list[str],
    thread_count: int,
    max_duration_s: float,
    total_duration_s: float = 50,
) -> list[FaultThread]:
    """Injects each of `kinds` once, and then random ones until `total_duration_s` has passed."""
    random = deployment.random
    remaining_kinds = iter(random.sample(kinds, len(kinds)))

    def run_thread() -> None:
        deadline = time.monotonic() + total_duration_s
        while not deployment.history.failures and (
            (kind := next(remaining_kinds, None)) or time.monotonic() < deadline
        ):
            inject(deployment, kind or random.choice(kinds), max_duration_s)
            time.sleep(random.uniform(0, 1.5))

    return [run_thread] * thread_count


def pause_for_30_seconds(deployment: Deployment, count: int) -> None:
    with deployment.reserve_nodes(deployment.random.sample(deployment.daemons, count), count) as nodes:
        faults.pause_nodes(deployment, nodes, 30)
