"""What a monitor and the offline commands make of a disk that has lost files or writes, or was mixed up."""

import json
import os
import re
import shutil
import signal
import subprocess
import tarfile
from pathlib import Path

import pytest
from processes import BINARY_DIRECTORY, SEQLINK, SOURCE_DIRECTORY, run_program, wait_until
from volumes import find_volume

SEQLINK_MONITOR = BINARY_DIRECTORY / "seqlink-monitor"
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


class Cluster:
    """A cluster of one monitor, so that no peer can hide a loss."""

    def __init__(self, process_group, directory):
        self.process_group = process_group
        self.directory = directory
        self.data_directory = directory / "monitor.0/data"
        self.run_json("cluster", "init", "--monitors=1", "--daemons=0")

    def run_json(self, *arguments):
        return json.loads(run_program(SEQLINK, *arguments, "--json", "--directory", self.directory))

    def run_offline(self, *arguments):
        command = [SEQLINK_MONITOR, *arguments, "--data-directory", self.data_directory]
        return subprocess.run(command, capture_output=True, text=True)

    def select_data_directory(self, name):
        config_path = self.directory / "monitor.0/seqlink.toml"
        config_path.write_text(config_path.read_text().replace(f'"{self.data_directory.name}"', f'"{name}"'))
        self.data_directory = self.data_directory.with_name(name)

    def start_monitor(self):
        """Returns the standard error of the start."""
        config_path = self.directory / "monitor.0/seqlink.toml"
        self.monitor = self.process_group.start_program(SEQLINK_MONITOR, "run", "--config", config_path)
        wait_until(
            lambda: "listens on" in self.monitor.read_errors() or self.monitor.child.poll() is not None
        )
        return self.monitor.read_errors()

    def stop_monitor(self, signal_number=signal.SIGTERM):
        self.monitor.child.send_signal(signal_number)
        self.monitor.assert_exit_status(0 if signal_number == signal.SIGTERM else -signal_number)

    def put_value(self, key, value="value"):
        self.run_json("kv", "put", key, value, "--timeout=100")

    def write_in_one_run(self, key, value="value", signal_number=signal.SIGTERM):
        assert "quarantined" not in self.start_monitor()
        self.put_value(key, value)
        self.stop_monitor(signal_number)

    def assert_serves_keys(self, expected_keys):
        assert "quarantined" not in self.start_monitor()
        entries = self.run_json("kv", "list", "--timeout=100")["entries"]
        assert [entry["key"] for entry in entries] == expected_keys
        self.stop_monitor()

    def assert_quarantines(self, expected_reason):
        errors = self.start_monitor()
        assert "quarantined" in errors
        assert expected_reason in errors
        self.stop_monitor()

    def list_segments(self):
        return sorted(find_volume(self.data_directory).glob("db-1/*.log"))


@pytest.fixture
def cluster(process_group, tmp_path):
    return Cluster(process_group, tmp_path / "cluster")


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def extract_released_disks(directory, release="0.3.0"):
    with tarfile.open(SOURCE_DIRECTORY / f"tests/integration/upgrade/fixtures/{release}.tar.xz") as archive:
        archive.extractall(directory)
    return directory


def truncate_before(path, text):
    os.truncate(path, path.read_bytes().index(text))


@pytest.fixture
def pool(cluster, tmp_path, mount_volume):
    """Moves the disk to a thin volume with provisioned metadata, so only the writeback of data can fail."""
    if not shutil.which("mkfs.ext4"):
        pytest.skip("needs mkfs.ext4")
    pool = tmp_path / "pool"
    pool.mkdir()
    mount_volume("-t", "tmpfs", "-o", "size=32m", "tmpfs", pool)
    run_program("truncate", "-s", "120M", pool / "volume")
    run_program("mkfs.ext4", "-q", "-b", "4096", "-N", "256", "-J", "size=4", pool / "volume")
    run_program("fallocate", "-l", "6M", pool / "volume")
    cluster.data_directory.rename(tmp_path / "initial")
    cluster.data_directory.mkdir()
    mount_volume("-o", "loop", pool / "volume", cluster.data_directory)
    shutil.copytree(tmp_path / "initial", cluster.data_directory, dirs_exist_ok=True)
    return pool


def fill_file_system(path):
    with path.open("wb") as filler:
        subprocess.run(["cat", "/dev/zero"], stdout=filler, stderr=subprocess.DEVNULL)


