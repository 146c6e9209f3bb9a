"""Beyond the fault budget, the last readable copy of a confirmed write stays on disk."""

import os
import shutil
import signal

import pytest
from processes import SEQLINK, run_program, wait_until
from test_damaged_files import SEGMENT_PATTERN, SEQLINK_MONITOR, Cluster, flip_bit
from volumes import remove_write_marker


# The log is cut either after later writes, or before the first record that shows "archived-key" as committed.
@pytest.mark.parametrize("cut_marker", [b"last-key", b"SQLG"])
def test_archive_outlasts_an_undetected_rollback_of_another_disk(process_group, tmp_path, cut_marker):
    cluster = Cluster(process_group, tmp_path / "cluster", 3)
    cluster.stop_monitors()
    data_directory = cluster.get_volume(1).parent
    shutil.copytree(data_directory, tmp_path / "copy")
    cluster.start_monitors([0, 1])
    for key in ("first-key", "archived-key", "next-key", "last-key"):
        cluster.put_value(key)
    cluster.stop_monitors(signal_number=signal.SIGKILL)
    shutil.rmtree(data_directory)
    (tmp_path / "copy").rename(data_directory)
    remove_write_marker(data_directory)
    cluster.flip_bit_in_log(0, b"first-key")
    segment = max(cluster.get_volume(0).glob(SEGMENT_PATTERN))
    contents = segment.read_bytes()
    segment.write_bytes(contents[: contents.index(cut_marker, contents.index(b"archived-key"))])
    # This creates a second archive, which is judged with the first and holds no lost write.
    shutil.copytree(cluster.get_volume(2) / "db-1", cluster.get_volume(0) / "db-9")
    cluster.start_monitors()
    wait_until(lambda: "deleted archive 9" in cluster.monitors[0].read_errors())
    cluster.stop_monitors()
    assert b"archived-key".hex() in cluster.run_offline(0, "dump-log", "--archive=1").stdout


def test_start_trims_no_log_before_it_has_verified_the_store(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 1)
    cluster.put_value("key", "damaged-value" * 1000)
    for number in range(4):
        cluster.put_value(f"large-{number}", "x" * (1 << 19))
    cluster.stop_monitors()
    [path] = cluster.get_volume(0).glob("db-*/*.blob")
    flip_bit(path, path.read_bytes().index(b"damaged-value"))
    # The log now exceeds its limit, as it does after it was kept for a damaged store or a lagging peer.
    with (cluster.directory / "monitor.0/seqlink.toml").open("a") as config_file:
        config_file.write("retained_log_mib = 1\n")
    cluster.start_monitors()
    monitor = cluster.monitors[0]
    wait_until(lambda: "trimmed the log" in monitor.read_errors())
    assert "rebuilding the store from the log" in monitor.read_errors()
    assert cluster.list_values() == cluster.values


def create_cluster_with_one_current_disk(process_group, directory):
    """The monitors are stopped. monitor.0 has "late-key", monitor.1 is empty, and monitor.2 lags."""
    cluster = Cluster(process_group, directory, 3)
    cluster.put_value("early-key")
    cluster.wait_until_healthy()
    cluster.stop_monitors([2])
    cluster.put_value("late-key", "late-value" * 1000)
    cluster.put_value("next-key")
    cluster.put_value("last-key")
    run_program(SEQLINK, "status", "--wait=100", "--timeout=1", "--allow-down=monitor.2", "-d", directory)
    cluster.stop_monitors()
    shutil.rmtree(cluster.get_volume(1).parent)
    return cluster


def test_failed_monitor_without_a_log_exports_its_store(process_group, tmp_path):
    cluster = create_cluster_with_one_current_disk(process_group, tmp_path / "cluster")
    cluster.start_monitors([1, 2])
    wait_until(lambda: cluster.run_command("monitor", "recover", "--yes").returncode == 0)
    shutil.rmtree(cluster.get_volume(0) / "db-1")
    cluster.start_monitors([0])
    wait_until(lambda: "stops serving" in cluster.monitors[0].read_errors())
    cluster.stop_monitors()
    arguments = ["backup", "--output", tmp_path / "backup"]
    assert "--uncommitted include" in cluster.run_offline(0, *arguments).stderr
    assert "list-archives" in cluster.run_offline(0, *arguments, "--uncommitted=include").stderr
    assert b"late-value" in (tmp_path / "backup").read_bytes()
    run_program(
        SEQLINK_MONITOR, "trust-disk", "--yes", "--config", cluster.directory / "monitor.0/seqlink.toml"
    )


