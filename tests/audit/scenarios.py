"""The scenarios by name, the longest first."""

from collections.abc import Callable
from functools import partial

import cluster_scenarios
import messenger_scenarios
from deployment import Deployment
from scenario_setup import FaultThread

SCENARIOS: dict[str, Callable[[Deployment], list[FaultThread]]] = {
    "detection": cluster_scenarios.plan_detection,
    "disks": cluster_scenarios.plan_disks,
    "store": cluster_scenarios.plan_store,
    "cluster": cluster_scenarios.plan_cluster,
    "connections": messenger_scenarios.plan_connections,
    "resets": messenger_scenarios.plan_resets,
    "overload": messenger_scenarios.plan_overload,
    "storm": cluster_scenarios.plan_storm,
    "idle": messenger_scenarios.plan_idle,
    "budget": cluster_scenarios.plan_budget,
    "power": cluster_scenarios.plan_power,
    "lock_cycle": messenger_scenarios.plan_lock_cycle,
    "ring": partial(messenger_scenarios.plan_ring, may_deadlock=False),
    "cycles": partial(messenger_scenarios.plan_ring, may_deadlock=True),
}
