"""Scenarios in which many sessions replay their backlogs over one network link of limited capacity.

The local and the remote daemons each have a network namespace, and the scenario's namespace routes between
them. The queue is in the router, so a sender's kernel sees it only as delay and loss.
"""

import math
import time
from concurrent.futures import ThreadPoolExecutor

import faults
import network
from daemon_faults import inject_daemon_fault
from deployment import Deployment, Node
from history import Bottleneck
from scenario_setup import SLOW_RECEIVER_FAULT_KINDS, FaultThread, add_daemons, make_random_threads

LOCAL_DAEMON_COUNT = 8
REMOTE_DAEMON_COUNT = 16
CAPACITY_BYTES_PER_SECOND = 6_250_000
# Payload, in each direction.
LOAD_BYTES_PER_SECOND = 2_500_000
# At an equal share of the capacity, a session transfers this in 0.7 s, so no message explains a 5 s gap.
MAX_PAYLOAD_BYTES = 32_000
FAULT_DURATION_S = 30
EARLY_HEAL_S = 3
# Longer than the limit that check_backlog_drain computes for this load, 39 to 47 s.
BACKLOG_TIMEOUT_S = 50
# Above a daemon's send queue under the steady load (about 60 kB), and below one session's backlog (600 kB).
SHORT_QUEUE_BYTES = 200_000


def estimate_bytes_per_send() -> float:
    """Returns the mean payload bytes of one call of LoadGenerator::send_ordinary_message."""
    large_mean, small_mean = (size / math.log(size) for size in (MAX_PAYLOAD_BYTES, 4096))
    return (large_mean / 4 + 3 * small_mean / 4) * 17 / 16


def move_to_namespace(nodes: list[Node], interface: str, subnet: str, mtu: int) -> None:
    addresses = [f"{subnet}.{index + 2}" for index in range(len(nodes))]
    command_prefix = network.add_routed_namespace(interface, f"{subnet}.1", addresses, mtu)
    for node, address in zip(nodes, addresses, strict=True):
        node.ip_address, node.command_prefix = address, command_prefix


def add_routed_daemons(
    deployment: Deployment, limited_interfaces: list[str], mtu: int, queue_s: float
) -> tuple[list[Node], list[Node]]:
    """Returns the local and the remote daemons. Each sends to every daemon of the other group."""
    options = {"ordinary_channels": [0], "ordinary_max_bytes": [MAX_PAYLOAD_BYTES], "send_threads": 1}
    add_daemons(deployment, LOCAL_DAEMON_COUNT + REMOTE_DAEMON_COUNT, {}, 0, **options)
    local, remote = deployment.daemons[:LOCAL_DAEMON_COUNT], deployment.daemons[LOCAL_DAEMON_COUNT:]
    total_rate = LOAD_BYTES_PER_SECOND / estimate_bytes_per_send()
    queue_bytes = int(queue_s * CAPACITY_BYTES_PER_SECOND)
    groups = [("to_local", "10.0.0", local, remote), ("to_remote", "10.0.1", remote, local)]
    for interface, subnet, nodes, peers in groups:
        move_to_namespace(nodes, interface, subnet, mtu)
        names, peer_names = [node.name for node in nodes], [peer.name for peer in peers]
        for node in nodes:
            node.options |= {"target_names": peer_names, "ordinary_rate": total_rate / len(nodes)}
        if interface in limited_interfaces:
            network.limit_capacity(interface, CAPACITY_BYTES_PER_SECOND, queue_bytes)
            deployment.history.bottlenecks.append(
                Bottleneck(interface, peer_names, names, CAPACITY_BYTES_PER_SECOND, queue_bytes)
            )
    deployment.history.required_observations += ["replay", "bottleneck_bytes"]
    return local, remote


def get_largest_send_queue(deployment: Deployment, after_ns: int) -> float:
    """Returns its size in bytes, or infinity if a daemon has no sample since `after_ns`."""
    samples = [node.process.find_last_event("sample", after_ns) for node in deployment.daemons]
    return max(float(sample["send_queue_bytes"]) if sample else math.inf for sample in samples)


def observe_backlog(deployment: Deployment) -> None:
    """Samples the router's queues until every send queue is short. The checks judge the time."""
    history, start_ns = deployment.history, time.monotonic_ns()
    deadline = time.monotonic() + BACKLOG_TIMEOUT_S
    while True:
        for bottleneck in history.bottlenecks:
            bottleneck.queue_samples.append(network.get_queue_statistics(bottleneck.interface))
        if time.monotonic() > deadline or get_largest_send_queue(deployment, start_ns) < SHORT_QUEUE_BYTES:
            break
        time.sleep(0.25)
    history.backlog_interval = (start_ns, time.monotonic_ns())


