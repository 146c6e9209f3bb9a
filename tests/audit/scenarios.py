"""The scenarios. Each adds its nodes to a deployment and returns its concurrent fault threads."""

import time
from collections.abc import Callable
from functools import partial
from typing import Any

import faults
from daemon_faults import administer_daemons, inject_daemon_fault, run_application_fault
from deployment import MONITOR_PORT, Deployment, Node
from monitor_faults import DISK_FAULT_KINDS, inject_monitor_fault

FaultThread = Callable[[], None]
Injector = Callable[[Deployment, str, float], None]

NETWORK_FAULT_KINDS = [*faults.FILTER_ACTIONS, "socket_destruction"]
SLOW_RECEIVER_FAULT_KINDS = ["handler_block", "token_hold", "delivery_pause"]
RANDOM_FAULT_DURATION_S = 50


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
                "send_queue_limit_mib": 256,
                "inbox_limit_mib": 256,
                "session_timeout_s": 300,
            }
            | messenger,
        }
        node.options = {
            "is_cluster_member": bool(deployment.monitors),
            "joins_manually": False,
            "target_names": [peer for peer in names if peer != name],
            "next_hop_name": names[(index + 1) % count],
            "send_threads": random.randint(1, 3),
            "ordinary_rate": 1200,
            "ordinary_channels": [0, 1, 2, 3],
            "ordinary_max_bytes": 25_000,
            "isolated_channels": [0, 1, 2, 3],
            "ring_rate": 0,
            "ring_max_bytes": 0,
            "large_rate": 0,
            "token_percent": random.choice([0, 10, 90]),
            "handler_delay_us": 0,
        } | options
        if name in names:
            node.port = 0 if deployment.monitors else next(deployment.ports)
            node.settings["host"] = f"host{index // 2}"
        (deployment.daemons if name in names else deployment.messenger_clients).append(node)


def add_monitors(deployment: Deployment, count: int, settings: dict[str, Any], interval_ms: int) -> None:
    for index in range(count):
        node = Node(f"monitor.{index}", "seqlink-monitor", f"127.1.0.{index + 1}", MONITOR_PORT)
        node.settings = {"monitor": {"max_stale_disks": 1} | settings}
        deployment.monitors.append(node)
    # The short timeout produces writes with unknown outcomes, and the long one retries across failovers.
    for index, (thread_count, request_timeout_ms) in enumerate([(0, 1000), (4, 20_000), (3, 2000), (2, 150)]):
        node = Node(f"client.store{index}", "audit_store_client", f"127.3.0.{index + 1}")
        node.options = {
            "is_observer": index == 0,
            "thread_count": thread_count,
            "request_timeout_ms": request_timeout_ms,
            "interval_ms": interval_ms,
            "bulk_key_count": 1000,
        }
        deployment.store_clients.append(node)
    deployment.observer = deployment.store_clients.pop(0)


def make_random_threads(
    deployment: Deployment, inject: Injector, kinds: list[str], thread_count: int, max_duration_s: float
) -> list[FaultThread]:
    """Injects each of `kinds` once, and then random ones until RANDOM_FAULT_DURATION_S has passed."""
    random = deployment.random
    remaining_kinds = iter(random.sample(kinds, len(kinds)))

    def run_thread() -> None:
        deadline = time.monotonic() + RANDOM_FAULT_DURATION_S
        while not deployment.history.failures and (
            (kind := next(remaining_kinds, None)) or time.monotonic() < deadline
        ):
            inject(deployment, kind or random.choice(kinds), max_duration_s)
            time.sleep(random.uniform(0, 1.5))

    return [run_thread] * thread_count


def pause_for_30_seconds(deployment: Deployment, count: int) -> None:
    with deployment.reserve_nodes(deployment.random.sample(deployment.daemons, count), count) as nodes:
        faults.pause_nodes(deployment, nodes, 30)


def plan_connections(deployment: Deployment) -> list[FaultThread]:
    """Default limits and maximum-size messages, under the faults that must reset no session."""
    channels = [0, 1, 2]
    add_daemons(
        deployment,
        6,
        {},
        ordinary_channels=channels,
        isolated_channels=channels,
        ordinary_max_bytes=300_000,
        large_rate=0.25,
    )
    deployment.history.required_observations += [
        "replay",
        "max_size_message",
        "blocked_handler",
        "held_token",
        "rejected_record",
    ]
    kinds = [
        "pause",
        "rebind",
        "connection_abort",
        "certificate_renewal",
        *NETWORK_FAULT_KINDS,
        *SLOW_RECEIVER_FAULT_KINDS,
    ]
    return [
        partial(pause_for_30_seconds, deployment, 1),
        *make_random_threads(deployment, inject_daemon_fault, kinds, 2, 9),
    ]


def plan_resets(deployment: Deployment) -> list[FaultThread]:
    """Short timeouts, client processes, and every way for a standalone session to end."""
    timeouts = {"handshake_timeout_s": 2, "connection_timeout_s": 2, "session_timeout_s": 8}
    add_daemons(deployment, 6, timeouts, client_count=2)
    reasons = ["peer_restarted", "peer_closed", "local_close", "session_timeout", "incarnation_changed"]
    deployment.history.required_observations += [*reasons, "never_sent", "maybe_delivered", "replay"]
    ending_kinds = [*faults.DISK_ACTIONS, "session_close", "incarnation_advance", "second_process"]
    ending_kinds += ["client_kill", "client_shutdown", "client_socket_destruction", "client_session_close"]
    other_kinds = ["pause", "rebind", "client_pause", *NETWORK_FAULT_KINDS, *SLOW_RECEIVER_FAULT_KINDS]

    def outlast_session_timeout() -> None:
        for nodes in (deployment.daemons, deployment.messenger_clients):
            with deployment.reserve_nodes(nodes) as isolated:
                faults.filter_packets(
                    deployment,
                    "partition",
                    isolated,
                    deployment.daemons[-2:],
                    deployment.random.uniform(11, 13),
                )

    return [
        outlast_session_timeout,
        *make_random_threads(deployment, inject_daemon_fault, ending_kinds, 1, 3),
        *make_random_threads(deployment, inject_daemon_fault, other_kinds, 1, 5),
    ]


