"""Faults of the monitors' file systems: power loss, no free space and damaged files.

Each monitor gets an ext4 image on a loop device, in the scenario's private mount namespace.
"""

import fcntl
import os
import struct
import time
from contextlib import suppress
from pathlib import Path

import faults
from deployment import Deployment, Node
from monitor_faults import order_monitors
from processes import run_program, wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
MARKER_CONTENTS = b"unsynced"


def get_mount_point(monitor: Node) -> Path:
    return monitor.data_directory.parent


def mount_file_system(monitor: Node) -> None:
    # The long commit interval leaves metadata unsynced until the monitor syncs it.
    mount_point = get_mount_point(monitor)
    run_program("mount", "-o", "loop,commit=600", mount_point.with_suffix(".ext4"), mount_point)


def move_to_file_system(monitor: Node) -> None:
    initial_directory = monitor.data_directory
    monitor.data_directory = initial_directory.parent / "mount" / "data"
    get_mount_point(monitor).mkdir()
    run_program("mkfs.ext4", "-q", "-m", 0, get_mount_point(monitor).with_suffix(".ext4"), "1G")
    mount_file_system(monitor)
    run_program("mv", initial_directory, monitor.data_directory)
    run_program("sync", "--file-system", monitor.data_directory)


def stop_file_system(monitor: Node) -> None:
    """Fails all further I/O, so that unsynced writes, such as a marker file, never reach the image."""
    with (get_mount_point(monitor) / "marker").open("wb", buffering=0) as file:
        file.write(MARKER_CONTENTS)
        fcntl.ioctl(file, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))


def cut_power(deployment: Deployment, monitors: list[Node]) -> bool:
    """Returns whether each marker file was lost."""
    # A monitor that is not paused first can lose power inside fdatasync, and exits if it sees the I/O error.
    for monitor in monitors if deployment.random.random() < 0.5 else []:
        monitor.process.pause()
    for monitor in monitors:
        monitor.process.history.expected_exit_statuses += (1,)
        stop_file_system(monitor)
    is_verified = True
    for monitor in monitors:
        monitor.process.kill()
        run_program("umount", get_mount_point(monitor))
        mount_file_system(monitor)
        marker = get_mount_point(monitor) / "marker"
        is_verified &= not marker.exists() or marker.read_bytes() != MARKER_CONTENTS
        marker.unlink(missing_ok=True)
    deployment.save_disk_image(monitors[0])
    return is_verified


def cut_power_during_sync(deployment: Deployment, monitor: Node) -> bool:
    faults.stop_nodes(deployment, "wipe", [monitor])
    run_program("sync", "--file-system", monitor.data_directory)
    is_verified = True
    for _ in range(4):
        deployment.start_node(monitor)
        time.sleep(deployment.random.uniform(0, deployment.random.choice([0.1, 1.5])))
        is_verified &= cut_power(deployment, [monitor])
    return is_verified


def fill_disk(monitor: Node) -> bool:
    """Returns whether the monitor has exited or refused growth because of it."""
    monitor.process.history.expected_exit_statuses += (1,)
    filler = get_mount_point(monitor) / "filler"
    with filler.open("wb") as file, suppress(OSError):
        os.posix_fallocate(file.fileno(), 0, 1 << 30)
    has_exited = wait_until(lambda: not monitor.process.is_running(), 20)
    monitor.process.kill()
    filler.unlink()
    return has_exited or "the store may not grow" in monitor.process.log_path.read_text(errors="replace")


def damage_file(deployment: Deployment, monitor: Node) -> bool:
    """Inverts one byte of a file or deletes the file, and runs the monitor on the result."""
    random = deployment.random
    faults.stop_nodes(deployment, "kill", [monitor])
    pattern = random.choice(["superblock", "db-*/*.log", "db-*/*.sst", "db-*/*.blob", "db-*/MANIFEST*"])
    paths = [path for path in monitor.data_directory.glob(f"volume-*/{pattern}") if path.stat().st_size]
    for path in random.sample(paths, min(1, len(paths))):
        contents = bytearray(path.read_bytes())
        contents[random.randrange(len(contents))] ^= 0xFF
        path.unlink() if random.random() < 0.3 else path.write_bytes(contents)
    # A checksum that fails after the start makes the monitor exit with 1. The next start must recover.
    for _ in range(2):
        deployment.start_node(monitor)
        monitor.process.history.expected_exit_statuses += (1,)
        wait_until(lambda: not monitor.process.is_running(), 4)
        if monitor.process.is_running():
            deployment.wait_until_ready(monitor)
        monitor.process.kill()
    # Damage in a block that nothing has read yet would otherwise outlast this fault.
    faults.erase_directory(monitor.data_directory)
    return bool(paths)


def inject_disk_fault(deployment: Deployment, kind: str, _max_duration_s: float) -> None:
    monitors = order_monitors(deployment)
    count = {"power_loss": deployment.random.randint(1, len(monitors)), "power_loss_of_all": len(monitors)}
    with (
        deployment.reserve_nodes(monitors, count.get(kind, 1)) as nodes,
        deployment.record_fault(kind, nodes) as fault,
    ):
        if kind == "power_loss_in_sync":
            fault.is_verified = cut_power_during_sync(deployment, nodes[0])
        elif kind == "disk_full":
            fault.is_verified = fill_disk(nodes[0])
        elif kind == "file_damage":
            fault.is_verified = damage_file(deployment, nodes[0])
        else:
            fault.is_verified = cut_power(deployment, nodes)
        faults.start_nodes(deployment, nodes)
