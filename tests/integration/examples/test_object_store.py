"""examples/object_store, as real processes."""

import random
import re
import shutil
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path

from processes import (
    BINARY_DIRECTORY,
    SEQLINK,
    TIMEOUT_SECONDS,
    Process,
    ProcessGroup,
    run_program,
    wait_until,
)

EXIT_FENCED = 3


def issue_client(cluster_directory: Path) -> None:
    run_program(SEQLINK, "cluster", "issue", "-d", cluster_directory, "client.store")
    for prefix in ["map:placement", "blocklist:client.store@"]:
        arguments = ["auth", "grant", "client.store", "write", prefix, f"--timeout={TIMEOUT_SECONDS}"]
        run_program(SEQLINK, *arguments, "-d", cluster_directory)


class Store:
    """Three monitors and three daemons, and every client that has been started."""

    def __init__(self, process_group: ProcessGroup, directory: Path) -> None:
        self.process_group = process_group
        self.directory = directory
        self.names = [f"daemon.{index}" for index in range(3)]
        self.monitors = process_group.start_monitors(directory, daemon_count=3)
        issue_client(directory)
        self.daemons = [self.start_process("serve", name) for name in self.names]
        self.clients: list[Process] = []
        wait_until(lambda: self.list_daemons().count(" up ") == 3)

    def list_daemons(self) -> str:
        return run_program(SEQLINK, "daemon", "list", f"--timeout={TIMEOUT_SECONDS}", "-d", self.directory)

    def start_process(self, mode: str, name: str) -> Process:
        config_path = self.directory / name / "seqlink.toml"
        return self.process_group.start_program(
            BINARY_DIRECTORY / "object_store", mode, config_path, *self.names
        )

    def restart_daemon(self, index: int) -> None:
        self.daemons[index].kill_process()
        self.daemons[index] = self.start_process("serve", self.names[index])

    def restart_monitor(self, index: int) -> None:
        self.monitors[index].kill_process()
        config_path = self.directory / f"monitor.{index}/seqlink.toml"
        self.monitors[index] = self.process_group.start_program(
            BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", config_path
        )

    def start_client(self) -> Process:
        self.clients.append(self.start_process("verify", "client.store"))
        return self.clients[-1]

    def list_repeated_increments(self) -> list[bytes]:
        """Clients print each acknowledged value of a counter. A stale or a lost write repeats one."""
        lines = [line for client in self.clients for line in client.read_output().split(b"\n")[:-1]]
        return [line for line, count in Counter(lines).items() if count > 1]


def wait_for_increments(client: Process) -> None:
    """Waits until the client has incremented each volume's counter twice more."""

    def count_increments() -> list[int]:
        output = client.read_output()
        return [output.count(b"volume%d-counter" % index) for index in range(8)]

    initial_counts = count_increments()
    wait_until(
        lambda: (
            client.child.poll() is not None
            or all(
                count >= initial + 2
                for count, initial in zip(count_increments(), initial_counts, strict=True)
            )
        )
    )
    assert client.child.poll() is None, client.read_errors()


def send_signal(signal_number: int, *processes: Process) -> None:
    for process in processes:
        process.child.send_signal(signal_number)


def test_object_store_rejects_the_writes_that_a_paused_primary_forwards_for_a_fenced_client(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    store = Store(process_group, tmp_path / "cluster")
    old_holder = store.start_client()
    wait_for_increments(old_holder)
    primary = store.daemons[0]
    send_signal(signal.SIGSTOP, old_holder, primary)
    time.sleep(6)  # The monitors end both subscriptions after 5 s, so neither process gets the fence.
    new_holder = store.start_client()
    wait_for_increments(new_holder)
    wait_for_increments(new_holder)

    send_signal(signal.SIGSTOP, *store.monitors)
    send_signal(signal.SIGCONT, primary, old_holder)
    wait_until(
        lambda: (
            re.search("stale write of .* from daemon.0", store.daemons[1].read_errors())
            or store.list_repeated_increments()
            or old_holder.child.poll() is not None
        )
    )
    send_signal(signal.SIGCONT, *store.monitors)
    old_holder.assert_exit_status(EXIT_FENCED)
    new_holder.close_input()
    new_holder.assert_exit_status(0)
    assert store.list_repeated_increments() == []


def test_object_store_has_no_stale_or_lost_write_while_holders_daemons_and_monitors_fail(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    store = Store(process_group, tmp_path / "cluster")
    generator = random.Random(1)
    holder = store.start_client()
    for holder_signal, bystander_kind, is_killed in [
        (signal.SIGSTOP, "daemon", False),
        (signal.SIGKILL, "monitor", True),
        (signal.SIGSTOP, "daemon", True),
        (signal.SIGSTOP, "monitor", False),
    ]:
        wait_for_increments(holder)
        old_holder, holder = holder, store.start_client()
        index = generator.randrange(3)
        bystander = (store.daemons if bystander_kind == "daemon" else store.monitors)[index]
        send_signal(signal.SIGKILL if is_killed else signal.SIGSTOP, bystander)
        send_signal(holder_signal, old_holder)
        wait_for_increments(holder)
        if is_killed:
            (store.restart_daemon if bystander_kind == "daemon" else store.restart_monitor)(index)
        else:
            send_signal(signal.SIGCONT, bystander)
        if holder_signal == signal.SIGSTOP:
            send_signal(signal.SIGCONT, old_holder)
            old_holder.assert_exit_status(EXIT_FENCED)

    # The holder is running when it loses the lock.
    old_holder, holder = holder, store.start_client()
    arguments = ["kv", "delete", "client.store/lock", f"--timeout={TIMEOUT_SECONDS}"]
    subprocess.run([SEQLINK, *arguments, "-d", store.directory], capture_output=True)
    old_holder.assert_exit_status(EXIT_FENCED)
    wait_for_increments(holder)
    holder.close_input()
    holder.assert_exit_status(0)
    assert store.list_repeated_increments() == []
    assert not any(" has lost " in client.read_errors() for client in store.clients)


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
    issue_client(cluster_directory)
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
