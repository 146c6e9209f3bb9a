"""benchmarks/time_table/sample_machine.py on a machine whose processes come and go."""

import os
import runpy
from pathlib import Path

SCRIPT_PATH = Path(__file__).parents[3] / "benchmarks/time_table/sample_machine.py"


def test_process_that_ends_during_the_scan_is_skipped(monkeypatch):
    scan_directory = os.scandir
    ended_path = f"/proc/{os.getppid()}/task"

    def scan_without_parent(path):
        if os.fspath(path) == ended_path:
            raise FileNotFoundError(ended_path)
        return scan_directory(path)

    monkeypatch.setattr(os, "scandir", scan_without_parent)
    thread_paths = runpy.run_path(str(SCRIPT_PATH))["read_thread_times"]()
    assert Path(f"/proc/{os.getpid()}/task/{os.getpid()}") in thread_paths
    assert Path(ended_path) not in {path.parent for path in thread_paths}
