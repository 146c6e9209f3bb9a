"""Fixtures of the pytest files below this directory."""

import ctypes
import fcntl
import os
import subprocess
import tarfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from processes import ProcessGroup, run_program
from volumes import list_write_markers

CLONE_NEWNS = 0x20000


@pytest.fixture
def process_group(tmp_path: Path) -> Iterator[ProcessGroup]:
    group = ProcessGroup(tmp_path)
    yield group
    group.kill_processes()


@pytest.fixture
def fixture_directory(tmp_path: Path, release: str, process_group: ProcessGroup) -> Iterator[Path]:
    """The files that `release` wrote. Copies of its disks share their write markers, so tests take turns."""
    with tarfile.open(Path(__file__).parent / f"upgrade/fixtures/{release}.tar.xz") as archive:
        archive.extractall(tmp_path / "fixtures")
    with Path(f"/dev/shm/seqlink-fixture-{release}-{os.getuid()}.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        for path in list_write_markers((tmp_path / "fixtures/cluster_id").read_text().strip()):
            path.unlink(missing_ok=True)
        yield tmp_path / "fixtures"
        process_group.kill_processes()


@pytest.fixture
def mount_volume(process_group: ProcessGroup) -> Iterator[Callable[..., None]]:
    """Mounts in a private namespace of this process, so that a killed test leaves no mount."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        pytest.skip("needs a mount namespace")
    run_program("mount", "--make-rprivate", "/")
    mount_points: list[str | Path] = []

    def mount(*arguments: str | Path) -> None:
        result = subprocess.run(["mount", *arguments], capture_output=True, text=True)
        if result.returncode != 0:
            pytest.skip(result.stderr)
        mount_points.append(arguments[-1])

    yield mount
    process_group.kill_processes()
    for mount_point in reversed(mount_points):
        subprocess.run(["umount", "--lazy", mount_point], capture_output=True)
