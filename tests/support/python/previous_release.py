"""A cluster of an earlier release, whose installation prefix is SEQLINK_PREVIOUS_RELEASE."""

import json
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

import pytest
from processes import BINARY_DIRECTORY, Process, ProcessGroup, run_program

PREVIOUS_DIRECTORY = Path(os.environ.get("SEQLINK_PREVIOUS_RELEASE", "")) / "bin"
needs_previous_release = pytest.mark.skipif(
    "SEQLINK_PREVIOUS_RELEASE" not in os.environ, reason="SEQLINK_PREVIOUS_RELEASE is not set"
)


class Cluster:
    """A cluster that the previous release has formed. Its key `counter` counts the confirmed writes."""

    def __init__(
        self, process_group: ProcessGroup, directory: Path, monitor_count: int, daemon_count: int = 0
    ) -> None:
        self.process_group = process_group
        self.directory = directory
        self.monitors: dict[int, Process] = {}
        self.count = 0
        self.version = 0
        self.run_json(
            PREVIOUS_DIRECTORY, "cluster", "init", f"--monitors={monitor_count}", f"--daemons={daemon_count}"
        )
        for index in range(monitor_count):
            self.start_monitor(index, PREVIOUS_DIRECTORY)
        self.increment_counter()
        self.wait_for_health(PREVIOUS_DIRECTORY)

    def run_json(self, binary_directory: Path, *arguments: str | Path) -> Any:
        return json.loads(
            run_program(binary_directory / "seqlink", *arguments, "--json", "-d", self.directory)
        )

    def run_recovery(self, binary_directory: Path) -> subprocess.CompletedProcess[str]:
        command: list[str | Path] = [
            binary_directory / "seqlink",
            "monitor",
            "recover",
            "--yes",
            "-d",
            self.directory,
        ]
        return subprocess.run(command, capture_output=True, text=True)

    def stop_monitor(self, index: int) -> None:
        if monitor := self.monitors.pop(index, None):
            monitor.child.terminate()
            monitor.assert_exit_status(0)

    def start_monitor(self, index: int, binary_directory: Path) -> None:
        self.stop_monitor(index)
        config_path = self.directory / f"monitor.{index}/seqlink.toml"
        program = binary_directory / "seqlink-monitor"
        self.monitors[index] = self.process_group.start_program(program, "run", "--config", config_path)

    def wipe_disk(self, index: int) -> None:
        self.stop_monitor(index)
        shutil.rmtree(self.directory / f"monitor.{index}/data")

    def wait_for_health(self, binary_directory: Path = BINARY_DIRECTORY) -> None:
        names = {path.name for path in self.directory.glob("monitor.*")}
        options = [f"--allow-down={name}" for name in names - {f"monitor.{index}" for index in self.monitors}]
        self.run_json(binary_directory, "status", "--wait=100", *options)

    def increment_counter(self) -> None:
        """Fails if the last write was lost or has another version. The client is of the previous release."""
        self.count += 1
        arguments = ["kv", "cas", "counter", str(self.count), f"--if-version={self.version}", "--timeout=100"]
        version = self.run_json(PREVIOUS_DIRECTORY, *arguments)["index"]
        assert version > self.version
        self.version = version
