"""What needs an upgrade from release 0.4.0, whose installation prefix is SEQLINK_PREVIOUS_RELEASE."""

import subprocess

import pytest
from previous_release import PREVIOUS_DIRECTORY, Cluster, needs_previous_release
from processes import BINARY_DIRECTORY, wait_until

pytestmark = needs_previous_release


def test_recovery_needs_upgraded_programs_and_the_missing_monitor_rejoins_after_its_upgrade(
    process_group, tmp_path
):
    cluster = Cluster(process_group, tmp_path / "cluster", 3)
    cluster.stop_monitor(2)
    cluster.wipe_disk(0)
    cluster.start_monitor(0, BINARY_DIRECTORY)
    cluster.start_monitor(1, PREVIOUS_DIRECTORY)
    wait_until(lambda: "upgrade it before a recovery" in cluster.run_recovery(BINARY_DIRECTORY).stderr)
    cluster.start_monitor(1, BINARY_DIRECTORY)
    wait_until(lambda: "upgrade the seqlink command" in cluster.run_recovery(PREVIOUS_DIRECTORY).stderr)
    wait_until(lambda: cluster.run_recovery(BINARY_DIRECTORY).returncode == 0)
    cluster.increment_counter()

    cluster.start_monitor(2, PREVIOUS_DIRECTORY)
    wait_until(lambda: "version 4 is not the supported" in cluster.monitors[2].read_errors())
    cluster.increment_counter()
    cluster.start_monitor(2, BINARY_DIRECTORY)
    cluster.wait_for_health()
    cluster.increment_counter()


def test_online_backup_needs_one_upgraded_monitor(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 3)
    command = [
        BINARY_DIRECTORY / "seqlink",
        "backup",
        "--output",
        tmp_path / "backup",
        "-d",
        cluster.directory,
    ]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2
    assert result.stderr.count("has no online backup, so upgrade it") == 3
    assert not (tmp_path / "backup").exists()
    cluster.start_monitor(0, BINARY_DIRECTORY)
    cluster.wait_for_health()
    assert cluster.run_json(BINARY_DIRECTORY, *command[1:4])["version"] >= cluster.version


@pytest.mark.parametrize("value_bytes", [1, 100_000])
def test_transactions_and_leases_wait_for_the_last_upgraded_monitor(process_group, tmp_path, value_bytes):
    cluster = Cluster(process_group, tmp_path / "cluster", 3)
    arguments = ["kv", "transaction", "--if-absent", "key", "--put", "key", "v" * value_bytes]
    for index in range(3):
        for refused in (
            arguments,
            ["lease", "grant", "10"],
            ["lease", "renew", "1"],
            ["lock", "key"],
            ["events"],
        ):
            command = [BINARY_DIRECTORY / "seqlink", *refused, "-d", cluster.directory]
            errors = subprocess.run(command, capture_output=True, text=True).stderr
            assert "transactions are disabled until" in errors
            assert "may or may not" not in errors
        cluster.start_monitor(index, BINARY_DIRECTORY)
        cluster.wait_for_health()
    assert cluster.run_json(BINARY_DIRECTORY, *arguments)["is_applied"]


def test_daemons_of_both_releases_follow_the_map_and_values_wait_for_the_last_monitor(
    process_group, tmp_path
):
    cluster = Cluster(process_group, tmp_path / "cluster", 3, daemon_count=2)
    for index, directory in enumerate([PREVIOUS_DIRECTORY, BINARY_DIRECTORY]):
        config_path = cluster.directory / f"daemon.{index}/seqlink.toml"
        process_group.start_program(directory / "seqlink-load", "--config", config_path)

    def mark_down_and_wait_for_recovery():
        cluster.run_json(PREVIOUS_DIRECTORY, "status", "--wait=100", "--daemons=2")
        cluster.run_json(PREVIOUS_DIRECTORY, "daemon", "down", "daemon.0", "daemon.1", "--timeout=100")
        cluster.wait_for_health()

    arguments = ["map", "set", "placement", "v" * 100_000]
    command = [BINARY_DIRECTORY / "seqlink", *arguments, "-d", cluster.directory]
    for index in range(3):
        assert "are disabled until" in subprocess.run(command, capture_output=True, text=True).stderr
        mark_down_and_wait_for_recovery()
        cluster.start_monitor(index, BINARY_DIRECTORY)
        cluster.wait_for_health()
    assert cluster.run_json(BINARY_DIRECTORY, *arguments)["is_applied"]
    mark_down_and_wait_for_recovery()
    assert cluster.run_json(BINARY_DIRECTORY, "map", "history")["changes"][0]["epoch"] == 1
    events = cluster.run_json(BINARY_DIRECTORY, "events")["events"]
    changes = [(event["kind"], event["change"]) for event in events if event["actor"]]
    assert changes == [("map_value", "set"), ("daemon", "down")]
    cluster.run_json(BINARY_DIRECTORY, "quota", "set", "*", "--max-sessions=4")
    mark_down_and_wait_for_recovery()
    assert cluster.run_json(BINARY_DIRECTORY, "slow-calls", "daemon.1")["threshold_ms"] == 100
    command = [BINARY_DIRECTORY / "seqlink", "slow-calls", "daemon.0", "-d", cluster.directory]
    assert "upgrade it" in subprocess.run(command, capture_output=True, text=True).stderr


