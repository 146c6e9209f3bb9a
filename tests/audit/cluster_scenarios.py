"""Scenarios with monitors. Each adds its nodes and returns its concurrent fault threads."""

import os
import time

import faults
from daemon_faults import administer_daemons, inject_daemon_fault, run_application_fault
from deployment import Deployment, Node
from disk_faults import inject_disk_fault
from membership_faults import add_monitor, duplicate_monitor, edit_member_lists, remove_monitor
from monitor_faults import (
    DISK_FAULT_KINDS,
    expect_status,
    inject_monitor_fault,
    order_monitors,
    wipe_majority,
)
from revocation_faults import revoke_access, run_revoked_daemon
from scenario_setup import (
    NETWORK_FAULT_KINDS,
    FaultThread,
    add_daemons,
    add_monitors,
    add_store_client,
    make_random_threads,
    pause_for_30_seconds,
)


def plan_cluster(deployment: Deployment) -> list[FaultThread]:
    """Cluster members under mark-downs, retirements and restarts, while monitors fail."""
    add_monitors(deployment, 3, {"retained_log_mib": 1}, 30)
    add_daemons(deployment, 8, {}, ordinary_rate=600, call_rate=50)
    deployment.history.required_observations += ["replay", "marked_down", "retired", "peer_restarted"]
    kinds = [*faults.DISK_ACTIONS, "mark_down", "mark_down", "mark_down", "retirement", "second_process"]
    kinds += [
        "pause",
        "partition",
        "one_way_partition",
        "socket_destruction",
        "handler_block",
        "session_close",
        "abandonment",
    ]
    monitor_kinds = ["kill", "pause", "partition", "wipe", "rollback", "kill_all"]
    return [
        *make_random_threads(deployment, inject_daemon_fault, kinds, 2, 9),
        *make_random_threads(deployment, inject_monitor_fault, monitor_kinds, 1, 4),
    ]


def plan_storm(deployment: Deployment) -> list[FaultThread]:
    """Repeated mass mark-downs, while stuck peers hold the memory pool.

    36 daemons on 2 cores, so that MessengerConfig::limit_wakeups applies.
    """
    os.sched_setaffinity(0, deployment.random.sample(sorted(os.sched_getaffinity(0)), 2))
    add_monitors(deployment, 3, {}, 100)
    limits = {"send_queue_limit_mib": 8, "inbox_limit_mib": 8}
    options = {"ordinary_rate": 400, "ordinary_channels": [0, 0, 1], "ordinary_max_bytes": [2000, 200_000]}
    add_daemons(
        deployment,
        36,
        limits | {"dispatch_threads": 1},
        0,
        **options,
        isolated_channels=[0, 1],
        send_threads=1,
    )
    deployment.history.required_observations += ["marked_down", "would_block"]
    return [
        lambda: pause_for_30_seconds(deployment, 9),
        *make_random_threads(deployment, inject_daemon_fault, ["mark_down"], 1, 1, 35),
    ]


def plan_detection(deployment: Deployment) -> list[FaultThread]:
    """The rows of docs/concepts/failure-detection.md, under one monitor leader until the last."""
    add_monitors(deployment, 3, {}, 100)
    is_sparse = deployment.random.random() < 0.5
    add_daemons(deployment, 12, {}, ordinary_rate=2 if is_sparse else 300, is_sparse=is_sparse)
    deployment.history.required_observations += ["down_timeout", "stalled", "marked_down", "peer_retired"]
    random = deployment.random
    isolated, paused, blocked, unheard, unreachable, *others = random.sample(deployment.daemons, 12)

    def cut_off(node: Node, peers: list[Node], duration_s: float) -> None:
        faults.filter_packets(
            deployment, "partition", [node], [peer for peer in peers if peer is not node], duration_s
        )

    def outlast_retirement() -> None:
        with deployment.record_fault("isolation", [isolated]) as fault:
            cut_off(isolated, deployment.daemons + deployment.monitors, 74)
        fault.is_verified = deployment.wait_for_event(isolated, "joined", fault.start_ns)
        faults.restart_nodes(deployment, "kill", deployment.monitors, 12)

    def stop_daemons() -> None:
        time.sleep(8)
        faults.restart_nodes(deployment, "kill", others[: random.randint(1, 3)], 13)
        faults.pause_nodes(deployment, [paused], 30)
        cut_off(unreachable, deployment.daemons, 14)

    def disturb_live_daemons() -> None:
        run_application_fault(deployment, "handler_block", blocked, unheard, 16)
        cut_off(unheard, deployment.monitors, 20)
        time.sleep(3)
        administer_daemons(deployment, "down", [blocked, unheard])

    def pause_follower() -> None:
        time.sleep(random.uniform(5, 30))
        faults.pause_nodes(deployment, order_monitors(deployment, leader_probability=1)[-1:], 15)

    return [outlast_retirement, stop_daemons, disturb_live_daemons, pause_follower]


