"""Transactions, watches, leases, locks, map values, backups, events, quotas and flags, while nodes fail."""

import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import faults
from check_control import CONTROL_OBSERVATIONS, QUOTA_BYTES, QUOTA_LEASE_COUNT, QUOTA_TENANT
from daemon_faults import inject_daemon_fault
from deployment import Deployment, Node
from monitor_faults import inject_monitor_fault
from scenario_setup import FaultThread, add_daemons, add_monitors, make_random_threads

Plan = Callable[[Deployment], list[FaultThread]]
FAULTY_NODE_COUNT = 6  # The first of Deployment.replication_nodes.


def add_control_client(deployment: Deployment, name: str, timeout_s: float, *workloads: str) -> None:
    program = str(Path(__file__).with_name("control_client.py"))
    node = Node(name, program, f"127.4.0.{len(deployment.replication_nodes) + 1}")
    node.command_prefix = ["env", f"PYTHONPATH={deployment.binary_directory.parent}/python", sys.executable]
    node.options = {
        "role": "control",
        "workloads": workloads,
        "request_timeout_s": timeout_s,
        "binary_directory": str(deployment.binary_directory),
    }
    deployment.replication_nodes.append(node)


def inject_node_fault(deployment: Deployment, kind: str, max_duration_s: float) -> None:
    random = deployment.random
    candidates = deployment.replication_nodes[:FAULTY_NODE_COUNT]
    duration_s = random.uniform(1, max_duration_s)
    with deployment.reserve_nodes(random.sample(candidates, len(candidates))) as nodes:
        if kind == "pause":
            faults.pause_nodes(deployment, nodes, duration_s)
        elif kind == "kill":
            faults.restart_nodes(deployment, kind, nodes, 0)
        elif kind == "socket_destruction":
            faults.destroy_sockets(deployment, nodes[0], min(duration_s, 2))
        else:
            peers = random.sample(deployment.monitors, random.choice([2, len(deployment.monitors)]))
            faults.filter_packets(deployment, kind, nodes, peers, duration_s)


def plan_control(deployment: Deployment) -> list[FaultThread]:
    add_monitors(deployment, deployment.random.choice([3, 5]), {"retained_log_mib": 1}, 100)
    add_daemons(deployment, 6, {"dispatch_threads": 1}, ordinary_rate=100, call_rate=50, send_threads=1)
    workloads = [
        "transactions",
        "transactions",
        "data_watch",
        "leases",
        "locks",
        "map_writes",
        "map_follower",
    ]
    # The short timeout produces unknown outcomes, and the long ones retry across failovers.
    for index, timeout_s in enumerate([0.4, 2, 10, 10]):
        add_control_client(deployment, f"client.worker{index}", timeout_s, *workloads)
    add_control_client(deployment, QUOTA_TENANT, 2, "quota", "quota", "early_calls")
    daemon = Node("daemon.fencing", "audit_fencing", "127.4.1.1", next(deployment.ports))
    daemon.options = {"role": "daemon", "is_cluster_member": True}
    deployment.replication_nodes.append(daemon)
    add_control_client(deployment, "admin.backup", 5, "backups")
    add_control_client(
        deployment, "admin.observer", 10, "observe", "lease_watch", "lock_watch", "map_follower"
    )
    deployment.history.required_observations += ["leader_change", *CONTROL_OBSERVATIONS]

    def configure_tenants() -> None:
        script = (
            "import seqlink, sys; seqlink.MonitorClient(sys.argv[1], request_timeout=60)"
            f".set_quota({QUOTA_TENANT!r}, max_bytes={QUOTA_BYTES}, max_leases={QUOTA_LEASE_COUNT})"
        )
        observer = deployment.replication_nodes[-1]
        subprocess.run([*observer.command_prefix, "-c", script, observer.config_path], check=True)
        deployment.run_seqlink("auth", "grant", QUOTA_TENANT, "write", "quota/", "--timeout", 60)
        deployment.history.quota_start_ns = time.monotonic_ns()
        for prefix in ("data/", "done/", "lease/", "lock/", "map:", "blocklist:"):
            deployment.run_seqlink("auth", "grant", "client.worker*", "write", prefix, "--timeout", 60)
        # The time until a flag is stated for a stable leader, so this precedes the other faults.
        time.sleep(3)
        with deployment.record_fault("flag_test", deployment.daemons[:1]) as fault:
            faults.pause_nodes(deployment, deployment.daemons[:1], 4)
            fault.is_verified = True

    network_kinds = ["partition", "one_way_partition", "packet_loss", "socket_destruction"]
    monitor_kinds = ["kill", "kill_all", "pause", "wipe", "rollback", *network_kinds]
    threads = [
        *make_random_threads(deployment, inject_node_fault, ["kill", "pause", *network_kinds], 2, 5),
        *make_random_threads(deployment, inject_monitor_fault, monitor_kinds, 1, 4),
        *make_random_threads(deployment, inject_daemon_fault, ["kill", "pause", "wipe", "partition"], 1, 8),
    ]

    def run_faults() -> None:
        configure_tenants()
        with ThreadPoolExecutor(len(threads)) as executor:
            for future in [executor.submit(thread) for thread in threads]:
                future.result()

    return [run_faults]


def plan_with_delay(deployment: Deployment, plan: Plan, max_message_rate: int = 200) -> list[FaultThread]:
    """Runs `plan` with the delay and loss of packet_delay.py. The relay's capacity limits the load."""
    script = Path(__file__).with_name("packet_delay.py")
    relay = subprocess.Popen([sys.executable, "-B", script], stdout=subprocess.PIPE)
    if not relay.stdout or not relay.stdout.readline():
        raise RuntimeError(f"{script} exited with {relay.wait()}")
    threads = plan(deployment)
    for node in deployment.daemons + deployment.messenger_clients:
        node.options["ordinary_rate"] = min(node.options["ordinary_rate"], max_message_rate)
    return threads
