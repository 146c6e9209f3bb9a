"""Scenarios of standalone messengers. Each adds its nodes and returns its concurrent fault threads."""

import time
from functools import partial

import faults
from daemon_faults import inject_daemon_fault, run_application_fault
from deployment import Deployment
from history import MEBIBYTE
from pipe_transfers import run_transfers
from scenario_setup import (
    NETWORK_FAULT_KINDS,
    SLOW_RECEIVER_FAULT_KINDS,
    FaultThread,
    add_daemons,
    make_random_threads,
    pause_for_30_seconds,
)


def draw_limits(deployment: Deployment, choices_mib: list[int]) -> int:
    """Gives each daemon its own limits and one maximum message size. Returns the smallest limit."""
    smallest_mib = deployment.random.choice(choices_mib)
    for node in deployment.daemons:
        limits = [smallest_mib, smallest_mib * deployment.random.choice([1, 1, 4])]
        deployment.random.shuffle(limits)
        node.settings["messenger"] |= {"send_queue_limit_mib": limits[0], "inbox_limit_mib": limits[1]}
    return smallest_mib * MEBIBYTE


def plan_connections(deployment: Deployment) -> list[FaultThread]:
    """Default limits and maximum-size messages, under the faults that must reset no session."""
    options = {"ordinary_channels": [0, 1, 2], "ordinary_max_bytes": [300_000] * 3, "large_rate": 0.25}
    add_daemons(deployment, 6, {}, 0, **options, call_rate=100)
    deployment.history.required_observations += [
        "replay",
        "max_size_message",
        "blocked_handler",
        "held_token",
        "rejected_record",
        "accept_error",
    ]
    kinds = ["pause", "rebind", "connection_abort", "certificate_renewal", "descriptor_limit"]
    kinds += NETWORK_FAULT_KINDS + SLOW_RECEIVER_FAULT_KINDS
    return [
        partial(pause_for_30_seconds, deployment, 1),
        *make_random_threads(deployment, inject_daemon_fault, kinds, 2, 9),
    ]


def plan_idle(deployment: Deployment) -> list[FaultThread]:
    """Sessions that are idle for seconds at a time, so that keepalives alone notice each fault."""
    options = {
        "ordinary_rate": 1,
        "ordinary_max_bytes": [2_000_000] * 6,
        "send_threads": 1,
        "is_sparse": True,
    }
    add_daemons(deployment, 8, {}, 1, **options)
    deployment.history.required_observations += ["peer_restarted"]
    kinds = ["pause", "rebind", "kill", "wipe", "handler_block", "client_pause"]
    kinds += ["partition", "one_way_partition", "refusal", "socket_destruction"]
    return make_random_threads(deployment, inject_daemon_fault, kinds, 2, 12, 40)


def plan_resets(deployment: Deployment) -> list[FaultThread]:
    """Short timeouts, client processes, and every way for a standalone session to end."""
    timeouts = {"handshake_timeout_s": 2, "connection_timeout_s": 2, "session_timeout_s": 8}
    add_daemons(deployment, 6, timeouts | {"max_message_mib": 2}, client_count=2, call_rate=100)
    deployment.daemons[0].settings["messenger"]["max_message_mib"] = 1
    for node in (deployment.daemons[1], deployment.messenger_clients[0]):
        node.options["large_rate"] = 10
    reasons = [
        "peer_restarted",
        "peer_closed",
        "local_close",
        "session_timeout",
        "incarnation_changed",
        "message_too_large",
        "delivery_abandoned",
    ]
    deployment.history.required_observations += [*reasons, "never_sent", "maybe_delivered", "replay"]
    deployment.history.required_observations += ["call_reply", "call_timeout", "call_reset"]
    ending_kinds = [
        *faults.DISK_ACTIONS,
        "session_close",
        "incarnation_advance",
        "second_process",
        "abandonment",
    ]
    ending_kinds += ["client_kill", "client_shutdown", "client_socket_destruction", "client_session_close"]
    other_kinds = ["pause", "rebind", "client_pause", *NETWORK_FAULT_KINDS, *SLOW_RECEIVER_FAULT_KINDS]

    def outlast_session_timeout() -> None:
        for nodes in (deployment.daemons[:-2], deployment.messenger_clients):
            with deployment.reserve_nodes(nodes) as isolated:
                duration_s = deployment.random.uniform(11, 13)
                faults.filter_packets(deployment, "partition", isolated, deployment.daemons[-2:], duration_s)

    def queue_oversized_message() -> None:
        """A process accepts one only until it has learned its peer's maximum."""
        with deployment.reserve_nodes(deployment.daemons[:2], 2) as (receiver, sender):
            with deployment.record_fault("pause", [receiver]) as pause:
                pause.is_verified = receiver.process.pause()
                faults.restart_nodes(deployment, "kill", [sender], 0)
                time.sleep(6)
                receiver.process.resume()
            time.sleep(2)

    return [
        queue_oversized_message,
        outlast_session_timeout,
        partial(run_transfers, deployment),
        *make_random_threads(deployment, inject_daemon_fault, ending_kinds, 1, 3),
        *make_random_threads(deployment, inject_daemon_fault, other_kinds, 1, 5),
    ]


