"""Clients, a primary and replicas that follow the channel rule, while replicas and clients get stuck."""

import time

import faults
from deployment import Deployment, Node
from scenario_setup import FaultThread

REPLICA_COUNT = 6
CLIENT_COUNT = 3
WRITES_PER_SECOND = 200  # Of each client. One in seven has 1 to 4 MiB.


def add_nodes(deployment: Deployment) -> None:
    """Default limits. Each write goes to a group of two consecutive replicas."""
    random = deployment.random
    replica_names = [f"daemon.{index + 1}" for index in range(REPLICA_COUNT)]
    groups = [[replica_names[index - 1], name] for index, name in enumerate(replica_names)]
    roles = {f"client.writer{index}": "client" for index in range(CLIENT_COUNT)}
    roles |= {"daemon.0": "primary"} | dict.fromkeys(replica_names, "replica")
    for index, (name, role) in enumerate(roles.items()):
        port = 0 if role == "client" else next(deployment.ports)
        node = Node(name, "audit_replication", f"127.4.0.{index + 1}", port)
        node.settings = {
            "security": random.choice(["encrypted", "crc"]),
            "messenger": {"dispatch_threads": 1},
        }
        node.options = {
            "role": role,
            "groups": groups,
            "write_rate": WRITES_PER_SECOND,
            "is_cluster_member": False,
            "joins_manually": False,
            "limit_wakeups": True,
            "separate_handler_thread": random.random() < 0.35,
            "channel_max_message_bytes": [],
        }
        deployment.replication_nodes.append(node)


def block_handlers(deployment: Deployment, replica: Node, duration_s: int) -> None:
    with deployment.record_fault("handler_block", [replica]) as fault:
        replica.process.send_command("block_handlers", duration_ms=duration_s * 1000)
        fault.is_verified = deployment.wait_for_event(replica, "blocking", fault.start_ns)
        time.sleep(duration_s)


def plan_replication(deployment: Deployment) -> list[FaultThread]:
    add_nodes(deployment)
    clients = deployment.replication_nodes[:CLIENT_COUNT]
    primary, *replicas = deployment.replication_nodes[CLIENT_COUNT:]
    offset = deployment.random.randrange(REPLICA_COUNT)
    replicas = replicas[offset:] + replicas[:offset]
    deployment.history.required_observations += [
        "write_result_ok",
        "write_result_cancelled",
        "write_result_unavailable",
        "forward_result_timed_out",
        "withdrawal_unavailable",
    ]

    def stop_replicas() -> None:
        block_handlers(deployment, replicas[0], 12)
        faults.filter_packets(deployment, "partition", replicas[:2], [primary], 12)
        time.sleep(2)
        faults.restart_nodes(deployment, "kill", replicas[2:3], 8)
        time.sleep(12)
        faults.pause_nodes(deployment, replicas[3:], 30)

    def stop_clients() -> None:
        time.sleep(6)
        faults.pause_nodes(deployment, clients[:1], 8)
        for delay_s in (6, 32, 8):
            time.sleep(delay_s)
            faults.restart_nodes(deployment, "kill", clients[1:2], 0)

    return [stop_replicas, stop_clients]