@needs_root
def test_monitor_starts_after_the_writeback_of_its_unsynced_files_failed(cluster, pool):
    cluster.write_in_one_run("key")
    fill_file_system(pool / "filler")
    for path in find_volume(cluster.data_directory).glob("db-*/LAST_*"):
        contents = path.read_bytes()
        path.unlink()
        with path.open("wb", buffering=0) as file:
            file.write(contents.ljust(8 << 20, b"\0"))
            with pytest.raises(OSError, match=r"No space left|Input/output error"):
                os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    (pool / "filler").unlink()
    assert "listens on" in cluster.start_monitor()
    cluster.put_value("later")


@needs_root
def test_write_whose_fdatasync_failed_is_not_taken_from_the_page_cache(cluster, pool, mount_volume):
    cluster.start_monitor()
    cluster.put_value("before")

    fill_file_system(pool / "filler")
    command = [SEQLINK, "kv", "put", "failed", "--file=-", "--timeout=3", "--directory", cluster.directory]

    def write_until_exit():
        subprocess.run(command, input=b"x" * (8 << 20), capture_output=True)
        return cluster.monitor.child.poll() is not None

    wait_until(write_until_exit)
    cluster.monitor.assert_exit_status(1)
    assert "fdatasync" in cluster.monitor.read_errors()
    (pool / "filler").unlink()

    cluster.write_in_one_run("later", signal_number=signal.SIGKILL)
    run_program("umount", cluster.data_directory)
    mount_volume("-o", "loop", pool / "volume", cluster.data_directory)
    cluster.assert_serves_keys(["before", "later"])


@needs_root
def test_periodic_verification_reads_past_the_page_cache(cluster, pool):
    config_path = cluster.directory / "monitor.0/seqlink.toml"
    config_path.write_text(config_path.read_text() + "\n[monitor]\ndisk_verification_interval_s = 1\n")
    cluster.write_in_one_run("key", "cached-value")
    cluster.start_monitor()
    wait_until(lambda: "verified the disk" in cluster.monitor.read_errors())
    with (pool / "volume").open("r+b") as volume:
        for match in re.finditer(b"cached-value", volume.read()):
            os.pwrite(volume.fileno(), b"C", match.start())
    wait_until(lambda: "the disk is damaged" in cluster.monitor.read_errors())
    cluster.put_value("later")


def test_gap_in_the_log_below_the_store_costs_nothing(cluster, tmp_path):
    for key in ("first", "second", "third"):
        cluster.write_in_one_run(key)
    cluster.write_in_one_run("unflushed", signal_number=signal.SIGKILL)
    truncate_before(cluster.list_segments()[2], b"second")
    assert cluster.run_offline("backup", "--output", tmp_path / "backup").returncode == 0
    cluster.assert_quarantines("lacks a write")
    for _ in range(2):
        cluster.assert_serves_keys(["first", "second", "third", "unflushed"])


@pytest.mark.parametrize("damage_file", [Path.unlink, lambda path: os.truncate(path, 5000)])
def test_missing_or_truncated_blob_file_is_quarantined(cluster, damage_file):
    cluster.write_in_one_run("key", "x" * 10000)
    (blob_path,) = find_volume(cluster.data_directory).glob("db-2/*.blob")
    damage_file(blob_path)
    cluster.assert_quarantines(blob_path.name)
    cluster.assert_serves_keys(["key"])


END_DAMAGES = [Path.unlink, lambda path: os.truncate(path, 0), lambda path: truncate_before(path, b"second")]


@pytest.mark.parametrize("damage_file", END_DAMAGES)
def test_lost_end_of_the_log_is_quarantined_until_the_operator_accepts_it(cluster, tmp_path, damage_file):
    cluster.write_in_one_run("first")
    cluster.write_in_one_run("second", signal_number=signal.SIGKILL)
    damage_file(cluster.list_segments()[-1])
    assert cluster.run_offline("backup", "--output", tmp_path / "backup").returncode == 1
    cluster.assert_quarantines("LAST_WRITE")
    assert cluster.run_offline("reinstate").returncode == 0
    cluster.assert_serves_keys(["first"])


@pytest.mark.parametrize("damage_file", END_DAMAGES)
def test_lost_end_of_the_log_costs_nothing_if_the_store_holds_it(cluster, damage_file):
    cluster.start_monitor()
    cluster.put_value("first")
    # Otherwise that entry can follow the second put, and be logged but not applied at the stop.
    wait_until(lambda: cluster.run_json("status", "--wait=100")["feature_version"] > 1)
    cluster.stop_monitor()
    cluster.write_in_one_run("second")
    damage_file(cluster.list_segments()[-1])
    cluster.assert_quarantines("LAST_WRITE")
    cluster.assert_serves_keys(["first", "second"])