def plan_overload(deployment: Deployment) -> list[FaultThread]:
    """Small limits, slow handlers, stuck peers, retained tokens and a ring of forwarding handlers."""
    options = {"ordinary_rate": 500, "ordinary_channels": [0, 1], "ordinary_max_bytes": [4096, 200_000]}
    add_daemons(
        deployment,
        6,
        {},
        0,
        **options,
        isolated_channels=[0],
        ring_rate=1500,
        large_rate=5,
        call_rate=100,
        handler_delay_us=300,
    )
    limit_bytes = draw_limits(deployment, [8, 16, 32])
    for node in deployment.daemons:
        node.options["ring_max_bytes"] = limit_bytes // 16
        node.options["channel_max_message_bytes"] = [
            limit_bytes // part for part in (256, 32, 256, 4, 16, 16)
        ]
    deployment.history.required_observations += [
        "would_block",
        "send_timeout",
        "max_size_message",
        "held_token",
    ]
    kinds = [
        "pause",
        "partition",
        "socket_destruction",
        "session_close",
        "token_retention",
        "kill",
        *SLOW_RECEIVER_FAULT_KINDS,
    ]

    def pause_two_daemons() -> None:
        time.sleep(12)
        pause_for_30_seconds(deployment, 2)

    return [pause_two_daemons, *make_random_threads(deployment, inject_daemon_fault, kinds, 1, 6)]


def plan_paused_peers(deployment: Deployment) -> list[FaultThread]:
    """One daemon sends maximum-size messages to 12 peers, and most of them stop at once, three times."""
    limit_mib = deployment.random.choice([16, 64])
    limits = {"send_queue_limit_mib": limit_mib, "inbox_limit_mib": limit_mib}
    add_daemons(deployment, 13, limits, ordinary_rate=100, ordinary_channels=[0], target_names=["daemon.0"])
    sender, *peers = deployment.daemons
    sender.options |= {
        "target_names": [peer.name for peer in peers],
        "ordinary_rate": 1200,
        "max_size_rate_per_peer": 5,
        "call_rate": 100,
    }
    deployment.history.required_observations += ["max_size_message", "send_timeout"]

    def stop_peers() -> None:
        faults.pause_nodes(deployment, deployment.random.sample(peers, 10), 30)
        time.sleep(5)
        faults.filter_packets(deployment, "partition", deployment.random.sample(peers, 9), [sender], 10)
        time.sleep(5)
        faults.restart_nodes(deployment, "kill", deployment.random.sample(peers, 9), 8)

    return [stop_peers]


def plan_forwarding(deployment: Deployment, is_ring: bool) -> list[FaultThread]:
    """Saturated forwarding of random shape that follows the channel rule, first with no fault at all.

    A ring has channels of its own, and increments the channel at one link. Otherwise every hop increments it,
    may go to any peer, and shares its channel with other traffic. Sizes reach the channels' maximum.
    """
    random = deployment.random
    options = {
        "ordinary_rate": 200,
        "ordinary_channels": [0],
        "ordinary_max_bytes": [100],
        "isolated_channels": [],
        "ring_rate": 3000,
        "ring_max_size_percent": random.choice([0, 5, 50, 100]),
        "ring_max_hops": random.choice([2, 8, 100]),
        "handler_delay_us": 1000,
        "large_rate": random.choice([0, 2]),
        "large_timeout_ms": 20_000,
        "call_rate": 20,
    }
    add_daemons(deployment, random.choice([2, 3, 5]), {}, 0, **options)
    limit_bytes = draw_limits(deployment, [1, 2, 8])
    channels = [1, 2] if is_ring else random.choice([[1, 2], [0, 1, 2, 3], [0, 1, 2, 3, 4, 5]])
    divisors = random.choice([[16] * 6, [256, 8, 8, 8]]) if channels == [1, 2] else [16] * 6
    forwards_to_any_peer = not is_ring and random.random() < 0.5
    for node in deployment.daemons:
        node.options["ring_channels"] = channels
        node.options["channel_max_message_bytes"] = [limit_bytes // divisor for divisor in divisors]
        node.options["ring_max_bytes"] = limit_bytes // divisors[1]
        node.options["increments_channel"] |= not is_ring
        if forwards_to_any_peer:
            node.options["forward_names"] = node.options["target_names"]
    deployment.history.required_observations += ["send_timeout", "send_or_defer"]

    def run_faults() -> None:
        time.sleep(20)
        for kind in ("pause", "socket_destruction", "handler_block", "token_hold"):
            inject_daemon_fault(deployment, kind, 2)
        # This outlasts connection_timeout, so the ring continues with a paced replay.
        faults.filter_packets(deployment, "partition", deployment.daemons[:1], deployment.daemons[1:], 7)

    return [run_faults]


def plan_lock_cycle(deployment: Deployment) -> list[FaultThread]:
    """A lock cycle: 40,000 messages a second to a daemon whose handlers block and connections change."""
    add_daemons(deployment, 3, {}, ordinary_rate=2000, ordinary_max_bytes=[200] * 6, token_percent=1)
    busy_node, *other_nodes = deployment.daemons
    for node in other_nodes:
        node.options |= {"target_names": [busy_node.name], "ordinary_rate": 20_000}
    deployment.history.required_observations += ["replay", "blocked_handler"]

    def block_handlers() -> None:
        for peer in other_nodes * 2:
            run_application_fault(
                deployment, "handler_block", busy_node, peer, deployment.random.uniform(0.5, 1.5)
            )
            time.sleep(1)

    kinds = ["connection_abort", "socket_destruction", "rebind"]
    return [block_handlers, *make_random_threads(deployment, inject_daemon_fault, kinds, 1, 1, 6)]
