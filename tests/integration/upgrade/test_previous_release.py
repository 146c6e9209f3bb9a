"""Monitors and clients of this build beside those of the previous release.

SEQLINK_PREVIOUS_RELEASE names the installation prefix of that release. Without it, the tests are skipped.
"""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from previous_release import PREVIOUS_DIRECTORY, Cluster, needs_previous_release
from processes import BINARY_DIRECTORY, wait_until

pytestmark = needs_previous_release


@pytest.mark.parametrize(("monitor_count", "down_count"), [(3, 0), (5, 1)])
def test_rolling_upgrade_loses_no_write_of_an_old_client(process_group, tmp_path, monitor_count, down_count):
    cluster = Cluster(process_group, tmp_path / "cluster", monitor_count)
    for index in range(down_count):
        cluster.stop_monitor(monitor_count - 1 - index)
    is_finished = threading.Event()

    def write_continuously():
        while not is_finished.is_set():
            cluster.increment_counter()

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_continuously)
        try:
            for index in range(monitor_count):
                cluster.start_monitor(index, BINARY_DIRECTORY)
                cluster.wait_for_health()
                wait_until(lambda count=cluster.count: cluster.count > count + 1 or writer.done())
        finally:
            is_finished.set()
        writer.result()
    assert cluster.run_json(BINARY_DIRECTORY, "kv", "get", "counter")["value"] == str(cluster.count)


def test_watches_of_both_releases_get_every_change_during_an_upgrade(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 3)
    arguments = ["kv", "watch", "counter", f"--after-version={cluster.version}", "--limit=12", "--json"]
    watchers = [
        process_group.start_program(directory / "seqlink", *arguments, "-d", cluster.directory)
        for directory in (PREVIOUS_DIRECTORY, BINARY_DIRECTORY)
    ]
    for upgraded_index in (None, 0, 1, 2):
        if upgraded_index is not None:
            cluster.start_monitor(upgraded_index, BINARY_DIRECTORY)
            cluster.wait_for_health()
        for _ in range(3):
            cluster.increment_counter()
    for watcher in watchers:
        watcher.assert_exit_status(0)
        values = [int(json.loads(line)["value"]) for line in watcher.read_output().splitlines()]
        assert values == list(range(2, 14))


def test_take_over_is_refused_until_every_monitor_and_daemon_is_upgraded(process_group, tmp_path):
    seqlink = pytest.importorskip("seqlink")
    cluster = Cluster(process_group, tmp_path / "cluster", 3, daemon_count=1)
    daemon_arguments = ("--config", cluster.directory / "daemon.0/seqlink.toml")
    daemon = process_group.start_program(PREVIOUS_DIRECTORY / "seqlink-load", *daemon_arguments)
    with seqlink.MonitorClient(cluster.directory / "admin.0/seqlink.toml", request_timeout=100) as monitors:
        wait_until(monitors.list_daemons)
        for index in range(3):
            with pytest.raises(seqlink.UnavailableError, match=r"release 0\.6\.0 on every monitor"):
                monitors.take_over_locks(["lock"])
            cluster.start_monitor(index, BINARY_DIRECTORY)
            cluster.wait_for_health()
        with pytest.raises(seqlink.UnavailableError, match=r"upgrade or retire daemon\.0"):
            monitors.take_over_locks(["lock"])
        daemon.child.terminate()
        daemon.assert_exit_status(0)
        process_group.start_program(BINARY_DIRECTORY / "seqlink-load", *daemon_arguments)
        wait_until(lambda: not monitors.list_daemons()[0].version.startswith("0.5."))
        monitors.put_value(
            "lock.writer", "1 client.0@0000000000000001"
        )  # As the previous release's guide does.
        _, epoch = monitors.take_over_locks(["lock"])
        assert [entry.epoch for entry in monitors.list_blocklist()] == [epoch]


def test_history_of_the_previous_release_upgrades_and_takes_back_its_missing_monitor(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 3)
    cluster.stop_monitor(2)
    cluster.wipe_disk(1)
    cluster.start_monitor(1, PREVIOUS_DIRECTORY)
    cluster.start_monitor(0, PREVIOUS_DIRECTORY)
    wait_until(lambda: cluster.run_recovery(PREVIOUS_DIRECTORY).returncode == 0)
    cluster.increment_counter()
    for index in [0, 2, 1]:
        cluster.start_monitor(index, BINARY_DIRECTORY)
        cluster.increment_counter()
        cluster.wait_for_health()


def test_minority_returns_to_the_previous_release_with_an_empty_disk(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 3)
    cluster.start_monitor(0, BINARY_DIRECTORY)
    cluster.wait_for_health()
    cluster.increment_counter()
    cluster.wipe_disk(0)
    cluster.start_monitor(0, PREVIOUS_DIRECTORY)
    cluster.wait_for_health(PREVIOUS_DIRECTORY)
    cluster.stop_monitor(1)
    cluster.increment_counter()
