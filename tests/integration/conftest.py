"""Fixtures of the pytest files below this directory."""

import fcntl
import os
import tarfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from processes import ProcessGroup
from volumes import list_write_markers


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
