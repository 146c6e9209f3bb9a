"""The programs in examples/, as real processes."""

import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from processes import BINARY_DIRECTORY, SEQLINK, Process, ProcessGroup, run_program, wait_until


def test_hello_prints_the_reply(process_group: ProcessGroup, tmp_path: Path) -> None:
    hello = BINARY_DIRECTORY / "hello"
    run_program(SEQLINK, "credentials", tmp_path, "server", "client")
    server = process_group.start_program(hello, "server", tmp_path, "127.0.0.1:0", tmp_path / "data")
    assert run_program(hello, "client", tmp_path, server.wait_for_listen_address()) == "hello, world\n"
    server.assert_exit_status(0)


def test_epoll_server_handles_its_input_and_its_messages(process_group: ProcessGroup, tmp_path: Path) -> None:
    run_program(SEQLINK, "credentials", tmp_path, "server", "client")
    server = process_group.start_program(
        BINARY_DIRECTORY / "epoll_server", tmp_path, "127.0.0.1:0", tmp_path / "data"
    )
    address = server.wait_for_listen_address()
    server.write_input(b"welcome\n")
    server.wait_for_output_size(len(b"greeting: welcome\n"))
    assert run_program(BINARY_DIRECTORY / "hello", "client", tmp_path, address) == "welcome, world\n"
    server.close_input()
    server.assert_exit_status(0)


def test_replicated_log_repairs_a_restarted_replica(process_group: ProcessGroup, tmp_path: Path) -> None:
    process_group.start_monitors(tmp_path / "cluster", daemon_count=3)
    # The second half of the log is four times this queue limit, so the primary meets backpressure.
    with (tmp_path / "cluster/daemon.0/seqlink.toml").open("a") as config_file:
        config_file.write("\n[messenger]\nsend_queue_limit_mib = 1\n")
    halves = [b"".join(b"%1000d\n" % index for index in range(start, start + 4000)) for start in (0, 4000)]

    def start_daemon(index: int, *replica_names: str) -> Process:
        config_path = tmp_path / f"cluster/daemon.{index}/seqlink.toml"
        return process_group.start_program(BINARY_DIRECTORY / "replicated_log", config_path, *replica_names)

    healthy_replica, failing_replica = start_daemon(1), start_daemon(2)
    primary = start_daemon(0, "daemon.1", "daemon.2")
    primary.write_input(halves[0])
    failing_replica.wait_for_output_size(len(halves[0]))
    failing_replica.kill_process()

    primary.write_input(halves[1])
    primary.close_input()
    healthy_replica.wait_for_output_size(sum(map(len, halves)))
    restarted_replica = start_daemon(2)
    primary.assert_exit_status(0)
    assert "repairing daemon.2" in primary.read_errors()
    assert healthy_replica.read_output() == restarted_replica.read_output() == b"".join(halves)


def start_log_daemon(
    process_group: ProcessGroup, index: int, *replica_names: str, output_path: Path | None = None
) -> Process:
    config_path = process_group.log_directory / f"cluster/daemon.{index}/seqlink.toml"
    return process_group.start_program(
        BINARY_DIRECTORY / "replicated_log", config_path, *replica_names, output_path=output_path
    )


def start_log_primary(process_group: ProcessGroup, entries: bytes) -> Process:
    primary = start_log_daemon(process_group, 0, "daemon.1")
    primary.write_input(entries)
    primary.close_input()
    return primary


def test_replicated_log_refuses_a_second_primary(process_group: ProcessGroup, tmp_path: Path) -> None:
    process_group.start_monitors(tmp_path / "cluster", daemon_count=2)
    replica = start_log_daemon(process_group, 1)
    start_log_primary(process_group, b"first\n").assert_exit_status(0)
    second_primary = start_log_primary(process_group, b"second\n" * 3)
    second_primary.assert_exit_status(1)
    assert "daemon.1 holds another primary's log" in second_primary.read_errors()
    assert replica.read_output() == b"first\n"


def test_replicated_log_does_not_confirm_a_failed_write(process_group: ProcessGroup, tmp_path: Path) -> None:
    process_group.start_monitors(tmp_path / "cluster", daemon_count=2)
    failing_replica = start_log_daemon(process_group, 1, output_path=Path("/dev/full"))
    primary = start_log_primary(process_group, b"entry\n")
    wait_until(lambda: failing_replica.child.poll() is not None or primary.child.poll() is not None)
    assert (failing_replica.child.poll(), primary.child.poll()) == (1, None)
    replica = start_log_daemon(process_group, 1)
    primary.assert_exit_status(0)
    assert replica.read_output() == b"entry\n"


