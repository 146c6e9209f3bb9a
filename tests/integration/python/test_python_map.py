"""Map values, the map's history and ClusterClient, from Python and from the seqlink command."""

import json
import os
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest
import seqlink
from processes import BINARY_DIRECTORY, SEQLINK, TIMEOUT_SECONDS, ProcessGroup, run_program, wait_until

READ_HEADER = (1).to_bytes(32, "little")  # Of examples/object_store.


def create_monitor_client(directory: Path) -> seqlink.MonitorClient:
    return seqlink.MonitorClient(directory / "admin.0/seqlink.toml", request_timeout=TIMEOUT_SECONDS)


def run_json(directory: Path, *arguments: str | Path, expected_status: int = 0) -> Any:
    command: list[str | Path] = [
        SEQLINK,
        *arguments,
        "--json",
        f"--timeout={TIMEOUT_SECONDS}",
        "-d",
        directory,
    ]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == expected_status, result.stderr
    return json.loads(result.stdout)


def test_cluster_client_follows_the_map_and_reaches_a_daemon_by_name(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    directory = tmp_path / "cluster"
    process_group.start_monitors(directory, daemon_count=1)
    monitors = create_monitor_client(directory)
    with monitors, seqlink.ClusterClient(directory / "admin.0/seqlink.toml") as client:
        client.wait_for_map(TIMEOUT_SECONDS)
        assert client.find_daemon("daemon.0") is None
        client.get_monitor_client().put_value("key", "shared")
        entry = monitors.get_value("key")
        assert entry is not None
        assert entry.value == b"shared"
        with pytest.raises(TimeoutError, match="map epoch 1"):
            client.wait_for_map(0, min_epoch=1)
        client.open_session("daemon.0").send(b"", header=b"seqlink.sessions.v1")
        process_group.start_program(
            BINARY_DIRECTORY / "seqlink-load", "--config", directory / "daemon.0/seqlink.toml"
        )
        assert isinstance(client.receive(TIMEOUT_SECONDS), seqlink.Delivery)
        client.open_session("daemon.0").flush(TIMEOUT_SECONDS)
        wait_until(lambda: client.get_map().daemons[0].is_available)
        assert client.get_map().daemons[0].unresponsive_cause is None
        history = run_program(SEQLINK, "map", "history", f"--timeout={TIMEOUT_SECONDS}", "-d", directory)
        assert "unresponsive (connecting)" in history

        retirement_epoch = monitors.retire_daemons(["daemon.0"])
        assert not monitors.set_map_value("placement", "old", expected_map_epoch=retirement_epoch - 1)
        epoch = monitors.set_map_value("placement", b"\x00\xff", expected_map_epoch=retirement_epoch).epoch
        client.wait_for_map(TIMEOUT_SECONDS, min_epoch=epoch)
        cluster_map = client.get_map()
        assert [daemon.state for daemon in cluster_map.daemons] == ["retired"]
        assert [(value.value, value.epoch) for value in cluster_map.values] == [(b"\x00\xff", epoch)]

        client.wait_for_map(
            TIMEOUT_SECONDS, min_epoch=run_json(directory, "daemon", "remove", "daemon.0")["epoch"]
        )
        changes = client.list_map_changes(retirement_epoch, TIMEOUT_SECONDS)
        assert [(len(change.values), change.removed_daemons) for change in changes] == [
            (1, []),
            (0, ["daemon.0"]),
        ]
    with pytest.raises(seqlink.ClosedError):
        client.wait_for_map()


def test_values_of_the_command_survive_a_backup_and_a_restore(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    directory = tmp_path / "cluster"
    process_group.start_monitors(directory)
    (tmp_path / "table").write_bytes(b"\xff" * 100_000)
    run_json(directory, "map", "set", "placement", "--file", tmp_path / "table", "--if-value-epoch=0")
    run_json(directory, "map", "set", "placement", "text", "--if-value-epoch=0", expected_status=1)
    run_json(directory, "map", "set", "other", "text", "--if-map-epoch=1")
    assert run_json(directory, "map", "get", "other")["value"] == "text"
    run_json(directory, "map", "delete", "other")
    assert run_json(directory, "map", "get", "other", expected_status=1)["error"]["code"] == "not_found"
    changes = run_json(directory, "map", "history", "--after=1")["changes"]
    assert [(change["epoch"], change["values"][0]["is_deleted"]) for change in changes] == [
        (2, False),
        (3, True),
    ]

    run_json(directory, "backup", "--output", tmp_path / "backup")
    restored = tmp_path / "restored"
    run_program(
        SEQLINK,
        "cluster",
        "init",
        "-d",
        restored,
        "--monitors=1",
        "--daemons=0",
        "--restore",
        tmp_path / "backup",
    )
    process_group.start_program(
        BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", restored / "monitor.0/seqlink.toml"
    )
    with create_monitor_client(restored) as monitors:
        assert [(value.key, value.value) for value in monitors.get_map().values] == [
            ("placement", b"\xff" * 100_000)
        ]
        assert not monitors.set_map_value("placement", "text", expected_value_epoch=1)
        with pytest.raises(seqlink.Error, match="after_epoch is 1"):
            monitors.list_map_changes(1)


def test_python_client_is_fenced_by_the_command_and_the_entry_survives_a_restore(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    directory = tmp_path / "cluster"
    process_group.start_monitors(directory, daemon_count=1)
    run_program(SEQLINK, "cluster", "issue", "-d", directory, "client.0")
    config_path = directory / "client.0/seqlink.toml"
    daemon_config_path = directory / "daemon.0/seqlink.toml"
    process_group.start_program(BINARY_DIRECTORY / "object_store", "serve", daemon_config_path, "daemon.0")
    monitors = seqlink.MonitorClient(config_path, request_timeout=TIMEOUT_SECONDS)
    successor = seqlink.ClusterClient(config_path, client_index=1)
    with monitors, successor, seqlink.ClusterClient(config_path) as client:
        client_id = client.client_id
        assert monitors.client_id == client_id != successor.client_id
        with pytest.raises(seqlink.Error, match="blocklist:client.0@"):
            monitors.blocklist_client(successor.client_id)
        assert run_json(directory, "blocklist", "add", "client.0", expected_status=2)["error"]
        incomplete_peer_name = client_id.replace("@", "#")
        assert run_json(directory, "blocklist", "add", incomplete_peer_name, expected_status=2)["error"]

        epoch = run_json(directory, "blocklist", "add", client_id, "--duration=600")["epoch"]
        session = successor.open_session("daemon.0")
        session.call(
            b"", header=READ_HEADER, metadata=b"object", min_map_epoch=epoch, timeout=TIMEOUT_SECONDS
        )
        with pytest.raises(seqlink.FencedError):
            client.open_session("daemon.0").call(b"", timeout=TIMEOUT_SECONDS)
        with pytest.raises(seqlink.FencedError):
            monitors.put_value("client.0/key", "stale")
        client.wait_for_map(TIMEOUT_SECONDS, min_epoch=epoch)
        assert client.is_blocklisted(client_id)
        assert [(entry.client_id, entry.duration) for entry in monitors.list_blocklist()] == [
            (client_id, 600)
        ]

    run_json(directory, "backup", "--output", tmp_path / "backup")
    restored = tmp_path / "restored"
    run_program(
        SEQLINK,
        "cluster",
        "init",
        "-d",
        restored,
        "--monitors=1",
        "--daemons=0",
        "--restore",
        tmp_path / "backup",
    )
    process_group.start_program(
        BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", restored / "monitor.0/seqlink.toml"
    )
    assert [entry["client_id"] for entry in run_json(restored, "blocklist", "list")["blocklist"]] == [
        client_id
    ]
    epoch = run_json(restored, "blocklist", "remove", client_id)["epoch"]
    assert run_json(restored, "map", "history")["changes"][-1]["blocklist"] == [
        {"client_id": client_id, "epoch": epoch, "duration_s": 0}
    ]


def test_c_daemon_answers_the_calls_that_precede_its_sigterm(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    directory = tmp_path / "cluster"
    process_group.start_monitors(directory, daemon_count=1)
    run_program(SEQLINK, "cluster", "issue", "-d", directory, "client.0")
    with (directory / "daemon.0/seqlink.toml").open("a") as config_file:
        config_file.write(f"\n[daemon]\ndrain_timeout_s = {TIMEOUT_SECONDS}\n")
    daemon = process_group.start_program(BINARY_DIRECTORY / "c_echo", directory / "daemon.0/seqlink.toml")
    with seqlink.ClusterClient(directory / "client.0/seqlink.toml") as client:
        session = client.open_session("daemon.0")
        session.call(b"first", timeout=TIMEOUT_SECONDS)
        # The daemon finds the signal before these calls.
        daemon.child.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, daemon.child.pid, os.WSTOPPED)
        daemon.child.send_signal(signal.SIGTERM)
        for index in range(20):
            session.start_call(bytes([index]), timeout=TIMEOUT_SECONDS)
        daemon.child.send_signal(signal.SIGCONT)
        for index in range(20):
            result = client.receive(TIMEOUT_SECONDS)
            assert isinstance(result, seqlink.CallResult)
            assert result.reply is not None
            assert bytes(result.reply.payload) == bytes([index])
        daemon.assert_exit_status(0)
