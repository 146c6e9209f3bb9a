"""Beyond the fault budget, the last readable copy of a confirmed write stays on disk."""

import shutil
import signal

from processes import wait_until
from test_damaged_files import SEGMENT_PATTERN, Cluster, flip_bit
from volumes import remove_write_marker


def test_archive_outlasts_an_undetected_rollback_of_another_disk(process_group, tmp_path):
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
    segment.write_bytes(segment.read_bytes().partition(b"last-key")[0])
    # This creates a second archive, which is judged with the first and holds no lost write.
    shutil.copytree(cluster.get_volume(2) / "db-2", cluster.get_volume(0) / "db-9")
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
