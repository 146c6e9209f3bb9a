"""Runs one scenario and checks its history. run_audit.py starts it in new network and PID namespaces."""

import gc
import pickle
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import faults
import network
from checks import print_report
from daemon_faults import run_command
from deployment import Deployment
from disk_faults import move_to_file_system
from processes import run_program
from scenarios import SCENARIOS
from store_dumps import dump_stores

WARMUP_S = 4
# Longer than the 10 s in which every link must deliver again.
RECOVERY_S = 12


def start_deployment(deployment: Deployment) -> None:
    deployment.create_files()
    for monitor in deployment.monitors if deployment.uses_file_system_images else []:
        move_to_file_system(monitor)
    tenants = [node for node in deployment.store_clients if node.name.startswith("client.")]
    faults.start_nodes(deployment, [node for node in deployment.list_nodes() if node not in tenants])
    for node in tenants:
        deployment.run_seqlink("auth", "grant", node.name, "write", "key/", "--timeout", 60)
    faults.start_nodes(deployment, tenants)
    deployment.history.load_start_ns = time.monotonic_ns()
    time.sleep(WARMUP_S)
    for node in deployment.monitors + deployment.daemons:
        with deployment.record_fault("disk_copy", [node]) as fault:
            fault.is_verified = node.process.pause()
            deployment.save_disk_image(node)
            node.process.resume()


def are_queues_empty(deployment: Deployment) -> bool:
    start_ns = time.monotonic_ns()
    time.sleep(0.6)
    for node in deployment.daemons + deployment.messenger_clients:
        samples = [
            event
            for event in node.process.read_events()
            if event["event"] == "sample" and event["time_ns"] > start_ns
        ]
        if not samples or any(sample["send_queue_bytes"] or sample["inbox_bytes"] for sample in samples):
            return False
    return True


def stop_deployment(deployment: Deployment) -> None:
    senders = deployment.daemons + deployment.messenger_clients
    deployment.history.load_end_ns = time.monotonic_ns()
    for node in senders:
        run_command(deployment, node, "stop_load")
    for node in deployment.store_clients + deployment.replication_nodes:
        node.process.stop()
    deployment.wait_for(
        "all queues are empty", lambda: are_queues_empty(deployment), deployment.drain_timeout_s
    )
    deployment.history.shutdown_ns = time.monotonic_ns()
    for node in senders:
        node.process.stop()
    deployment.wait_until_converged()
    for process in deployment.processes:
        process.stop()
        process.collect_records()


def main() -> int:
    scenario_name, seed, binary_directory, directory = sys.argv[1:]
    network.enable_loopback()
    # The monitors keep the proofs of their disks here.
    run_program("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    deployment = Deployment(Path(binary_directory), Path(directory), f"{scenario_name} {seed}")
    fault_threads = SCENARIOS[scenario_name](deployment)
    if int(seed) % 3 == 0:
        network.shrink_socket_buffers()
    start_deployment(deployment)
    with ThreadPoolExecutor(len(fault_threads)) as executor:
        for future in [executor.submit(fault_thread) for fault_thread in fault_threads]:
            if error := future.exception():
                deployment.history.failures.append(f"fault injection failed: {error!r}")
    time.sleep(RECOVERY_S)
    gc.disable()  # The history has millions of objects and no cycle.
    stop_deployment(deployment)
    dump_stores(deployment)
    (deployment.directory / "history.pickle").write_bytes(pickle.dumps(deployment.history))
    return 0 if print_report(deployment.history) else 1


if __name__ == "__main__":
    sys.exit(main())
