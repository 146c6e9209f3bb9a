"""Runs the scenario `short`. `make audit` runs all scenarios."""

import os
import subprocess
from pathlib import Path

import pytest

AUDIT_SCRIPT = Path(__file__).parents[2] / "scripts" / "audit.sh"


def test_short_scenario_has_no_violation(tmp_path: Path) -> None:
    if (
        subprocess.run(
            ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--mount-proc", "true"]
        ).returncode
        != 0
    ):
        pytest.skip("needs user namespaces")
    binary_directory = Path(os.environ["SEQLINK_BUILD_DIRECTORY"]) / "bin"
    subprocess.run(
        [AUDIT_SCRIPT, "short", "--binary-directory", binary_directory, "--output-directory", tmp_path],
        check=True,
    )
