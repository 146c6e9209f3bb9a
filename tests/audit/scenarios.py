"""The scenarios by name, the longest first."""

from collections.abc import Callable
from functools import partial

import cluster_scenarios
import messenger_scenarios
from bottleneck_scenarios import plan_replay, plan_replay_faults, plan_replay_isolation
from control_scenario import plan_control, plan_with_delay
from deployment import Deployment
from fencing_scenario import plan_fencing
from replication_scenario import plan_replication
from scenario_setup import FaultThread

SCENARIOS: dict[str, Callable[[Deployment], list[FaultThread]]] = {
    "detection": cluster_scenarios.plan_detection,
    "disks": cluster_scenarios.plan_disks,
    "store": cluster_scenarios.plan_store,
    "cluster": cluster_scenarios.plan_cluster,
    "connections": messenger_scenarios.plan_connections,
    "resets": messenger_scenarios.plan_resets,
    "overload": messenger_scenarios.plan_overload,
    "replication": plan_replication,
    "fencing": plan_fencing,
    "control": plan_control,
    "control_delay": partial(plan_with_delay, plan=plan_control),
    "cluster_delay": partial(plan_with_delay, plan=cluster_scenarios.plan_cluster),
    "fencing_delay": partial(plan_with_delay, plan=plan_fencing),
    "membership": cluster_scenarios.plan_membership,
    "paused_peers": messenger_scenarios.plan_paused_peers,
    "storm": cluster_scenarios.plan_storm,
    "idle": messenger_scenarios.plan_idle,
    "budget": cluster_scenarios.plan_budget,
    "revocation": cluster_scenarios.plan_revocation,
    "power": cluster_scenarios.plan_power,
    "replay_deep": partial(
        plan_replay,
        fault_kind="partition",
        limited_interfaces=["to_remote"],
        mtu=60_000,
        queue_s=8,
        early_peer_count=10,
    ),
    "replay_shallow": partial(
        plan_replay,
        fault_kind="partition",
        limited_interfaces=["to_local", "to_remote"],
        mtu=9000,
        queue_s=0.1,
    ),
    "replay_pause": partial(
        plan_replay, fault_kind="pause", limited_interfaces=["to_local"], mtu=60_000, queue_s=0.5
    ),
    "replay_faults": plan_replay_faults,
    "replay_isolation": plan_replay_isolation,
    "lock_cycle": messenger_scenarios.plan_lock_cycle,
    "ring": partial(messenger_scenarios.plan_forwarding, is_ring=True),
    "cycles": partial(messenger_scenarios.plan_forwarding, is_ring=False),
    "short": cluster_scenarios.plan_short,
}