def plan_overload(deployment: Deployment) -> list[FaultThread]:
    """Small limits, slow handlers, stuck peers and a saturated ring of forwarding handlers."""
    random = deployment.random
    limits = {
        "send_queue_limit_mib": random.choice([8, 16, 32]),
        "inbox_limit_mib": random.choice([8, 16, 32]),
    }
    ring_max_bytes = (min(limits.values()) << 20) // 16 - 256
    add_daemons(
        deployment,
        6,
        limits,
        ordinary_rate=500,
        ordinary_channels=[0, 1],
        isolated_channels=[0],
        ordinary_max_bytes=4096,
        ring_rate=1500,
        ring_max_bytes=ring_max_bytes,
        large_rate=5,
        handler_delay_us=300,
    )
    deployment.history.required_observations += [
        "would_block",
        "send_timeout",
        "max_size_message",
        "held_token",
    ]
    kinds = ["pause", "partition", "socket_destruction", "session_close", "kill", *SLOW_RECEIVER_FAULT_KINDS]

    def run_faults() -> None:
        time.sleep(12)
        pause_for_30_seconds(deployment, 2)

    return [run_faults, *make_random_threads(deployment, inject_daemon_fault, kinds, 1, 6)]


def plan_cluster(deployment: Deployment) -> list[FaultThread]:
    """Cluster members under mark-downs, retirements and restarts, while monitors fail."""
    add_monitors(deployment, 3, {"retained_log_mib": 1}, 30)
    add_daemons(deployment, 8, {}, ordinary_rate=600)
    deployment.history.required_observations += ["replay", "marked_down", "retired", "peer_restarted"]
    kinds = [*faults.DISK_ACTIONS, "mark_down", "mark_down", "mark_down", "retirement", "second_process"]
    kinds += [
        "pause",
        "partition",
        "one_way_partition",
        "socket_destruction",
        "handler_block",
        "session_close",
    ]
    monitor_kinds = ["kill", "pause", "partition", "wipe", "rollback", "kill_all"]
    return [
        *make_random_threads(deployment, inject_daemon_fault, kinds, 2, 9),
        *make_random_threads(deployment, inject_monitor_fault, monitor_kinds, 1, 4),
    ]


def plan_detection(deployment: Deployment) -> list[FaultThread]:
    """The rows of docs/concepts/failure-detection.md, under one monitor leader until the last."""
    add_monitors(deployment, 3, {}, 100)
    add_daemons(deployment, 10, {}, ordinary_rate=300)
    deployment.history.required_observations += ["down_timeout", "stalled", "marked_down", "peer_retired"]
    isolated, paused, killed, blocked, unheard, unreachable = deployment.random.sample(deployment.daemons, 6)

    def cut_off(node: Node, peers: list[Node], duration_s: float) -> None:
        faults.filter_packets(
            deployment, "partition", [node], [peer for peer in peers if peer is not node], duration_s
        )

    def outlast_retirement() -> None:
        with deployment.record_fault("isolation", [isolated]) as fault:
            cut_off(isolated, deployment.daemons + deployment.monitors, 74)
        fault.is_verified = deployment.wait_for_event(isolated, "joined", fault.start_ns)
        with deployment.record_fault("kill", deployment.monitors) as fault:
            fault.is_verified = faults.stop_nodes(deployment, "kill", deployment.monitors)
            time.sleep(12)
            faults.start_nodes(deployment, deployment.monitors)

    def stop_daemons() -> None:
        faults.restart_nodes(deployment, "kill", [killed], 13)
        faults.pause_nodes(deployment, [paused], 30)
        cut_off(unreachable, deployment.daemons, 14)

    def disturb_live_daemons() -> None:
        run_application_fault(deployment, "handler_block", blocked, unheard, 16)
        cut_off(unheard, deployment.monitors, 20)
        time.sleep(3)
        administer_daemons(deployment, "down", [blocked, unheard])

    return [outlast_retirement, stop_daemons, disturb_live_daemons]


def plan_store(deployment: Deployment) -> list[FaultThread]:
    """Key-value clients while monitors lose processes, links and disks. A short log forces syncs."""
    settings = {
        "retained_log_mib": 1,
        "sync_rate_limit_mib_per_s": 8,
        "max_stale_disks": deployment.random.choice([1, 1, 2]),
    }
    add_monitors(deployment, 5, settings, 4)
    deployment.history.required_observations += [
        "completed_sync",
        "outcome_unknown",
        "leader_change",
        "failed_condition",
    ]
    kinds = ["kill", "kill_all", "shutdown", "pause", *NETWORK_FAULT_KINDS]
    client_kinds = ["client_kill", "client_pause", "client_socket_destruction", "client_one_way_partition"]
    return [
        *make_random_threads(deployment, inject_monitor_fault, DISK_FAULT_KINDS, 1, 3),
        *make_random_threads(deployment, inject_monitor_fault, kinds, 1, 6),
        *make_random_threads(deployment, inject_monitor_fault, client_kinds, 1, 3),
    ]


SCENARIOS: dict[str, Callable[[Deployment], list[FaultThread]]] = {
    "store": plan_store,
    "detection": plan_detection,
    "cluster": plan_cluster,
    "connections": plan_connections,
    "resets": plan_resets,
    "overload": plan_overload,
}