@pytest.mark.parametrize(
    "missing_names", [["db-1"], ["db-1", "db-2"], ["db-2", "superblock", "SUPERBLOCK_COPY"]]
)
def test_missing_database_can_be_copied_back_and_reinstated(cluster, tmp_path, missing_names):
    cluster.write_in_one_run("key")
    for name in missing_names:
        (find_volume(cluster.data_directory) / name).rename(tmp_path / name)
    cluster.assert_quarantines("")
    for path in tmp_path.glob("db-*"):
        shutil.copytree(path, find_volume(cluster.data_directory) / path.name, dirs_exist_ok=True)
    assert cluster.run_offline("reinstate").returncode == 0
    cluster.assert_serves_keys(["key"])


@needs_root
def test_leftover_store_is_deleted_on_a_full_disk(cluster, tmp_path, mount_volume):
    cluster.write_in_one_run("key")
    cluster.data_directory.rename(tmp_path / "initial")
    cluster.data_directory.mkdir()
    mount_volume("-t", "tmpfs", "-o", "size=128m", "tmpfs", cluster.data_directory)
    shutil.copytree(tmp_path / "initial", cluster.data_directory, dirs_exist_ok=True)
    (find_volume(cluster.data_directory) / "db-3").mkdir()
    fill_file_system(find_volume(cluster.data_directory) / "db-3/load-1.table")
    assert "listens on" in cluster.start_monitor()
    cluster.put_value("later")


def test_backup_follows_a_link_and_refuses_a_special_file(cluster, tmp_path):
    (tmp_path / "target").write_text("earlier backup")
    (tmp_path / "link").symlink_to("target")
    assert cluster.run_offline("backup", "--output", tmp_path / "link").returncode == 0
    assert (tmp_path / "link").is_symlink()
    assert (tmp_path / "target").read_bytes().startswith(b"seqlink-backup")

    os.mkfifo(tmp_path / "fifo")
    (tmp_path / "dangling").symlink_to("unmounted/target")
    (tmp_path / "inside").symlink_to(cluster.data_directory / "superblock")
    for name in ("fifo", "dangling", "inside", "unmounted/target"):
        assert cluster.run_offline("backup", "--output", tmp_path / name).returncode == 1, name
    assert (tmp_path / "fifo").is_fifo()
    assert not (tmp_path / "unmounted").exists()


@needs_root
def test_killed_run_of_root_leaves_only_files_of_the_owner(cluster, tmp_path):
    run_program("chown", "-R", "4321:4322", cluster.data_directory)
    cluster.write_in_one_run("key", signal_number=signal.SIGKILL)
    owners = {(path.stat().st_uid, path.stat().st_gid) for path in cluster.data_directory.rglob("*")}
    assert owners == {(4321, 4322)}
    assert cluster.run_offline("backup", "--output", tmp_path / "backup").returncode == 0
    assert (tmp_path / "backup").stat().st_uid == 0


@needs_root
def test_directory_that_root_creates_belongs_to_the_owner_of_its_parent(cluster):
    shutil.rmtree(cluster.data_directory)
    os.chown(cluster.data_directory.parent, 4321, 4322)
    assert (
        cluster.run_offline("init", "--name=monitor.0", "--monitor=monitor.0=127.0.0.1:7100").returncode == 0
    )
    paths = [cluster.data_directory, *cluster.data_directory.rglob("*")]
    assert {(path.stat().st_uid, path.stat().st_gid) for path in paths} == {(4321, 4322)}


def test_closed_standard_streams_are_not_replaced_by_files_of_the_disk(cluster):
    config_path = cluster.directory / "monitor.0/seqlink.toml"
    script = 'exec "$0" run --config "$1" <&- >&- 2>&-'
    monitor = cluster.process_group.start_program("sh", "-c", script, SEQLINK_MONITOR, config_path)
    cluster.put_value("key")
    for descriptor in range(3):
        assert os.readlink(f"/proc/{monitor.child.pid}/fd/{descriptor}") == "/dev/null"


def test_failed_output_of_an_offline_command_is_an_error(cluster, tmp_path):
    command = [SEQLINK_MONITOR, "backup", "--data-directory", cluster.data_directory, "--output=backup"]
    with Path("/dev/full").open("wb") as output:
        result = subprocess.run(command, cwd=tmp_path, stdout=output, stderr=subprocess.PIPE, text=True)
    assert result.returncode == 1
    assert "write standard output" in result.stderr


