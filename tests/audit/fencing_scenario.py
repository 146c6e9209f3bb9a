"""Clients that take one lock in turn and fence each other, while they, the daemons and the monitors fail."""

import faults
from check_fencing import FENCING_OBSERVATIONS
from deployment import Deployment, Node
from monitor_faults import inject_monitor_fault
from scenario_setup import FaultThread, add_monitors, make_random_threads

DAEMON_COUNT = 2
HOLDER_COUNT = 3


def inject_node_fault(deployment: Deployment, kind: str, max_duration_s: float) -> None:
    """A `partition` cuts the node from the monitors only, so its map falls behind."""
    role, _, kind = kind.partition("_")
    candidates = [node for node in deployment.replication_nodes if node.options["role"] == role]
    duration_s = deployment.random.uniform(1.5, max_duration_s)
    with deployment.reserve_nodes(deployment.random.sample(candidates, len(candidates))) as nodes:
        if kind == "pause":
            faults.pause_nodes(deployment, nodes, duration_s)
        elif kind == "partition":
            faults.filter_packets(deployment, kind, nodes, deployment.monitors, duration_s)
        else:
            faults.restart_nodes(deployment, kind, nodes, 0)


def plan_fencing(deployment: Deployment) -> list[FaultThread]:
    add_monitors(deployment, 3, {"retained_log_mib": 1}, 40)
    daemon_names = [f"daemon.{index}" for index in range(DAEMON_COUNT)]
    for index, name in enumerate([f"client.holder{index}" for index in range(HOLDER_COUNT)] + daemon_names):
        is_daemon = name in daemon_names
        node = Node(name, "audit_fencing", f"127.4.0.{index + 1}", next(deployment.ports) if is_daemon else 0)
        node.options = {
            "role": "daemon" if is_daemon else "holder",
            "is_cluster_member": is_daemon,
            "daemon_names": daemon_names,
        }
        deployment.replication_nodes.append(node)
    deployment.history.required_observations += ["leader_change", *FENCING_OBSERVATIONS]
    node_kinds = [
        f"{role}_{kind}" for role in ("holder", "daemon") for kind in ("kill", "pause", "partition")
    ]
    monitor_kinds = ["kill", "kill_all", "pause", "partition", "wipe", "rollback"]

    def grant_access() -> None:
        for prefix in ("lock/", "blocklist:client.holder"):
            deployment.run_seqlink("auth", "grant", "client.holder*", "write", prefix, "--timeout", 60)

    return [
        grant_access,
        *make_random_threads(deployment, inject_node_fault, node_kinds, 2, 6, 45),
        *make_random_threads(deployment, inject_monitor_fault, monitor_kinds, 1, 3, 35),
    ]
