"""Damage costs only what is damaged, and no repair deletes the last copy of a confirmed write.

With SEQLINK_DAMAGE_POSITIONS=N, each file is damaged at N offsets instead of one.
"""

import itertools
import json
import os
import signal
import subprocess

import pytest
from processes import BINARY_DIRECTORY, SEQLINK, run_program, wait_until
from volumes import find_volume

SEQLINK_MONITOR = BINARY_DIRECTORY / "seqlink-monitor"
POSITION_COUNT = int(os.environ.get("SEQLINK_DAMAGE_POSITIONS", "1"))
SEGMENT_PATTERN = "db-*/????????????.log"
FILE_PATTERNS = [
    "superblock",
    "SUPERBLOCK_COPY",
    "db-*/LAST_WRITE",
    "db-*/LAST_BATCH",
    "db-*/CURRENT",
    "db-*/MANIFEST-*",
    "db-*/IDENTITY",
    "db-*/OPTIONS-*",
    "db-*/*.sst",
    "db-*/*.blob",
    SEGMENT_PATTERN,
]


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

    def follow_advice(self):
        """Does what `seqlink status` advises until the cluster is healthy. Returns whether it did."""
        commands = []

        def run_next_step():
            status = self.get_status()
            if (
                "reinstate_names" in status
                and self.run_command("status", "--wait=10", "--timeout=1").returncode != 0
            ):
                indexes = [int(name.split(".")[1]) for name in status["reinstate_names"]]
                self.stop_monitors(indexes)
                commands.extend(self.run_offline(index, "reinstate") for index in indexes)
                self.start_monitors(indexes)
            elif "recovery_command" in status:
                commands.append(self.run_command("monitor", "recover", "--yes", "--timeout=100"))
            return status["is_healthy"]

        wait_until(run_next_step)
        return any(command.returncode == 0 for command in commands)

    def list_archives(self):
        return [name for monitor in self.get_status()["monitors"] for name in monitor["archives"]]


def flip_bit(path, offset):
    contents = bytearray(path.read_bytes())
    contents[offset] ^= 1 << offset % 8
    path.write_bytes(contents)


def damage_file(volume, pattern, damage, fraction):
    """Damages the byte at `fraction` of the files that match, without the zeros after a segment."""
    sizes = {path: len(path.read_bytes().rstrip(b"\0")) for path in sorted(volume.glob(pattern))[-2:]}
    offset = int(fraction * sum(sizes.values()))
    for path, size in sizes.items():
        if offset < size:
            return damage(path, offset)
        offset -= size
    raise AssertionError(f"{volume} has no file {pattern}")


def write_flushed_and_unflushed_keys(cluster, name, lagging_indexes):
    cluster.put_value(f"{name}-flushed", "blob-" * 1000)
    cluster.wait_until_healthy()
    cluster.stop_monitors()
    cluster.start_monitors([index for index in cluster.indexes if index not in lagging_indexes])
    for number in range(3):
        cluster.put_value(f"{name}-unflushed-{number}", "entry" * 1000)
    cluster.stop_monitors(signal_number=signal.SIGKILL)


@pytest.mark.parametrize("damage", [flip_bit, os.truncate])
@pytest.mark.parametrize("monitor_count", [1, 3])
def test_damage_in_each_file_of_a_majority(process_group, tmp_path, monitor_count, damage):
    # With a trimmed log, the only monitor has no second copy of its store.
    settings = "retained_log_mib = 1" if monitor_count > 1 else ""
    cluster = Cluster(process_group, tmp_path / "cluster", monitor_count, settings)
    if settings:
        cluster.trim_logs()
    cases = itertools.product(FILE_PATTERNS, range(POSITION_COUNT))
    for number, (pattern, position) in enumerate(cases):
        write_flushed_and_unflushed_keys(cluster, f"case{number}", lagging_indexes=[2])
        for index in cluster.indexes[:2]:
            damage_file(cluster.get_volume(index), pattern, damage, (position + 0.9) / POSITION_COUNT)
        readable_keys = cluster.list_keys_in_files()
        cluster.start_monitors()
        needed_operator = cluster.follow_advice()
        values = cluster.list_values()
        lost_keys = cluster.values.keys() - values.keys()
        print(pattern, position, "operator:", needed_operator, "lost:", len(lost_keys))
        assert values.items() <= cluster.values.items()
        assert needed_operator or not lost_keys
        assert pattern == SEGMENT_PATTERN or not needed_operator
        assert all(key.startswith(f"case{number}-unflushed") for key in lost_keys)
        if lost_keys:
            cluster.stop_monitors()
            assert lost_keys & readable_keys <= cluster.list_keys_in_files()
            cluster.start_monitors()
        cluster.values = values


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
    wait_until(lambda: not cluster.list_archives())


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


def test_operator_lists_saves_and_deletes_the_archive_of_a_lossy_salvage(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 1)
    for key in ("before", "damaged", "following"):
        cluster.put_value(key)
    cluster.stop_monitors(signal_number=signal.SIGKILL)
    cluster.flip_bit_in_log(0, b"damaged")
    assert cluster.run_offline(0, "reinstate").returncode == 0
    cluster.start_monitors()
    assert list(cluster.list_values()) == ["before"]
    cluster.wait_until_healthy()
    [name] = cluster.list_archives()
    assert f"archive {name}" in cluster.run_command("status").stdout
    cluster.stop_monitors()

    assert "checksum mismatch" in cluster.run_offline(0, "list-archives").stdout
    assert (
        cluster.run_offline(0, "backup", f"--archive={name}", "--output", tmp_path / "backup").returncode == 0
    )
    assert b"before" in (tmp_path / "backup").read_bytes()
    assert b"following".hex() in cluster.run_offline(0, "dump-log", f"--archive={name}").stdout
    assert "no archive 99" in cluster.run_offline(0, "delete-archive", "--archive=99").stderr
    assert cluster.run_offline(0, "delete-archive", f"--archive={name}").returncode == 0
    assert cluster.list_keys_in_files() == {"before"}


def test_disk_without_both_superblocks_keeps_its_keys(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 1)
    cluster.put_value("key")
    cluster.stop_monitors(signal_number=signal.SIGKILL)
    for name in ("superblock", "SUPERBLOCK_COPY"):
        flip_bit(cluster.get_volume(0) / name, 20)
    cluster.start_monitors()
    assert cluster.follow_advice()
    assert cluster.list_values() == cluster.values
