"""The faults of monitors. All stay within the safety budget of docs/concepts/fault-budget.md, provided that
one thread injects every kind in DISK_FAULT_KINDS."""

import subprocess
import time

import faults
import network
from deployment import VOTER_STATES, Deployment, Node
from processes import wait_until

DISK_FAULT_KINDS = ["wipe", "rollback", "clock_step", "interrupted_sync", "restart_storm", "bare_majority"]


def get_tolerated_count(deployment: Deployment) -> int:
    return (len(deployment.monitors) - 1) // 2


def order_monitors(deployment: Deployment, leader_probability: float = 0.6) -> list[Node]:
    monitors = deployment.random.sample(deployment.monitors, len(deployment.monitors))
    if deployment.random.random() < leader_probability:
        monitors.sort(key=lambda monitor: deployment.get_monitor_status(monitor).get("state") != "leader")
    return monitors


def wait_for_sync_progress(deployment: Deployment, monitor: Node) -> str:
    """Returns the provider's name once a copy is in progress, or "" if the monitor votes before that."""

    def is_copying() -> bool:
        status = deployment.get_monitor_status(monitor)
        return bool(status.get("sync_provider") and status["sync_received_bytes"])

    wait_until(
        lambda: is_copying() or deployment.get_monitor_status(monitor).get("state") in VOTER_STATES, 30
    )
    return str(deployment.get_monitor_status(monitor).get("sync_provider", ""))


def interrupt_sync(deployment: Deployment, monitors: list[Node]) -> None:
    """Kills the provider of a sync, and then its requester, while the store is half copied."""
    requester = monitors[0]
    with deployment.record_fault("interrupted_sync", [requester]) as fault:
        # Early in a run, the peers' logs may still be enough to fill an empty disk.
        for _ in range(10):
            faults.stop_nodes(deployment, "wipe", [requester])
            deployment.start_node(requester)
            if provider_name := wait_for_sync_progress(deployment, requester):
                break
            time.sleep(2)
        faults.restart_nodes(deployment, "kill", [node for node in monitors if node.name == provider_name], 0)
        wait_for_sync_progress(deployment, requester)
        time.sleep(deployment.random.uniform(0, 0.5))
        fault.is_verified = faults.stop_nodes(deployment, "kill", [requester]) and bool(provider_name)
        faults.start_nodes(deployment, [requester])


def run_restart_storm(deployment: Deployment, monitors: list[Node]) -> None:
    """All monitors restart, and for a while an empty one can reach only a half-filled one."""
    tolerated_count = get_tolerated_count(deployment)
    half_filled, late, complete = monitors[0], monitors[1:tolerated_count], monitors[tolerated_count:]
    with deployment.record_fault("restart_storm", monitors) as fault:
        fault.is_verified = faults.stop_nodes(deployment, "wipe", [half_filled, *late])
        fault.is_verified &= faults.stop_nodes(deployment, "kill", complete)
        for monitor in [*complete, half_filled]:
            deployment.start_node(monitor)
        if late:
            time.sleep(deployment.random.uniform(0, 1))
            deployment.start_node(late[0])
            wait_for_sync_progress(deployment, half_filled)
            faults.filter_packets(deployment, "partition", [half_filled, late[0]], complete, 3)
        faults.start_nodes(deployment, late[1:])
        for monitor in monitors:
            deployment.wait_until_ready(monitor)


