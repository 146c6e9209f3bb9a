"""The programs in examples/, as real processes."""

from pathlib import Path

from processes import BINARY_DIRECTORY, SEQLINK, Process, ProcessGroup, run_program


def test_hello_prints_the_reply(process_group: ProcessGroup, tmp_path: Path) -> None:
    hello = BINARY_DIRECTORY / "hello"
    run_program(SEQLINK, "credentials", tmp_path, "server", "client")
    server = process_group.start_program(hello, "server", tmp_path, "127.0.0.1:0", tmp_path / "data")
    assert run_program(hello, "client", tmp_path, server.wait_for_listen_address()) == "hello, world\n"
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
