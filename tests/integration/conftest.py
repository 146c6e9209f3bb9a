"""Fixtures of the pytest files below this directory."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from processes import ProcessGroup


@pytest.fixture
def process_group(tmp_path: Path) -> Iterator[ProcessGroup]:
    group = ProcessGroup(tmp_path)
    yield group
    group.kill_processes()
