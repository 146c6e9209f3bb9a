"""Runs a scenario in its own user, network, mount and PID namespaces, which end with it."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from known_issues import KNOWN_ISSUE_EXIT_STATUS, check_promise

UNSHARE = [
    "unshare",
    "--map-root-user",
    "--net",
    "--mount",
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
]


def run_isolated(script_path: str, directory: Path, *arguments: str) -> None:
    """Runs the script in `directory`. Fails if it fails, or if a log there holds a sanitizer's report."""
    if subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip("needs user namespaces")
    environment = {
        "PYTHONPATH": os.pathsep.join(sys.path),
        "SEQLINK_DIRECTORY": "cluster",
        "SEQLINK_LOG": "info",
        "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin",
    }
    result = subprocess.run(
        [*UNSHARE, sys.executable, "-B", script_path, *arguments],
        cwd=directory,
        env=os.environ | environment,
    )
    logs = "".join(path.read_text() for path in sorted(directory.glob("*.err")))
    assert result.returncode in (0, KNOWN_ISSUE_EXIT_STATUS), logs
    assert "Sanitizer" not in logs
    check_promise(result.returncode == 0, f"{arguments}: see the scenario's output")
