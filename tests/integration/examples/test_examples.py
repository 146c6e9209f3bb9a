"""The programs in examples/, as real processes."""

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
