"""Edited member lists, duplicate monitors and member changes. One thread injects all of them."""

import shutil
import time

import faults
import network
from deployment import MONITOR_PORT, Deployment, Node
from monitor_faults import order_monitors


def edit_member_lists(deployment: Deployment, listed_count: int, disk_action: str) -> None:
    """Restarts a minority with a list in which it is a majority, and partitions it with one client."""
    with (
        deployment.reserve_nodes(order_monitors(deployment), len(deployment.monitors)) as monitors,
        deployment.record_fault("edited_member_list", monitors[: listed_count // 2 + 1]) as fault,
    ):
        edited, others = monitors[: len(fault.nodes)], monitors[len(fault.nodes) :]
        fault.is_verified = faults.stop_nodes(deployment, disk_action, edited[:1])
        fault.is_verified &= faults.stop_nodes(deployment, "kill", edited[1:])
        for monitor in edited:
            monitor.omitted_monitor_names = [other.name for other in monitors[listed_count:]]
            deployment.start_node(monitor)
            monitor.omitted_monitor_names = []
        faults.filter_packets(deployment, "partition", edited + deployment.store_clients[-2:-1], others, 5)
        for monitor in edited:
            deployment.write_config(monitor)
        for monitor in edited:
            deployment.wait_until_ready(monitor)


def duplicate_monitor(deployment: Deployment, ip_address: str) -> None:
    """Starts an empty replacement while the old process runs. Each then reaches half of the others."""
    with (
        deployment.reserve_nodes(order_monitors(deployment), len(deployment.monitors)) as monitors,
        deployment.record_fault("duplicate_monitor", monitors) as fault,
    ):
        monitor, old_side, new_side = monitors[0], monitors[1:3], monitors[3:]
        old_process, old_node = monitor.process, Node(monitor.name, monitor.program, monitor.ip_address)
        old_process.history.expected_exit_statuses += (3,)
        deployment.run_seqlink("cluster", "set-address", monitor.name, f"{ip_address}:{MONITOR_PORT}")
        monitor.ip_address, monitor.data_directory = ip_address, deployment.make_path(monitor, "data")
        # A paused process cannot learn of its replacement before its peers have restarted.
        if deployment.random.random() < 0.5:
            old_process.pause()
        deployment.start_node(monitor)
        for node in new_side + deployment.store_clients[:1]:
            deployment.write_config(node)
        time.sleep(deployment.random.uniform(1, 5))
        old_addresses = [node.ip_address for node in [old_node, *old_side, deployment.store_clients[1]]]
        new_addresses = [node.ip_address for node in [monitor, *new_side]]
        table = network.add_filter(old_addresses, new_addresses, network.DROP, False)
        faults.stop_nodes(deployment, "kill", old_side)
        for node in old_side:
            deployment.start_node(node)
        old_process.resume()
        time.sleep(6)
        fault.is_verified = network.remove_filter(table)
        for node in deployment.list_nodes():
            deployment.write_config(node)
        deployment.wait_for(f"the replaced {monitor.name} exits", lambda: not old_process.is_running(), 20)
        old_process.kill()
        for node in monitors:
            deployment.wait_until_ready(node)


def add_monitor(deployment: Deployment, number: int) -> None:
    monitor = Node(f"monitor.{number}", "seqlink-monitor", f"127.1.0.{number + 1}", MONITOR_PORT)
    monitor.settings = deployment.monitors[0].settings
    monitor.data_directory = deployment.directory / "cluster" / monitor.name / "data"
    address = f"{monitor.ip_address}:{MONITOR_PORT}"
    with deployment.record_fault("member_addition", [monitor]) as fault:
        deployment.run_seqlink("cluster", "issue", monitor.name, "--address", address)
        deployment.start_node(monitor)
        deployment.run_seqlink("monitor", "add", monitor.name, address, "--wait", 60, "--timeout", 60)
        fault.is_verified = deployment.wait_until_ready(monitor)
    deployment.monitors = [*deployment.monitors, monitor]


def remove_monitor(deployment: Deployment) -> None:
    """The removed monitor, usually the leader, runs for another 2 s."""
    with (
        deployment.reserve_nodes(order_monitors(deployment)) as (monitor,),
        deployment.record_fault("member_removal", [monitor]) as fault,
    ):
        deployment.monitors = [other for other in deployment.monitors if other is not monitor]
        deployment.run_seqlink("monitor", "remove", monitor.name, "--timeout", 60)
        time.sleep(2)
        fault.is_verified = monitor.process.kill()
        shutil.rmtree(deployment.directory / "cluster" / monitor.name)
