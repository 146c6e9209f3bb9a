"""The faults that apply to any kind of node. Each function returns when its fault has ended."""

import shutil
import time
from collections.abc import Callable
from pathlib import Path

import network
from deployment import Deployment, Node

FILTER_ACTIONS = {
    "partition": network.DROP,
    "one_way_partition": network.DROP,
    "refusal": network.REFUSE,
    "packet_loss": network.LOSE_SOME,
    "packet_corruption": network.CORRUPT_SOME,
}
CLOCK_STEP_US = 3600 * 1_000_000


def pause_nodes(deployment: Deployment, nodes: list[Node], duration_s: float) -> None:
    with deployment.record_fault("pause", nodes) as fault:
        fault.is_verified = all([node.process.pause() for node in nodes])
        time.sleep(duration_s)
        for node in nodes:
            node.process.resume()


def filter_packets(
    deployment: Deployment, kind: str, nodes: list[Node], peers: list[Node], duration_s: float
) -> None:
    with deployment.record_fault(kind, nodes, peers) as fault:
        sides = [[node.ip_address for node in side] for side in (nodes, peers)]
        deployment.random.shuffle(sides)
        table = network.add_filter(sides[0], sides[1], FILTER_ACTIONS[kind], kind == "one_way_partition")
        time.sleep(duration_s)
        fault.is_verified = network.remove_filter(table)


def destroy_sockets(deployment: Deployment, node: Node, duration_s: float) -> None:
    """Repeats at short intervals, so that handshakes and replays are cut too."""
    with deployment.record_fault("socket_destruction", [node]) as fault:
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            fault.is_verified |= network.destroy_sockets(node.ip_address) > 0
            time.sleep(deployment.random.uniform(0, 0.1))


def keep_disk(deployment: Deployment, node: Node) -> None:
    if node.data_directory.exists():
        deployment.save_disk_image(node)


def erase_directory(directory: Path) -> None:
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def wipe_disk(deployment: Deployment, node: Node) -> None:
    keep_disk(deployment, node)
    erase_directory(node.data_directory)


def roll_back_disk(deployment: Deployment, node: Node) -> None:
    image = deployment.random.choice(node.disk_images[-3:])
    wipe_disk(deployment, node)
    shutil.copytree(image, node.data_directory, dirs_exist_ok=True)


def advance_stored_incarnation(deployment: Deployment, node: Node) -> None:
    """Acts as a start with a clock that is ahead. A later wipe or rollback then meets a clock set back."""
    path = node.data_directory / "incarnation"
    prefix, _, number = path.read_text().rpartition(" ")
    path.write_text(f"{prefix} {int(number) + CLOCK_STEP_US}\n")
    keep_disk(deployment, node)


DISK_ACTIONS: dict[str, Callable[[Deployment, Node], None]] = {
    "kill": keep_disk,
    "shutdown": keep_disk,
    "wipe": wipe_disk,
    "rollback": roll_back_disk,
    "clock_step": advance_stored_incarnation,
}


def stop_nodes(deployment: Deployment, kind: str, nodes: list[Node]) -> bool:
    """Returns whether each process ended as `kind` intends."""
    is_verified = all([node.process.stop() if kind == "shutdown" else node.process.kill() for node in nodes])
    for node in nodes:
        DISK_ACTIONS[kind](deployment, node)
    return is_verified


def start_nodes(deployment: Deployment, nodes: list[Node]) -> None:
    for node in nodes:
        deployment.start_node(node)
    for node in nodes:
        deployment.wait_until_ready(node)


def restart_nodes(deployment: Deployment, kind: str, nodes: list[Node], downtime_s: float) -> None:
    with deployment.record_fault(kind, nodes) as fault:
        fault.is_verified = stop_nodes(deployment, kind, nodes)
        time.sleep(downtime_s)
        start_nodes(deployment, nodes)