def damage_bare_majority(deployment: Deployment, monitors: list[Node]) -> None:
    """Commits on a bare majority, damages all of its disks but one, and starts that one late."""
    tolerated_count = get_tolerated_count(deployment)
    majority, minority = monitors[:-tolerated_count], monitors[-tolerated_count:]
    deployment.random.shuffle(majority)
    damaged, intact = majority[:tolerated_count], majority[tolerated_count:]
    with deployment.record_fault("bare_majority", monitors) as fault:
        faults.restart_nodes(deployment, "kill", damaged, 0)
        table = network.add_filter(
            [node.ip_address for node in minority],
            [node.ip_address for node in majority],
            network.REFUSE,
            False,
        )
        time.sleep(3)
        fault.is_verified = faults.stop_nodes(deployment, "kill", intact)
        for monitor in damaged:
            kind = deployment.random.choice(["wipe", "rollback", "rollback"])
            fault.is_verified &= faults.stop_nodes(deployment, kind, [monitor])
        fault.is_verified &= network.remove_filter(table)
        for monitor in damaged:
            deployment.start_node(monitor)
        time.sleep(9)
        faults.start_nodes(deployment, intact)
        for monitor in damaged:
            deployment.wait_until_ready(monitor)


def expect_status(deployment: Deployment, expected_exit_status: int, *arguments: str) -> None:
    command = [str(deployment.binary_directory / "seqlink"), "status", *arguments]
    result = subprocess.run(
        [*command, "-d", deployment.directory / "cluster"], capture_output=True, text=True
    )
    if result.returncode != expected_exit_status:
        deployment.history.failures.append(f"expected exit status {expected_exit_status}: {result}")


def wipe_majority(deployment: Deployment, monitors: list[Node]) -> None:
    """The cluster must wait for `monitor recover`. The clients pause first, so no write is lost."""
    survivor_count = get_tolerated_count(deployment)
    wiped = monitors[:-survivor_count]
    with deployment.record_fault("majority_wipe", monitors) as fault:
        with deployment.record_fault("pause", deployment.store_clients) as pause:
            pause.is_verified = all([client.process.pause() for client in deployment.store_clients])
            deployment.wait_until_converged()
            fault.is_verified = faults.stop_nodes(deployment, "wipe", wiped)
            for client in deployment.store_clients:
                client.process.resume()
        for monitor in wiped:
            deployment.start_node(monitor)
        time.sleep(6)
        if any(deployment.get_monitor_status(monitor).get("state") in VOTER_STATES for monitor in wiped):
            deployment.history.failures.append("a monitor of a wiped majority votes with no operator")
        expect_status(deployment, 3)
        deployment.run_seqlink("monitor", "recover", "--yes")
        for monitor in monitors:
            deployment.wait_until_ready(monitor)


def inject_monitor_fault(
    deployment: Deployment, kind: str, max_duration_s: float, max_count: int | None = None
) -> None:
    """Applies `kind` to random monitors. A kind with the prefix `client_` applies to a store client."""
    random = deployment.random
    duration_s = random.uniform(0.5, max_duration_s)
    scripts = {
        "interrupted_sync": interrupt_sync,
        "restart_storm": run_restart_storm,
        "bare_majority": damage_bare_majority,
    }
    candidates, count = (
        order_monitors(deployment),
        random.randint(1, max_count or get_tolerated_count(deployment)),
    )
    if kind.startswith("client_"):
        candidates, count = random.sample(deployment.store_clients, 1), 1
    elif kind in scripts or kind == "kill_all":
        count = len(candidates)
    kind = kind.removeprefix("client_").removesuffix("_all")
    with deployment.reserve_nodes(candidates, count) as nodes:
        if kind in scripts:
            scripts[kind](deployment, nodes)
        elif kind == "pause":
            faults.pause_nodes(deployment, nodes, duration_s)
        elif kind in faults.FILTER_ACTIONS:
            # Clients usually still reach an isolated leader, which must then answer no read.
            peers = [node for node in deployment.monitors if node not in nodes]
            peers = peers[random.choice([0, 0, 1]) :] + deployment.store_clients[: random.choice([0, 0, 1])]
            faults.filter_packets(deployment, kind, nodes, peers, duration_s)
        elif kind == "socket_destruction":
            faults.destroy_sockets(deployment, nodes[0], min(duration_s, 2))
        else:
            faults.restart_nodes(deployment, kind, nodes, random.choice([0, 0, duration_s]))
