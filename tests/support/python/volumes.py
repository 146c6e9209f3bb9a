"""Finds the files of a monitor's disk."""

import contextlib
from pathlib import Path


def find_volume(data_directory: Path) -> Path:
    """Returns the directory that holds `superblock` and each `db-N`. Each start and stop renames it."""
    volumes = data_directory.glob("volume-*-*")
    return max(volumes, key=lambda path: int(path.name.rpartition("-")[2]), default=data_directory)


def list_write_markers(field: str) -> list[Path]:
    """Returns the markers whose data directory or cluster ID is `field`."""
    paths = []
    for path in Path("/dev/shm").glob("seqlink-write-marker-*"):
        with contextlib.suppress(OSError):  # The marker belongs to another user or test.
            if f"{field}\0".encode() in path.read_bytes():
                paths.append(path)
    return paths


def simulate_reboot(data_directory: Path) -> None:
    """Has the effect of a reboot on the stopped monitor of data_directory."""
    for path in list_write_markers(str(data_directory.resolve())):
        path.unlink()


def remove_write_marker(data_directory: Path) -> None:
    """Also removes the marker's persistent copy, as a rollback of the whole machine could."""
    simulate_reboot(data_directory)
    for path in data_directory.parent.glob("seqlink-write-marker-*"):
        path.unlink()
