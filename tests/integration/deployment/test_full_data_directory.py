"""A daemon whose disk is full. The scenario runs in its own namespaces, where it can mount a small one."""

import json
import subprocess
from pathlib import Path

from namespaces import run_isolated
from processes import BINARY_DIRECTORY, SEQLINK, ProcessGroup, run_program, wait_until


def get_incarnation() -> int:
    """Of the daemon in the map, or 0 unless it is up."""
    daemons = json.loads(run_program(SEQLINK, "daemon", "list", "--json", "--timeout=100"))["daemons"]
    return max((daemon["incarnation"] for daemon in daemons if daemon["state"] == "up"), default=0)


def run_scenario() -> None:
    run_program("ip", "link", "set", "lo", "up")
    process_group = ProcessGroup(Path.cwd())
    process_group.start_monitors(Path("cluster"), daemon_count=1)
    data_directory = Path("cluster/daemon.0/data")
    data_directory.mkdir()
    run_program("mount", "-t", "tmpfs", "-o", "size=256k", "tmpfs", data_directory)

    def boot_and_kill_daemon(previous_incarnation: int) -> int:
        daemon = process_group.start_program(
            BINARY_DIRECTORY / "seqlink-load", "--config", "cluster/daemon.0/seqlink.toml"
        )
        wait_until(lambda: daemon.child.poll() is not None or get_incarnation() > previous_incarnation)
        assert daemon.child.poll() is None, daemon.read_errors()
        booted_incarnation = get_incarnation()
        daemon.kill_process()
        assert int((data_directory / "incarnation").read_text().split()[2]) == booted_incarnation
        return booted_incarnation

    incarnation = boot_and_kill_daemon(0)
    for index in range(2):
        with (data_directory / f"filler-{index}").open("wb") as filler:
            assert subprocess.run(["cat", "/dev/zero"], stdout=filler).returncode != 0
        incarnation = boot_and_kill_daemon(incarnation)


def test_daemon_starts_on_a_full_disk_and_stores_its_incarnation(tmp_path: Path) -> None:
    run_isolated(__file__, tmp_path)


if __name__ == "__main__":
    run_scenario()
