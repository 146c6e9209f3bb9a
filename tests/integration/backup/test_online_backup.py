"""`seqlink backup` and MonitorClient.write_backup, against running monitors."""

import json
import os
import re
import resource
import signal
import subprocess
import threading
from pathlib import Path

import pytest
import seqlink
from processes import BINARY_DIRECTORY, SEQLINK, run_program, wait_until

MEBIBYTE = 1 << 20


class Cluster:
    def __init__(self, process_group, directory):
        self.process_group = process_group
        self.directory = directory / "cluster"
        self.backup_path = directory / "backups/store.backup"
        self.backup_path.parent.mkdir()
        self.monitors = process_group.start_monitors(self.directory)
        run_program(SEQLINK, "status", "--wait=100", "-d", self.directory)
        self.client = seqlink.MonitorClient(self.directory / "admin.0/seqlink.toml", request_timeout=100)
        self.backup_command = [
            SEQLINK,
            "backup",
            "--output",
            self.backup_path,
            "-d",
            self.directory,
            "--json",
        ]

    def write_large_values(self, mebibyte_count):
        for index in range(mebibyte_count):
            self.client.put_value(f"large/{index}", os.urandom(MEBIBYTE))

    def start_paused_backup(self, *options):
        """Returns the command, blocked after its first chunk, and the monitor that serves it."""
        read_descriptor, write_descriptor = os.pipe()
        # The first progress line blocks, because the pipe is full.
        os.write(write_descriptor, b"\n" * 65536)
        command = subprocess.Popen(
            [*self.backup_command, *options], stdout=subprocess.PIPE, stderr=write_descriptor, text=True
        )
        os.close(write_descriptor)
        command.stderr = os.fdopen(read_descriptor)

        def find_provider():
            return next((each for each in self.monitors if "backup: sending" in each.read_errors()), None)

        def is_writing_to_stderr():
            # The second field is the first argument of the system call in which the main thread is blocked.
            return Path(f"/proc/{command.pid}/syscall").read_text().split()[1:2] == ["0x2"]

        # The monitor logs the transfer before the command has the first chunk.
        wait_until(is_writing_to_stderr)
        wait_until(find_provider)
        return command, find_provider()

    def read_restored_entries(self):
        directory = self.directory.with_name("restored")
        options = ["--monitors=1", "--daemons=0", "--restore", self.backup_path]
        run_program(SEQLINK, "cluster", "init", "-d", directory, *options)
        self.process_group.start_program(
            BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", directory / "monitor.0/seqlink.toml"
        )
        with seqlink.MonitorClient(directory / "admin.0/seqlink.toml", request_timeout=100) as client:
            return read_entries(client)

    def assert_only_file_is_earlier_backup(self):
        assert list(self.backup_path.parent.iterdir()) == [self.backup_path]
        assert self.backup_path.read_text() == "earlier"


def read_entries(client):
    entries, start_after, has_more = {}, b"", True
    while has_more:
        page = client.list_keys(start_after=start_after)
        entries |= {entry.key: (entry.version, entry.value) for entry in page.entries}
        start_after, has_more = max(entries, default=b""), page.has_more
    return entries


@pytest.fixture
def cluster(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path)
    with cluster.client:
        yield cluster