def test_dump_log_prints_a_live_log_that_no_store_reaches(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 1, "retained_log_mib = 1")
    cluster.trim_logs()
    cluster.put_value("late-key")
    cluster.stop_monitors()
    shutil.rmtree(cluster.get_volume(0) / "db-2")
    assert b"late-key".hex() in cluster.run_offline(0, "dump-log").stdout
    result = cluster.run_offline(0, "backup", "--uncommitted=include", "--output", tmp_path / "backup")
    assert result.returncode == 1
    assert "dump-log" in result.stderr


def test_advice_ends_if_no_store_reaches_the_most_recent_log(process_group, tmp_path):
    cluster = create_cluster_with_one_current_disk(process_group, tmp_path / "cluster")
    shutil.rmtree(cluster.get_volume(0) / "db-2")
    cluster.flip_bit_in_log(0, b"late-key")
    cluster.start_monitors()
    wait_until(lambda: "reinstate" in cluster.run_command("monitor", "recover").stderr)
    assert cluster.follow_advice()
    assert list(cluster.list_values()) == ["early-key"]
    cluster.stop_monitors()
    assert b"next-key".hex() in cluster.run_offline(0, "dump-log", "--archive=1").stdout


def test_advice_ends_if_the_source_cannot_provide_its_damaged_store(process_group, tmp_path):
    cluster = create_cluster_with_one_current_disk(process_group, tmp_path / "cluster")
    shutil.rmtree(cluster.get_volume(0) / "db-1")
    [path] = cluster.get_volume(0).glob("db-*/*.blob")
    flip_bit(path, path.read_bytes().index(b"late-value"))
    cluster.start_monitors()

    def is_source_refused():
        result = cluster.run_command("monitor", "recover", "--yes")
        assert result.returncode == 3, result.stdout + result.stderr
        return "cannot provide its damaged store" in result.stderr

    wait_until(is_source_refused)
    wait_until(lambda: "move its data directory away" in cluster.run_command("status").stdout)
    cluster.stop_monitors([0])
    cluster.get_volume(0).parent.rename(tmp_path / "damaged")
    cluster.start_monitors([0])
    assert cluster.follow_advice()
    assert list(cluster.list_values()) == ["early-key"]


def test_recover_refuses_to_start_from_a_disk_without_any_entry(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 1, "retained_log_mib = 1")
    cluster.trim_logs()
    cluster.put_value("last-key")
    cluster.stop_monitors()
    for path in cluster.get_volume(0).glob("db-*/CURRENT"):  # Of the store and of the checkpoint.
        path.unlink()
    segment = max(cluster.get_volume(0).glob(SEGMENT_PATTERN))
    segment.write_bytes(segment.read_bytes().partition(b"last-key")[0])
    cluster.start_monitors()
    result = cluster.run_command("monitor", "recover", "--yes")
    assert result.returncode == 3
    wait_until(lambda: "restore a backup" in cluster.run_command("status").stdout)


def test_dump_prints_the_records_after_a_damaged_one(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 1)
    for key in ("before", "damaged", "following"):
        cluster.put_value(key, f"{key}-value" * 1000)
    cluster.stop_monitors()
    [path] = cluster.get_volume(0).glob("db-*/*.blob")
    flip_bit(path, path.read_bytes().index(b"damaged-value"))
    result = cluster.run_offline(0, "dump")
    assert result.returncode == 1
    assert b"before-value".hex() in result.stdout
    assert b"following-value".hex() in result.stdout


def test_dump_skips_only_the_damaged_block_of_a_table(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 1)
    values = [os.urandom(1000).hex() for _ in range(40)]
    for index, value in enumerate(values):
        cluster.put_value(f"key/{index:02}", value)
    cluster.stop_monitors()
    [path] = cluster.get_volume(0).glob("db-*/*.sst")
    flip_bit(path, path.read_bytes().index(values[20][1000:1016].encode()))
    output = cluster.run_offline(0, "dump").stdout
    missing_indexes = [index for index, value in enumerate(values) if value.encode().hex() not in output]
    assert 20 in missing_indexes
    assert set(missing_indexes) < set(range(10, 30))
