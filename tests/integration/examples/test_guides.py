"""Runs the snippets of the guides to fencing, map values and leases together, against real processes."""

import contextlib
import re
from pathlib import Path
from unittest import mock

import pytest
import seqlink
from processes import (
    BINARY_DIRECTORY,
    SEQLINK,
    SOURCE_DIRECTORY,
    TIMEOUT_SECONDS,
    ProcessGroup,
    run_program,
    wait_until,
)


def read_guide(page):
    return (SOURCE_DIRECTORY / f"docs/guides/{page}.md").read_text()


def read_python_block(page, text):
    return next(
        block for block in re.findall(r"```python\n(.*?)```", read_guide(page), re.S) if text in block
    )


class Cluster:
    """Three monitors, and client.0 with the grants that the guides name."""

    def __init__(self, process_group: ProcessGroup, directory: Path) -> None:
        self.process_group = process_group
        self.directory = directory
        process_group.start_monitors(directory, daemon_count=2)
        if not (directory / "client.0").exists():
            run_program(SEQLINK, "cluster", "issue", "-d", directory, "client.0")
        for arguments in re.findall(
            r"seqlink (auth grant [^`\n]*)", read_guide("leases") + read_guide("fencing")
        ):
            self.run_command(*arguments.split())

    def run_command(self, *arguments):
        return run_program(SEQLINK, *arguments, f"--timeout={TIMEOUT_SECONDS}", "-d", self.directory)

    def get_config_path(self, name):
        return self.directory / name / "seqlink.toml"

    def start_daemon(self, name):
        return self.process_group.start_program(
            BINARY_DIRECTORY / "guide_service", self.get_config_path(name)
        )

    def create_monitor_client(self, name="client.0", **options):
        return seqlink.MonitorClient(self.get_config_path(name), request_timeout=TIMEOUT_SECONDS, **options)


@pytest.fixture
def cluster(process_group, tmp_path):
    return Cluster(process_group, tmp_path / "cluster")


def take_over(client):
    """Runs the guide's take-over, without its call."""
    names = {"monitors": client.get_monitor_client(), "session": mock.Mock(), "data": b""}
    exec(read_python_block("fencing", "take_over_locks"), names)
    return names["locks"], names["fence_epoch"]


def call_daemon(client, daemon_name, epoch, payload=b"", **options):
    """Retries while the daemon cannot get the epoch, as the guide says."""
    replies = []

    def try_call():
        try:
            session = client.open_session(daemon_name)
            replies.append(session.call(payload, min_map_epoch=epoch, timeout=TIMEOUT_SECONDS, **options))
        except seqlink.UnavailableError:
            return False
        return True

    wait_until(try_call)
    return replies[0].payload


def test_worker_rejects_a_forwarded_write_of_the_previous_holder(cluster):
    _, replica = (cluster.start_daemon(name) for name in ("daemon.0", "daemon.1"))
    wait_until(lambda: cluster.run_command("daemon", "list").count(" up ") == 2)
    config_path = cluster.get_config_path("client.0")
    with (
        cluster.create_monitor_client("admin.0") as monitors,
        contextlib.suppress(seqlink.UnconfirmedMessagesError),  # The fence leaves the old write unconfirmed.
        seqlink.ClusterClient(config_path) as old_holder,
        seqlink.ClusterClient(config_path, client_index=1) as new_holder,
    ):
        monitors.set_map_value("placement", "table")
        old_locks, epoch = take_over(old_holder)
        for name in ("daemon.0", "daemon.1"):
            call_daemon(old_holder, name, epoch)
        old_holder.open_session("daemon.0").start_call(
            b"old", metadata=b"delay", min_map_epoch=epoch, timeout=TIMEOUT_SECONDS
        )
        wait_until(lambda: "delaying a write" in replica.read_errors())
        for lock in old_locks:
            monitors.delete_key(lock.key)
        new_locks, epoch = take_over(new_holder)
        assert [lock.is_held for lock in new_locks] == [True] * 2
        call_daemon(new_holder, "daemon.0", epoch, b"new")
        call_daemon(new_holder, "daemon.1", epoch, metadata=b"resume")
        wait_until(lambda: "finished the delayed write" in replica.read_errors())
        assert [call_daemon(new_holder, name, epoch) for name in ("daemon.0", "daemon.1")] == [b"new"] * 2


def test_daemon_that_starts_in_a_later_epoch_accepts_the_current_table(cluster):
    with (
        cluster.create_monitor_client("admin.0") as monitors,
        seqlink.ClusterClient(cluster.get_config_path("client.0")) as client,
    ):
        epoch = monitors.set_map_value("placement", "table").epoch
        monitors.set_map_value("other", "value")
        cluster.start_daemon("daemon.0")
        wait_until(lambda: " up " in cluster.run_command("daemon", "list"))
        assert call_daemon(client, "daemon.0", epoch) == b""


def test_holder_that_hands_its_locks_over_is_not_fenced(cluster):
    config_path = cluster.get_config_path("client.0")
    with (
        seqlink.ClusterClient(config_path) as first,
        seqlink.ClusterClient(config_path, client_index=1) as second,
    ):
        locks, _ = take_over(first)
        for lock in locks:
            lock.hand_over()
        take_over(second)  # It drops the locks without a hand-over.
        assert not first.get_monitor_client().list_blocklist()
        _, epoch = take_over(first)
        entries = first.get_monitor_client().list_blocklist()
        assert [(entry.client_id, entry.epoch) for entry in entries] == [(second.client_id, epoch)]


def test_lease_examples_need_only_the_grants_of_their_guide(cluster):
    with cluster.create_monitor_client() as monitors:
        for text in ("acquire_lock", "grant_lease"):
            source = read_python_block("leases", text).replace("lease.wait_until_invalid()", "pass")
            exec(source, {"seqlink": seqlink, "monitors": monitors})
        assert monitors.get_value("volume/7/size").value == b"4096"