def test_backup_under_writes_is_the_store_at_one_version(cluster):
    cluster.client.put_value("largest", os.urandom(16 * MEBIBYTE))
    confirmed_versions, stop_event = [], threading.Event()

    def write_until_stopped():
        while not stop_event.is_set():
            confirmed_versions.append(
                cluster.client.put_value(f"key/{len(confirmed_versions)}", "value").index
            )

    writer = threading.Thread(target=write_until_stopped)
    writer.start()
    try:
        wait_until(lambda: len(confirmed_versions) > 20)
        version_at_start = confirmed_versions[-1]
        status = cluster.client.write_backup(cluster.backup_path)
    finally:
        stop_event.set()
        writer.join()
    assert status.version >= version_at_start
    assert status.copied_bytes == status.total_bytes > 16 * MEBIBYTE
    assert cluster.backup_path.stat().st_mode & 0o777 == 0o600
    expected = {
        key: entry for key, entry in read_entries(cluster.client).items() if entry[0] <= status.version
    }
    assert cluster.read_restored_entries() == expected


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
def test_backup_starts_again_after_the_loss_of_its_monitor(cluster, signal_number):
    cluster.write_large_values(12)
    command, provider = cluster.start_paused_backup("--timeout=5")
    provider.child.send_signal(signal_number)
    if signal_number == signal.SIGTERM:
        provider.assert_exit_status(0)
    output, errors = command.communicate()
    assert command.returncode == 0, errors
    provider_name = Path(provider.child.args[-1]).parent.name
    assert re.search(rf"copying version \d+ from {provider_name}: .* of 12.0 MiB", errors)
    assert f"from {provider_name} has failed" in errors
    assert json.loads(output)["monitor"] != provider_name
    assert cluster.read_restored_entries() == read_entries(cluster.client)


def test_loss_of_all_monitors_keeps_the_earlier_backup(cluster):
    cluster.write_large_values(12)
    cluster.backup_path.write_text("earlier")
    command, _ = cluster.start_paused_backup("--timeout=3")
    for monitor in cluster.monitors:
        monitor.kill_process()
    assert "no monitor has provided a backup" in command.communicate()[1]
    assert command.returncode == 3
    cluster.assert_only_file_is_earlier_backup()


def test_killed_command_keeps_the_earlier_backup_and_frees_its_snapshot(cluster):
    cluster.write_large_values(12)
    cluster.backup_path.write_text("earlier")
    command, provider = cluster.start_paused_backup()
    command.kill()
    command.communicate()
    cluster.assert_only_file_is_earlier_backup()
    wait_until(lambda: "the client's session has ended" in provider.read_errors())


def test_failed_write_keeps_the_earlier_backup(cluster):
    cluster.write_large_values(2)
    cluster.backup_path.write_text("earlier")

    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (MEBIBYTE, MEBIBYTE))

    result = subprocess.run(
        cluster.backup_command, capture_output=True, text=True, preexec_fn=limit_file_size
    )
    assert result.returncode == 1
    assert "File too large" in result.stderr
    cluster.assert_only_file_is_earlier_backup()


def test_exception_in_the_progress_handler_cancels_the_backup(cluster):
    cluster.write_large_values(2)
    cluster.backup_path.write_text("earlier")

    def interrupt_backup(status):
        if status.copied_bytes > 0:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        cluster.client.write_backup(cluster.backup_path, on_progress=interrupt_backup)
    cluster.assert_only_file_is_earlier_backup()


def test_backup_needs_an_administrator_a_regular_file_and_a_quorum(cluster):
    def assert_fails(expected_status, expected_text, *options):
        command = [SEQLINK, "backup", "-d", cluster.directory, *options]
        result = subprocess.run(command, capture_output=True, text=True)
        assert (result.returncode, expected_text in result.stderr) == (expected_status, True), result.stderr

    run_program(SEQLINK, "cluster", "issue", "client.0", "-d", cluster.directory)
    run_program(SEQLINK, "auth", "grant", "client.0", "write", "", "-d", cluster.directory)
    client_config = cluster.directory / "client.0/seqlink.toml"
    assert_fails(1, "needs an admin.* certificate", "-o", cluster.backup_path, "--config", client_config)
    assert_fails(1, "No such file or directory", "-o", cluster.backup_path / "missing")
    assert_fails(2, "neither a regular file", "-o", cluster.backup_path.parent)
    for monitor in cluster.monitors[1:]:
        monitor.kill_process()
    assert_fails(3, "no quorum", "-o", cluster.backup_path, "--timeout=1")
    assert not cluster.backup_path.exists()
