"""A corrupt block of a monitor's store that nothing reads."""

import subprocess

import pytest
from processes import SEQLINK, ProcessGroup, run_program, wait_until

VALUE = "payload-" * 1250  # Large enough for a blob file, which a start does not read.
EXIT_DEGRADED = 5


class Cluster:
    """Three monitors, each of which is started again when it exits, as its supervisor would do."""

    def __init__(self, process_group, directory):
        self.process_group = process_group
        self.directory = directory
        self.monitors = process_group.start_monitors(directory)

    def run_command(self, *arguments):
        for index, monitor in enumerate(self.monitors):
            if monitor.child.poll() is not None:
                self.monitors[index] = self.process_group.start_program(*monitor.child.args)
        command = [SEQLINK, *arguments, "--directory", self.directory]
        return subprocess.run(command, capture_output=True, text=True)

    def wait_until_healthy(self):
        wait_until(lambda: self.run_command("status", "--wait=2").returncode == 0)

    def corrupt_value(self, index, text=b"payload-"):
        self.monitors[index].child.terminate()
        self.monitors[index].assert_exit_status(0)
        data_directory = self.directory / f"monitor.{index}/data"
        (blob_path,) = data_directory.glob("db-*/*.blob")
        contents = blob_path.read_bytes()
        blob_path.write_bytes(contents.replace(text, text.capitalize(), 1))
        assert blob_path.read_bytes() != contents

    def has_empty_majority(self):
        logs = [monitor.read_errors() for monitor in self.monitors]
        return sum("with an empty store" in log and "recovery is complete" not in log for log in logs) >= 2


@pytest.fixture
def process_group(tmp_path):
    group = ProcessGroup(tmp_path)
    yield group
    group.kill_processes()


def read_after_corruptions(process_group, directory, corrupt_count):
    """Corrupts one disk at a time, each in a healthy cluster. Returns the value, or None without a quorum."""
    cluster = Cluster(process_group, directory)
    run_program(SEQLINK, "kv", "put", "key", VALUE, "--timeout=100", "--directory", directory)
    cluster.wait_until_healthy()
    for index in range(corrupt_count):
        cluster.corrupt_value(index)
        cluster.wait_until_healthy()
    values = []

    def read_value():
        result = cluster.run_command("kv", "get", "key", "--timeout=2")
        if result.returncode == 0:
            values.append(result.stdout.strip())
        return values or cluster.has_empty_majority()

    wait_until(read_value)
    return values[0] if values else None


def test_value_survives_the_corruption_of_one_disk(process_group, tmp_path):
    assert read_after_corruptions(process_group, tmp_path / "cluster", 1) == VALUE


def test_value_survives_the_corruption_of_each_disk_in_turn(process_group, tmp_path):
    assert read_after_corruptions(process_group, tmp_path / "cluster", 3) == VALUE


def test_monitors_with_different_damaged_blocks_keep_serving_the_other_keys(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster")
    for key in ("first", "second", "third", "intact"):
        assert cluster.run_command("kv", "put", key, f"{key}-" * 1000, "--timeout=100").returncode == 0
    cluster.wait_until_healthy()
    for index, text in enumerate((b"first-first-", b"second-second-", b"third-third-")):
        cluster.corrupt_value(index, text)

    def reports_all_damage():
        result = cluster.run_command("status")
        return result.returncode == EXIT_DEGRADED and result.stdout.count("its disk is damaged") == 3

    wait_until(reports_all_damage)
    monitors = list(cluster.monitors)
    assert cluster.run_command("status", "--wait=2").returncode != 0
    assert cluster.run_command("kv", "get", "intact", "--timeout=100").stdout.strip() == "intact-" * 1000
    assert cluster.monitors == monitors