def test_blocklist_waits_for_the_last_daemon_and_keeps_an_old_one_from_booting(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 3, daemon_count=1)
    arguments = ["blocklist", "add", "client.0@0123456789abcdef"]

    def start_daemon(directory):
        config_path = cluster.directory / "daemon.0/seqlink.toml"
        return process_group.start_program(directory / "seqlink-load", "--config", config_path)

    def try_fence():
        command = [BINARY_DIRECTORY / "seqlink", *arguments, "-d", cluster.directory]
        return subprocess.run(command, capture_output=True, text=True)

    daemon = start_daemon(PREVIOUS_DIRECTORY)
    cluster.run_json(PREVIOUS_DIRECTORY, "status", "--wait=100", "--daemons=1")
    for index in range(3):
        assert "are disabled until" in try_fence().stderr
        cluster.start_monitor(index, BINARY_DIRECTORY)
        cluster.wait_for_health()
    wait_until(lambda: "upgrade or retire daemon.0" in try_fence().stderr)
    daemon.kill_process()
    daemon = start_daemon(BINARY_DIRECTORY)
    wait_until(lambda: try_fence().returncode == 0)

    daemon.kill_process()
    start_daemon(PREVIOUS_DIRECTORY)
    wait_until(
        lambda: any("daemon.0 cannot boot" in monitor.read_errors() for monitor in cluster.monitors.values())
    )
    assert cluster.run_json(BINARY_DIRECTORY, "daemon", "list")["daemons"][0]["version"] != "0.4.0"
    cluster.run_json(BINARY_DIRECTORY, "blocklist", "remove", arguments[-1])
    wait_until(
        lambda: cluster.run_json(BINARY_DIRECTORY, "daemon", "list")["daemons"][0]["version"] == "0.4.0"
    )


def test_clients_of_the_previous_release_are_fenced_by_their_shared_id(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster", 1, daemon_count=1)
    cluster.start_monitor(0, BINARY_DIRECTORY)
    config_path = cluster.directory / "daemon.0/seqlink.toml"
    process_group.start_program(BINARY_DIRECTORY / "seqlink-load", "--config", config_path)
    cluster.run_json(BINARY_DIRECTORY, "status", "--wait=100", "--daemons=1")
    cluster.run_json(PREVIOUS_DIRECTORY, "sessions", "daemon.0")

    def run_old_client(*arguments):
        command = [PREVIOUS_DIRECTORY / "seqlink", *arguments, "-d", cluster.directory]
        return subprocess.run(command, capture_output=True, text=True)

    fence = cluster.run_json(BINARY_DIRECTORY, "blocklist", "add", "admin.0@0000000000000000")
    assert fence["client_id"] == "admin.0@0000000000000000"
    assert "is on the blocklist" in run_old_client("kv", "put", "counter", "stale").stderr
    wait_until(lambda: run_old_client("sessions", "daemon.0", "--timeout=1").returncode != 0)
    cluster.run_json(BINARY_DIRECTORY, "sessions", "daemon.0")
    cluster.run_json(BINARY_DIRECTORY, "blocklist", "remove", fence["client_id"])
    cluster.increment_counter()
    cluster.run_json(PREVIOUS_DIRECTORY, "sessions", "daemon.0", "--timeout=100")