def plan_replay(
    deployment: Deployment,
    fault_kind: str,
    limited_interfaces: list[str],
    mtu: int,
    queue_s: float,
    early_peer_count: int = 0,
) -> list[FaultThread]:
    """A partition or a pause stops 7/8 of the sessions. The others share the link with their replay.

    A partition ends EARLY_HEAL_S sooner for `early_peer_count` remote daemons, so that the handshakes of the
    others always begin during a replay.
    """
    local, remote = add_routed_daemons(deployment, limited_interfaces, mtu, queue_s)
    early_peers, late_peers = remote[:early_peer_count], remote[early_peer_count : 7 * len(remote) // 8]

    def run_fault() -> None:
        if fault_kind == "pause":
            faults.pause_nodes(deployment, local[: 7 * len(local) // 8], FAULT_DURATION_S)
        else:
            faults.filter_packets(deployment, fault_kind, local, late_peers, FAULT_DURATION_S)
        observe_backlog(deployment)

    def run_shorter_fault() -> None:
        faults.filter_packets(deployment, fault_kind, local, early_peers, FAULT_DURATION_S - EARLY_HEAL_S)

    return [run_fault, run_shorter_fault] if early_peers else [run_fault]


def plan_replay_faults(deployment: Deployment) -> list[FaultThread]:
    """Each partition outlasts connection_timeout, and other faults interrupt the paced replay after it."""
    options = {
        "ordinary_rate": 300,
        "ordinary_channels": [0, 1, 2],
        "ordinary_max_bytes": [25_000] * 3,
        "large_rate": 0.2,
    }
    add_daemons(deployment, 8, {"max_message_mib": 2}, 0, **options)
    local, remote = deployment.daemons[:4], deployment.daemons[4:]
    for interface, subnet, nodes in [("to_local", "10.0.0", local), ("to_remote", "10.0.1", remote)]:
        move_to_namespace(nodes, interface, subnet, 9000)
        network.limit_capacity(interface, CAPACITY_BYTES_PER_SECOND, CAPACITY_BYTES_PER_SECOND // 2)
    deployment.history.required_observations += ["replay", "max_size_message", "never_sent"]
    kinds = ["pause", "kill", "shutdown", "session_close", "incarnation_advance", "rebind"]
    kinds += ["connection_abort", *SLOW_RECEIVER_FAULT_KINDS]

    def run_rounds() -> None:
        for _ in range(3):
            faults.filter_packets(deployment, "partition", local, remote, 10)
            time.sleep(deployment.random.uniform(1, 2))
            threads = make_random_threads(deployment, inject_daemon_fault, kinds, 3, 2, 0)
            with ThreadPoolExecutor(len(threads)) as executor:
                for future in [executor.submit(thread) for thread in threads]:
                    future.result()
            time.sleep(5)

    return [run_rounds]


def plan_replay_isolation(deployment: Deployment) -> list[FaultThread]:
    """One sender replays to 16 peers over a slow link. A peer on an unlimited link reconnects 5 s later."""
    bytes_per_second, load_bytes_per_second, fast_load_factor = 500_000, 250_000, 8
    options = {"ordinary_channels": [0], "ordinary_max_bytes": [MAX_PAYLOAD_BYTES], "send_threads": 1}
    add_daemons(deployment, 2 + REMOTE_DAEMON_COUNT, {}, 0, **options)
    sender, fast_peer, *slow_peers = deployment.daemons
    move_to_namespace([sender], "to_local", "10.0.0", 1500)
    move_to_namespace(slow_peers, "to_remote", "10.0.1", 1500)
    move_to_namespace([fast_peer], "to_fast_peer", "10.0.2", 1500)
    slow_names = [peer.name for peer in slow_peers]
    bottleneck = Bottleneck("to_remote", [sender.name], slow_names, bytes_per_second, bytes_per_second // 2)
    network.limit_capacity(bottleneck.interface, bytes_per_second, bottleneck.queue_bytes)
    deployment.history.bottlenecks.append(bottleneck)
    deployment.history.required_observations += ["replay", "bottleneck_bytes"]
    for peer in [fast_peer, *slow_peers]:
        peer.options |= {"target_names": [sender.name], "ordinary_rate": 5}
    # The load generator draws each target uniformly from target_names.
    sender.options |= {
        "target_names": slow_names + [fast_peer.name] * fast_load_factor * len(slow_names),
        "ordinary_rate": (1 + fast_load_factor) * load_bytes_per_second / estimate_bytes_per_send(),
    }

    def partition_slow_peers() -> None:
        faults.filter_packets(deployment, "partition", [sender], slow_peers, FAULT_DURATION_S)
        observe_backlog(deployment)

    def partition_fast_peer() -> None:
        time.sleep(FAULT_DURATION_S - 5)
        faults.filter_packets(deployment, "partition", [sender], [fast_peer], 10)

    return [partition_slow_peers, partition_fast_peer]