def plan_store(deployment: Deployment) -> list[FaultThread]:
    """Key-value clients while monitors lose processes, links and disks. A short log forces syncs."""
    settings = {"retained_log_mib": 1, "sync_rate_limit_mib_per_s": 8}
    add_monitors(deployment, 5, settings, 4)
    deployment.history.required_observations += [
        "completed_sync",
        "outcome_unknown",
        "leader_change",
        "failed_condition",
        "watched_change",
    ]
    kinds = ["kill", "kill_all", "shutdown", "pause", *NETWORK_FAULT_KINDS]
    client_kinds = ["client_kill", "client_pause", "client_socket_destruction", "client_one_way_partition"]
    return [
        *make_random_threads(deployment, inject_monitor_fault, DISK_FAULT_KINDS, 1, 3),
        *make_random_threads(deployment, inject_monitor_fault, kinds, 1, 6),
        *make_random_threads(deployment, inject_monitor_fault, client_kinds, 1, 3),
    ]


def plan_budget(deployment: Deployment) -> list[FaultThread]:
    """The limits of the availability table in docs/concepts/fault-budget.md, and then a wiped majority."""
    add_monitors(deployment, 5, {"retained_log_mib": 1}, 10)
    deployment.history.required_observations += ["completed_sync"]

    def run_faults() -> None:
        down, empty, *others = order_monitors(deployment)
        with deployment.record_fault("kill", [down]) as fault:
            fault.is_verified = faults.stop_nodes(deployment, "kill", [down])
            faults.restart_nodes(deployment, "kill", [empty, *others], 0)
            expect_status(deployment, 5)
            expect_status(deployment, 0, "--wait", "10", "--allow-down", down.name)
            # Processes that restart without a reboot need only a majority.
            with deployment.record_fault("kill", [empty]):
                faults.stop_nodes(deployment, "kill", [empty])
                faults.restart_nodes(deployment, "kill", others, 0)
                faults.start_nodes(deployment, [empty])
            faults.restart_nodes(deployment, "rollback", [empty], 0)
            faults.restart_nodes(deployment, "wipe", [empty], 11)
            faults.start_nodes(deployment, [down])
        faults.restart_nodes(deployment, "rollback", others[:2], 0)
        wipe_majority(deployment, order_monitors(deployment))
        expect_status(deployment, 0, "--wait", "10")
        # Only the clients then remember the incarnation from before the clock was set back.
        faults.restart_nodes(deployment, "clock_step", [empty], 0)
        with deployment.record_fault("wipe", deployment.monitors):
            faults.stop_nodes(deployment, "kill", [down, *others])
            faults.stop_nodes(deployment, "wipe", [empty])
            faults.start_nodes(deployment, deployment.monitors)

    return [run_faults]


def plan_power(deployment: Deployment) -> list[FaultThread]:
    """Power losses of a single monitor, whose lost writes no peer can replace."""
    add_monitors(deployment, 1, {"retained_log_mib": 1}, 1)
    deployment.uses_file_system_images = True
    deployment.history.required_observations += ["outcome_unknown"]
    kinds = ["power_loss"] * 8 + ["disk_full"]
    return make_random_threads(deployment, inject_disk_fault, kinds, 1, 0, 40)


