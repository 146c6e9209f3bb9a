"""Damage costs only what is damaged, and no repair deletes the last copy of a confirmed write."""

import json
import signal
import subprocess

import pytest
from processes import BINARY_DIRECTORY, SEQLINK, run_program, wait_until
from volumes import find_volume

SEQLINK_MONITOR = BINARY_DIRECTORY / "seqlink-monitor"
SEGMENT_PATTERN = "db-*/????????????.log"


class Cluster:
    def __init__(self, process_group, directory, monitor_count, settings=""):
        self.process_group = process_group
        self.directory = directory
        self.indexes = range(monitor_count)
        self.monitors = {}
        self.values = {}
        run_program(SEQLINK, "cluster", "init", "-d", directory, f"--monitors={monitor_count}", "--daemons=0")
        for path in directory.glob("monitor.*/seqlink.toml"):
            path.write_text(f"{path.read_text()}\n[monitor]\n{settings}\n")
        self.start_monitors()
        self.wait_until_healthy()

    def run_command(self, *arguments, **options):
        command = [SEQLINK, *arguments, "--directory", self.directory]
        return subprocess.run(command, capture_output=True, text=True, **options)

    def run_offline(self, index, *arguments):
        data_directory = self.directory / f"monitor.{index}/data"
        command = [SEQLINK_MONITOR, *arguments, "--data-directory", data_directory]
        return subprocess.run(command, capture_output=True, text=True)

    def get_volume(self, index):
        return find_volume(self.directory / f"monitor.{index}/data")

    def get_status(self):
        return json.loads(self.run_command("status", "--json", "--timeout=2").stdout)

    def start_monitors(self, indexes=None):
        for index in indexes or self.indexes:
            config_path = self.directory / f"monitor.{index}/seqlink.toml"
            self.monitors[index] = self.process_group.start_program(
                SEQLINK_MONITOR, "run", "--config", config_path
            )
        wait_until(lambda: all("listens on" in monitor.read_errors() for monitor in self.monitors.values()))

    def stop_monitors(self, indexes=None, signal_number=signal.SIGTERM):
        monitors = [self.monitors.pop(index) for index in indexes or list(self.monitors)]
        for monitor in monitors:
            monitor.child.send_signal(signal_number)
        for monitor in monitors:
            monitor.assert_exit_status(0 if signal_number == signal.SIGTERM else -signal_number)

    def wait_until_healthy(self):
        run_program(SEQLINK, "status", "--wait=100", "--directory", self.directory)

    def put_value(self, key, value="value"):
        result = self.run_command("kv", "put", key, "--file=-", "--timeout=100", input=value)
        assert result.returncode == 0, result.stderr
        self.values[key] = value

    def trim_logs(self):
        def write_and_check():
            self.put_value("large", "x" * (1 << 19))
            return all("trimmed the log" in monitor.read_errors() for monitor in self.monitors.values())

        wait_until(write_and_check)
        self.put_value("large", "")

    def list_values(self):
        output = run_program(SEQLINK, "kv", "list", "--json", "--timeout=100", "--directory", self.directory)
        return {entry["key"]: entry["value"] for entry in json.loads(output)["entries"]}

    def list_keys_in_files(self):
        contents = b"".join(
            path.read_bytes() for index in self.indexes for path in self.get_volume(index).glob("db-*/*")
        )
        return {key for key in self.values if key.encode() in contents}

    def flip_bit_in_log(self, index, text):
        [path] = [path for path in self.get_volume(index).glob(SEGMENT_PATTERN) if text in path.read_bytes()]
        flip_bit(path, path.read_bytes().index(text))


def flip_bit(path, offset):
    contents = bytearray(path.read_bytes())
    contents[offset] ^= 1 << offset % 8
    path.write_bytes(contents)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_damaged_logs_beside_a_lagging_monitor_lose_no_key(process_group, tmp_path, signal_number):
    cluster = Cluster(process_group, tmp_path / "cluster", 3)
    cluster.put_value("early")
    cluster.wait_until_healthy()
    cluster.stop_monitors([2])
    for number in range(20):
        cluster.put_value(f"confirmed-{number}")
    cluster.stop_monitors(signal_number=signal_number)
    for index in (0, 1):
        cluster.flip_bit_in_log(index, b"early")
    cluster.start_monitors()
    cluster.wait_until_healthy()
    assert cluster.list_values() == cluster.values


def test_intact_store_of_the_only_monitor_survives_a_damaged_last_segment(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 1)
    cluster.put_value("confirmed-key")
    cluster.wait_until_healthy()
    cluster.stop_monitors()
    cluster.flip_bit_in_log(0, b"confirmed-key")
    assert cluster.run_offline(0, "backup", "--output", tmp_path / "backup").returncode == 0
    assert b"confirmed-key" in (tmp_path / "backup").read_bytes()
    cluster.start_monitors()
    assert cluster.list_values() == cluster.values