def test_replicated_log_waits_for_the_repair_of_a_finished_replica(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    process_group.start_monitors(tmp_path / "cluster", daemon_count=3)
    first_replica = start_log_daemon(process_group, 1)
    primary = start_log_daemon(process_group, 0, "daemon.1", "daemon.2")
    primary.write_input(b"entry\n")
    primary.close_input()
    first_replica.wait_for_output_size(6)
    time.sleep(1)  # For the confirmation.
    first_replica.kill_process()
    run_program(SEQLINK, "daemon", "retire", "daemon.1", "-d", tmp_path / "cluster")
    wait_until(lambda: "repairing daemon.1" in primary.read_errors())
    start_log_daemon(process_group, 2).wait_for_output_size(6)
    with pytest.raises(subprocess.TimeoutExpired):
        primary.child.wait(2)
    restarted_replica = start_log_daemon(process_group, 1)
    primary.assert_exit_status(0)
    assert restarted_replica.read_output() == b"entry\n"


def test_object_store_continues_a_repair_after_the_reset_of_another_daemon(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    cluster_directory = tmp_path / "cluster"
    process_group.start_monitors(cluster_directory, daemon_count=3)
    names = [f"daemon.{index}" for index in range(3)]
    object_count = 20_000
    for name in names[:2]:
        directory = cluster_directory / name / "data/objects"
        directory.mkdir(parents=True)
        for index in range(object_count - names.index(name)):
            (directory / f"object-{index:05}").write_bytes((1).to_bytes(8, "little"))

    def start_daemon(name: str) -> Process:
        config_path = cluster_directory / name / "seqlink.toml"
        return process_group.start_program(BINARY_DIRECTORY / "object_store", "serve", config_path, *names)

    def restart_third_daemon() -> bool:
        daemon = start_daemon(names[2])
        time.sleep(0.2)
        daemon.kill_process()
        return (cluster_directory / names[1] / f"data/objects/object-{object_count - 1}").exists()

    for name in names[:2]:
        start_daemon(name)
    wait_until(restart_third_daemon)


def test_object_store_keeps_acknowledged_writes_under_faults(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    cluster_directory = tmp_path / "cluster"
    process_group.start_monitors(cluster_directory, daemon_count=3)
    run_program(SEQLINK, "cluster", "issue", "-d", cluster_directory, "client.store")
    names = [f"daemon.{index}" for index in range(3)]

    def start_process(mode: str, name: str) -> Process:
        config_path = cluster_directory / name / "seqlink.toml"
        return process_group.start_program(BINARY_DIRECTORY / "object_store", mode, config_path, *names)

    def wait_for_writes() -> None:
        expected_count = client.read_output().count(b"\n") + 100
        wait_until(
            lambda: client.read_output().count(b"\n") >= expected_count or client.child.poll() is not None
        )
        assert client.child.poll() is None, client.read_errors()

    daemons = [start_process("serve", name) for name in names]
    # Two daemons suffice for writes, and one that is paused before its boot is never marked down.
    wait_until(lambda: run_program(SEQLINK, "daemon", "list", "-d", cluster_directory).count(" up ") == 3)
    client = start_process("verify", "client.store")
    wait_for_writes()

    daemons[0].child.send_signal(signal.SIGSTOP)
    wait_until(lambda: " down " in run_program(SEQLINK, "daemon", "list", "-d", cluster_directory))
    wait_for_writes()
    daemons[0].child.send_signal(signal.SIGCONT)
    wait_for_writes()

    for daemon in daemons:
        daemon.kill_process()
    daemons = [start_process("serve", name) for name in names]
    wait_for_writes()

    daemons[1].kill_process()
    wait_for_writes()
    daemons[1] = start_process("serve", names[1])
    wait_for_writes()
    assert " has lost " not in client.read_errors()

    daemons[2].kill_process()
    (objects_directory,) = (cluster_directory / names[2]).rglob("objects")
    shutil.rmtree(objects_directory.parent)
    daemons[2] = start_process("serve", names[2])
    wait_for_writes()

    client.close_input()
    client.assert_exit_status(0)
    assert not re.search(r"daemon\.[01] has lost ", client.read_errors())
    assert "on daemon.2" in daemons[0].read_errors() + daemons[1].read_errors()
    assert all(daemon.child.poll() is None for daemon in daemons)


def test_object_store_repairs_an_outdated_object_after_a_restart(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    cluster_directory = tmp_path / "cluster"
    process_group.start_monitors(cluster_directory, daemon_count=3)
    names = [f"daemon.{index}" for index in range(3)]
    paths = [cluster_directory / name / "data/objects/object" for name in names]
    new_object = (2).to_bytes(8, "little") + b"new"
    for path in paths:
        path.parent.mkdir(parents=True)
        path.write_bytes(new_object)

    def start_daemon(name: str) -> Process:
        config_path = cluster_directory / name / "seqlink.toml"
        return process_group.start_program(BINARY_DIRECTORY / "object_store", "serve", config_path, *names)

    daemons = [start_daemon(name) for name in names]
    wait_until(lambda: run_program(SEQLINK, "daemon", "list", "-d", cluster_directory).count(" up ") == 3)
    daemons[1].kill_process()
    paths[1].write_bytes((1).to_bytes(8, "little") + b"old")
    start_daemon(names[1])
    wait_until(lambda: paths[1].read_bytes() == new_object)
    wait_until(lambda: "on daemon.1" in daemons[0].read_errors() + daemons[2].read_errors())