def plan_disks(deployment: Deployment) -> list[FaultThread]:
    """Key-value clients while monitors lose power, run out of space and find damaged files."""
    settings = {"retained_log_mib": 1, "heartbeat_interval_ms": 50, "election_timeout_ms": 600}
    add_monitors(deployment, 3, settings, 4)
    deployment.uses_file_system_images = True
    deployment.history.required_observations += ["completed_sync", "leader_change"]
    kinds = ["power_loss", "power_loss_of_all", "power_loss_in_sync", "file_damage"] * 2 + ["disk_full"]

    def outlast_commit_gap_limit() -> None:
        for kind in ("pause", "partition"):
            with deployment.reserve_nodes(order_monitors(deployment, leader_probability=1)) as leaders:
                followers = [monitor for monitor in deployment.monitors if monitor not in leaders]
                if kind == "pause":
                    faults.pause_nodes(deployment, leaders, 11)
                else:
                    faults.filter_packets(
                        deployment,
                        deployment.random.choice([kind, "one_way_partition"]),
                        leaders,
                        followers,
                        11,
                    )

    def run_faults() -> None:
        outlast_commit_gap_limit()
        make_random_threads(deployment, inject_disk_fault, kinds, 1, 3, 30)[0]()

    return [run_faults]


def plan_membership(deployment: Deployment) -> list[FaultThread]:
    """Key-value clients during edited member lists, duplicate monitors, and member changes under faults."""
    add_monitors(deployment, 5, {"retained_log_mib": deployment.random.choice([1, 128])}, 10)
    deployment.history.required_observations += ["leader_change", "watched_change"]

    def change_members() -> None:
        for number, listed_count in ((5, 1), (6, 3)):
            edit_member_lists(deployment, listed_count, "kill")
            duplicate_monitor(deployment, f"127.1.1.{number}")
            add_monitor(deployment, number)
            remove_monitor(deployment)
        edit_member_lists(deployment, 3, "wipe")
        remove_monitor(deployment)
        add_monitor(deployment, 7)

    def disturb_one_monitor(deployment: Deployment, kind: str, max_duration_s: float) -> None:
        inject_monitor_fault(deployment, kind, max_duration_s, max_count=1)

    kinds = ["kill", "pause", "partition", "socket_destruction"]
    return [change_members, *make_random_threads(deployment, disturb_one_monitor, kinds, 1, 3, 70)]


def plan_revocation(deployment: Deployment) -> list[FaultThread]:
    """Clients and daemons lose their grants or certificates, while monitors fail and lose their disks."""
    add_monitors(deployment, 3, {}, 30)
    add_daemons(deployment, 3, {}, ordinary_rate=300)
    tenants = [add_store_client(deployment, f"client.tenant{index}", 4, 5000, 20) for index in range(8)]
    deployment.history.required_observations += ["leader_change", "watched_change", "permission_denied"]

    def revoke_each_tenant() -> None:
        for tenant, kind in zip(tenants, ["grant_removal", "certificate_revocation"] * 4, strict=True):
            time.sleep(deployment.random.uniform(1, 4))
            revoke_access(deployment, kind, tenant)
        run_revoked_daemon(deployment, deployment.daemons[0], is_cluster_member=True)
        run_revoked_daemon(deployment, deployment.daemons[1], is_cluster_member=False)

    kinds = ["kill", "kill_all", "pause", "partition", "socket_destruction", "wipe", "rollback"]
    return [revoke_each_tenant, *make_random_threads(deployment, inject_monitor_fault, kinds, 1, 3, 35)]


def plan_short(deployment: Deployment) -> list[FaultThread]:
    """A light load and one fault of each main kind, for CTest. It needs no root."""
    add_monitors(deployment, 3, {"retained_log_mib": 1}, 40)
    tenant = add_store_client(deployment, "client.tenant", 1, 2000, 50)
    limits = {"send_queue_limit_mib": 8, "inbox_limit_mib": 8}
    rates = {"ordinary_rate": 300, "call_rate": 100, "ring_rate": 100, "large_rate": 4}
    add_daemons(deployment, 4, limits, 0, **rates, ring_max_bytes=32_000)
    deployment.history.required_observations += [
        "call_reply",
        "send_or_defer",
        "watched_change",
        "marked_down",
    ]
    deployment.history.required_observations += ["delivery_abandoned", "peer_restarted"]
    kinds = [
        "kill",
        "wipe",
        "pause",
        "partition",
        "connection_abort",
        "mark_down",
        "abandonment",
        "token_hold",
    ]
    monitor_kinds = ["kill_all", "pause", "partition", "wipe", "rollback"]
    return [
        lambda: revoke_access(deployment, "certificate_revocation", tenant),
        *make_random_threads(deployment, inject_daemon_fault, kinds, 1, 2, 0),
        *make_random_threads(deployment, inject_monitor_fault, monitor_kinds, 1, 2, 0),
    ]
