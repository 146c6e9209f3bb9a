"""Finds the files of a monitor's disk."""

from pathlib import Path


def find_volume(data_directory: Path) -> Path:
    """Returns the directory that holds `superblock` and each `db-N`. Each start and stop renames it."""
    volumes = data_directory.glob("volume-*-*")
    return max(volumes, key=lambda path: int(path.name.rpartition("-")[2]), default=data_directory)
