"""The faults of daemons: those that the application makes through the API, and the administrator's."""

import shutil
import time
from typing import Any

import faults
import network
from deployment import Deployment, Node
from history import CHANNEL_COUNT


def run_command(deployment: Deployment, node: Node, command: str, **arguments: Any) -> bool:
    start_ns = time.monotonic_ns()
    node.process.send_command(command, **arguments)
    return deployment.wait_for_event(node, "command_done", start_ns, command=command)


def announce_address(deployment: Deployment, node: Node) -> None:
    """Acts as the address book of standalone messengers."""
    for peer in deployment.daemons + deployment.messenger_clients:
        if peer is not node and not node.options["is_cluster_member"]:
            peer.process.send_command("update_peer", peer=node.name, ip=node.ip_address, port=node.port)


def rebind_daemon(deployment: Deployment, node: Node) -> bool:
    node.port = next(deployment.ports)
    run_command(deployment, node, "rebind", port=node.port)
    announce_address(deployment, node)
    return deployment.wait_for_event(node, "sample", port=node.port)


def run_second_process(deployment: Deployment, node: Node) -> bool:
    """Starts a process on a copy of the disk while the first is paused, and then lets both run."""
    old_process = node.process
    # Until it has joined, the first process would answer the second with a new incarnation of its own.
    time.sleep(1)
    run_command(deployment, node, "disable_recovery")
    with deployment.record_fault("pause", [node]) as pause:
        pause.is_verified = old_process.pause()
        node.data_directory = shutil.copytree(node.data_directory, deployment.make_path(node, "data"))
        node.port = next(deployment.ports)
        faults.start_nodes(deployment, [node])
        announce_address(deployment, node)
        time.sleep(deployment.random.uniform(0, 1))
        old_process.resume()
    time.sleep(2)
    return old_process.stop()


def retain_tokens(deployment: Deployment, node: Node, duration_s: float) -> bool:
    """Keeps every token and closes sessions repeatedly, so each new session meets a fuller inbox."""
    deadline = time.monotonic() + duration_s
    peers = [peer for peer in deployment.daemons if peer is not node]
    for peer in peers:
        peer_index = deployment.history.node_names.index(peer.name)
        node.process.send_command(
            "withhold_peer",
            peer_index=peer_index,
            duration_ms=int(duration_s * 1000),
            pauses_delivery=False,
            channel_count=CHANNEL_COUNT,
        )
    is_verified = False
    while time.monotonic() < deadline:
        is_verified = run_command(
            deployment, node, "close_session", peer=deployment.random.choice(peers).name, is_in_handler=False
        )
    return is_verified


def administer_daemons(deployment: Deployment, action: str, nodes: list[Node]) -> None:
    kind, event_name = {"down": ("mark_down", "marked_down"), "retire": ("retirement", "joined")}[action]
    # A daemon that is already down gets no further notice.
    for node in nodes:
        deployment.wait_until_up(node)
    with deployment.record_fault(kind, nodes) as fault:
        deployment.run_seqlink("daemon", action, *(node.name for node in nodes), "--timeout", 60)
        fault.is_verified = all(
            [deployment.wait_for_event(node, event_name, fault.start_ns) for node in nodes]
        )


def run_application_fault(
    deployment: Deployment, kind: str, node: Node, peer: Node, duration_s: float
) -> None:
    is_link_fault = kind in ("session_close", "abandonment", "token_hold", "delivery_pause")
    with deployment.record_fault(kind, [node], [peer] if is_link_fault else None) as fault:
        duration_ms = int(duration_s * 1000)
        match kind:
            case "handler_block":
                fault.is_verified = run_command(
                    deployment, node, "block_handlers", peer=peer.name, duration_ms=duration_ms
                )
                time.sleep(duration_s + 0.1)
            case "token_hold" | "delivery_pause":
                fault.is_verified = run_command(
                    deployment,
                    node,
                    "withhold_peer",
                    peer_index=deployment.history.node_names.index(peer.name),
                    duration_ms=duration_ms,
                    pauses_delivery=kind == "delivery_pause",
                    channel_count=deployment.random.choice([1, CHANNEL_COUNT]),
                )
                time.sleep(duration_s)
            case "abandonment":
                peer_index = deployment.history.node_names.index(peer.name)
                for _ in range(5):
                    fault.is_verified = run_command(
                        deployment, node, "abandon_delivery", peer_index=peer_index
                    )
                    time.sleep(0.1)
            case "connection_abort":
                for _ in range(20):
                    fault.is_verified = run_command(deployment, node, "abort_connections")
            case "session_close":
                for index in range(10):
                    fault.is_verified = run_command(
                        deployment, node, "close_session", peer=peer.name, is_in_handler=index % 2 == 0
                    )
                    if index % 3 == 0:
                        peer.process.send_command("close_session", peer=node.name, is_in_handler=False)
            case "token_retention":
                fault.is_verified = retain_tokens(deployment, node, duration_s)
            case "descriptor_limit":
                previous_limit = node.process.set_descriptor_limit(3)
                fault.is_verified = network.destroy_sockets(node.ip_address) > 0
                time.sleep(duration_s)
                node.process.set_descriptor_limit(previous_limit)
            case "incarnation_advance":
                fault.is_verified = run_command(deployment, node, "advance_incarnation")
            case "certificate_renewal":
                deployment.run_seqlink("cluster", "renew", node.name)
                fault.is_verified = run_command(deployment, node, "reload_credentials")
            case "rebind":
                fault.is_verified = rebind_daemon(deployment, node)
            case "second_process":
                fault.is_verified = run_second_process(deployment, node)
            case _:
                raise ValueError(f"unknown fault kind {kind}")


def inject_daemon_fault(deployment: Deployment, kind: str, max_duration_s: float) -> None:
    """Applies `kind` to random daemons. A kind with the prefix `client_` applies to a messenger client."""
    random = deployment.random
    candidates = deployment.messenger_clients if kind.startswith("client_") else deployment.daemons
    kind = kind.removeprefix("client_")
    count = random.randint(1, len(candidates) // 3) if kind == "mark_down" else 1
    duration_s = random.uniform(0.5, max_duration_s)
    with deployment.reserve_nodes(random.sample(candidates, len(candidates)), count) as nodes:
        peers = [peer for peer in deployment.daemons if peer not in nodes]
        peers = random.sample(peers, random.randint(1, len(peers)))
        if kind == "pause":
            faults.pause_nodes(deployment, nodes, duration_s)
        elif kind in faults.FILTER_ACTIONS:
            faults.filter_packets(deployment, kind, nodes, peers, duration_s)
        elif kind == "socket_destruction":
            faults.destroy_sockets(deployment, nodes[0], min(duration_s, 2))
        elif kind in faults.DISK_ACTIONS:
            faults.restart_nodes(deployment, kind, nodes, random.choice([0, 0, 0.2, 2]))
        elif kind in ("mark_down", "retirement"):
            administer_daemons(deployment, "down" if kind == "mark_down" else "retire", nodes)
        else:
            run_application_fault(deployment, kind, nodes[0], peers[0], duration_s)