def test_only_monitor_confirms_no_write_before_the_end_record_is_durable(cluster):
    cluster.write_in_one_run("key")
    # This file accepts each write, and fails each fdatasync.
    last_write_path = find_volume(cluster.data_directory) / "db-1/LAST_WRITE"
    last_write_path.unlink(missing_ok=True)
    last_write_path.symlink_to("/dev/null")
    cluster.start_monitor()
    cluster.monitor.assert_exit_status(1)
    assert re.search(r"sync \S+/db-1/LAST_WRITE", cluster.monitor.read_errors())


def test_used_released_disk_copied_over_another_is_refused(cluster, tmp_path):
    fixtures = extract_released_disks(tmp_path / "fixtures")
    shutil.rmtree(cluster.data_directory)
    shutil.copytree(fixtures / "killed/monitor.0", cluster.data_directory)
    assert cluster.run_offline("dump").returncode == 0
    shutil.copytree(fixtures / "clean/monitor.1", cluster.data_directory, dirs_exist_ok=True)
    assert "copied over another" in cluster.run_offline("dump").stderr


def test_backup_distrusts_a_last_batch_that_a_lost_page_cache_has_outdated(cluster, tmp_path):
    cluster.start_monitor()
    last_batch_path = find_volume(cluster.data_directory) / "db-2/LAST_BATCH"
    cluster.put_value("first")
    outdated_record = last_batch_path.read_bytes()
    cluster.put_value("second")
    cluster.stop_monitor(signal.SIGKILL)
    last_batch_path.write_bytes(outdated_record)
    result = cluster.run_offline("backup", "--output", tmp_path / "backup")
    # An idle monitor soon settles its last entry, and the backup is then complete.
    if result.returncode == 0:
        assert b"second" in (tmp_path / "backup").read_bytes()
    else:
        assert "--uncommitted" in result.stderr


def flip_bit_in_log(data_directory, text):
    [path] = [path for path in find_volume(data_directory).glob("db-1/*.log") if text in path.read_bytes()]
    path.write_bytes(path.read_bytes().replace(text, bytes([text[0] ^ 1]) + text[1:]))


def test_damaged_earlier_segment_on_every_monitor_loses_no_key_that_the_stores_hold(process_group, tmp_path):
    directory = tmp_path / "cluster"
    monitors = process_group.start_monitors(directory)
    for key in ("first", "second", "third"):
        run_program(SEQLINK, "kv", "put", key, "value", "--timeout=100", "--directory", directory)
        run_program(SEQLINK, "status", "--wait=100", "--directory", directory)
        for monitor in monitors:
            monitor.child.terminate()
            monitor.assert_exit_status(0)
        if key == "second":
            for data_directory in directory.glob("monitor.*/data"):
                flip_bit_in_log(data_directory, b"first")
        monitors = [process_group.start_program(*monitor.child.args) for monitor in monitors]
        for monitor in monitors:
            wait_until(lambda monitor=monitor: "listens on" in monitor.read_errors())
            assert ("quarantined" in monitor.read_errors()) == (key == "second")
    output = run_program(SEQLINK, "kv", "list", "--json", "--timeout=100", "--directory", directory)
    assert [entry["key"] for entry in json.loads(output)["entries"]] == ["first", "second", "third"]


def test_damaged_earlier_segment_is_quarantined_if_the_store_lacks_its_entries(cluster):
    for key in ("first", "second"):
        cluster.write_in_one_run(key, signal_number=signal.SIGKILL)
    flip_bit_in_log(cluster.data_directory, b"first")
    cluster.assert_quarantines("checksum mismatch")


# The damaged writes could hold a later vote than any intact one.
def test_damaged_segment_is_quarantined_if_only_an_empty_one_follows(cluster):
    cluster.write_in_one_run("first")
    flip_bit_in_log(cluster.data_directory, b"first")
    (find_volume(cluster.data_directory) / "db-1/000000000003.log").touch(exist_ok=False)
    cluster.assert_quarantines("checksum mismatch")


# The gap is what a failed fdatasync and a later power loss leave on a disk of release 0.3.0.
def test_gap_in_the_log_above_the_store_keeps_the_prefix(cluster):
    cluster.write_in_one_run("first")
    for key in ("second", "third"):
        cluster.write_in_one_run(key, signal_number=signal.SIGKILL)
    truncate_before(cluster.list_segments()[2], b"second")
    cluster.assert_quarantines("lacks a write")
    assert cluster.run_offline("reinstate").returncode == 0
    cluster.assert_serves_keys(["first"])
    assert b"third".hex() in cluster.run_offline("dump-log", "--archive=1").stdout
