"""Corrupt blocks in the stores of several monitors."""

import shutil
import subprocess

import pytest
from processes import BINARY_DIRECTORY, SEQLINK, ProcessGroup, run_program, wait_until
from volumes import find_volume

SEQLINK_MONITOR = BINARY_DIRECTORY / "seqlink-monitor"
VALUE = "payload-" * 1250  # Large enough for a blob file, which a start does not read.
EXIT_DEGRADED = 5


class Cluster:
    """Monitors, each of which is started again when it exits, as its supervisor would do."""

    def __init__(self, process_group, directory, monitor_count=3, settings=""):
        self.process_group = process_group
        self.directory = directory
        run_program(SEQLINK, "cluster", "init", "-d", directory, f"--monitors={monitor_count}", "--daemons=0")
        self.monitors = []
        for config_path in sorted(directory.glob("monitor.*/seqlink.toml")):
            config_path.write_text(f"{config_path.read_text()}\n[monitor]\n{settings}\n")
            self.monitors.append(process_group.start_program(SEQLINK_MONITOR, "run", "--config", config_path))

    def run_command(self, *arguments):
        for index, monitor in enumerate(self.monitors):
            if monitor.child.poll() is not None:
                self.monitors[index] = self.process_group.start_program(*monitor.child.args)
        command = [SEQLINK, *arguments, "--directory", self.directory]
        return subprocess.run(command, capture_output=True, text=True)

    def wait_until_healthy(self):
        wait_until(lambda: self.run_command("status", "--wait=2").returncode == 0)

    def put_value(self, key, value):
        value_path = self.directory / "value"
        value_path.write_text(value)
        result = self.run_command("kv", "put", key, "--file", value_path, "--timeout=30")
        assert result.returncode == 0, result.stderr

    def trim_logs(self):
        """Afterwards no log can rebuild a store. Needs `retained_log_mib = 1`."""

        def write_and_check():
            self.put_value("large", "x" * (1 << 19))
            return all("trimmed the log" in monitor.read_errors() for monitor in self.monitors)

        wait_until(write_and_check)

    def get_value(self, key):
        return self.run_command("kv", "get", key, "--timeout=30").stdout.strip()

    def stop_monitor(self, index):
        """Returns the data directory."""
        self.monitors[index].child.terminate()
        self.monitors[index].assert_exit_status(0)
        return self.directory / f"monitor.{index}/data"

    def corrupt_value(self, index, text=b"payload-", extension="blob"):
        paths = find_volume(self.stop_monitor(index)).glob(f"db-*/*.{extension}")
        (path,) = [path for path in paths if text in path.read_bytes()]
        contents = path.read_bytes()
        path.write_bytes(contents.replace(text, text.capitalize(), 1))
        assert path.read_bytes() != contents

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
    cluster = Cluster(process_group, tmp_path / "cluster", settings="retained_log_mib = 1")
    cluster.trim_logs()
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


def test_monitors_with_the_same_damaged_block_survive_compactions_and_writes(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", settings="retained_log_mib = 1")
    cluster.trim_logs()
    values = {f"key{index}": f"value{index}-" * 500 for index in range(8)}  # Two for each block of a table.
    for key, value in values.items():
        cluster.put_value(key, value)
    cluster.wait_until_healthy()
    for index in range(3):
        cluster.corrupt_value(index, b"value4-", "sst")
    wait_until(lambda: cluster.run_command("status").stdout.count("its disk is damaged") == 3)
    monitors = list(cluster.monitors)

    def write_until_compactions_fail():
        cluster.put_value("large", "x" * (1 << 20))  # Causes a flush.
        return all("compaction error" in monitor.read_errors().lower() for monitor in monitors)

    wait_until(write_until_compactions_fail)
    cluster.put_value("large", "x" * (1 << 20))
    assert cluster.run_command("kv", "put", "key4", "new", "--timeout=1").returncode != 0
    cluster.put_value("later", "value")
    assert cluster.get_value("key0") == values["key0"]
    assert cluster.monitors == monitors


def test_dump_reports_a_damaged_overwritten_value(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 1)
    cluster.put_value("key", VALUE)
    data_directory = cluster.stop_monitor(0)
    cluster.put_value("key", "new")
    cluster.corrupt_value(0)
    command = [SEQLINK_MONITOR, "dump", "--summary", "--data-directory", data_directory]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1
    assert ".blob: checksum mismatch" in result.stderr


def test_dump_accepts_a_manifest_whose_last_write_is_incomplete(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 1)
    cluster.put_value("key", VALUE)
    data_directory = cluster.stop_monitor(0)
    (manifest_path,) = find_volume(data_directory).glob("db-*/MANIFEST-*")
    with manifest_path.open("ab") as manifest:
        manifest.write(b"\x01\x02\x03\x04\x40\x00\x01torn")  # The header announces 64 bytes.
    run_program(SEQLINK_MONITOR, "dump", "--summary", "--data-directory", data_directory)


@pytest.mark.parametrize("monitor_count", [2, 3])
def test_one_intact_store_repairs_the_others_without_a_restart(process_group, tmp_path, monitor_count):
    cluster = Cluster(process_group, tmp_path / "cluster", monitor_count, "retained_log_mib = 1")
    cluster.put_value("key", VALUE)
    cluster.trim_logs()
    cluster.wait_until_healthy()
    for index in range(1, monitor_count):
        cluster.corrupt_value(index)
    cluster.run_command("status")
    monitors = list(cluster.monitors)
    cluster.wait_until_healthy()
    assert cluster.monitors == monitors
    assert all("installed the store" in monitor.read_errors() for monitor in monitors[1:])
    assert cluster.get_value("key") == VALUE


@pytest.mark.parametrize("damage", ["value", "directory"])
def test_only_monitor_repairs_its_store_after_its_log_was_trimmed(process_group, tmp_path, damage):
    cluster = Cluster(process_group, tmp_path / "cluster", 1, "retained_log_mib = 1")
    cluster.put_value("key", VALUE)
    cluster.trim_logs()
    cluster.put_value("late-key", "late-value")
    if damage == "value":
        cluster.corrupt_value(0)
    else:
        shutil.rmtree(find_volume(cluster.stop_monitor(0)) / "db-2")
    cluster.run_command("status")
    wait_until(lambda: "installed the store" in cluster.monitors[0].read_errors())
    cluster.wait_until_healthy()
    assert cluster.get_value("key") == VALUE
    assert cluster.get_value("late-key") == "late-value"


def test_wiped_one_of_two_monitors_is_recovered(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 2)
    cluster.put_value("key", VALUE)
    cluster.put_value("last", "value")
    shutil.rmtree(cluster.stop_monitor(0))

    def advises_recovery():
        output = cluster.run_command("status", "--timeout=1").stdout
        return "monitor recover --yes" in output and "candidate" in output and "for monitor.1" not in output

    wait_until(advises_recovery)
    result = cluster.run_command("monitor", "recover", "--yes", "--timeout=100")
    assert result.returncode == 0, result.stderr
    cluster.wait_until_healthy()
    assert [cluster.get_value(key) for key in ("key", "last")] == [VALUE, "value"]
