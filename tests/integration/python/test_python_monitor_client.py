"""The Python monitor client against real monitors."""

import asyncio
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import pytest
import seqlink
from processes import TIMEOUT_SECONDS, ProcessGroup, wait_until


def create_client(directory: Path, request_timeout: float = TIMEOUT_SECONDS) -> seqlink.MonitorClient:
    return seqlink.MonitorClient(directory / "cluster/admin.0/seqlink.toml", request_timeout=request_timeout)


def test_key_value_and_administration_calls(process_group: ProcessGroup, tmp_path: Path) -> None:
    process_group.start_monitors(tmp_path / "cluster")
    with create_client(tmp_path) as client:
        assert client.get_value("pool/a") is None
        version = client.put_value("pool/a", b"\x00\xff").index
        entry = client.get_value(b"pool/a")
        assert entry is not None
        assert (entry.key, entry.value, entry.version) == (b"pool/a", b"\x00\xff", version)

        assert not client.compare_and_set("pool/a", "second", expected_version=0)
        assert client.compare_and_set("pool/a", "second", expected_value=b"\x00\xff")
        client.put_value("pool/b", "")
        first_page = client.list_keys("pool/", limit=1)
        assert ([item.value for item in first_page.entries], first_page.has_more) == ([b"second"], True)
        assert first_page.entries is first_page.entries
        assert [item.key for item in client.list_keys("pool/", start_after="pool/a").entries] == [b"pool/b"]
        assert client.delete_key("pool/b")
        assert not client.delete_key("pool/b")

        assert [status.name for status in client.get_monitor_statuses()] == [f"monitor.{n}" for n in range(3)]
        assert client.list_daemons() == []
        client.set_quota("client.*", max_bytes=1000, max_watches=None)
        [quota] = client.list_quotas().quotas
        assert (quota.name, quota.max_bytes, quota.max_watches) == ("client.*", 1000, None)
        with pytest.raises(TypeError, match="max_leases"):
            client.set_quota("client.*", max_leases=-1)
        client.remove_quota("client.*")
        assert client.list_quotas().usages == []
        first_event, last_event = client.list_events(kind="quota", subject="client.*").events
        assert (first_event.change, first_event.actor) == ("max_bytes = 1000", "admin.0")
        assert [event.change for event in client.list_events(after_number=first_event.number).events] == [
            "removed"
        ]
        assert client.list_events(min_time=last_event.time + 1).events == []
        with pytest.raises(seqlink.Error, match=r"daemon\.9") as raised:
            client.retire_daemons(["daemon.9"])
        assert raised.value.code == "not_found"
        with pytest.raises(seqlink.InvalidArgumentError):
            client.put_value("k" * 4097, "")
        with pytest.raises(seqlink.InvalidArgumentError, match="exactly one"):
            client.compare_and_set("pool/a", None)
    with pytest.raises(seqlink.ClosedError):
        client.get_value("pool/a")


def test_transaction_is_atomic_and_reaches_a_watch_as_one_batch(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    process_group.start_monitors(tmp_path / "cluster")
    with create_client(tmp_path) as client:
        wait_until(lambda: any(status.feature_version >= 2 for status in client.get_monitor_statuses()))
        version = client.commit_transaction(
            [seqlink.PutValue("pool/a", b"\xff"), seqlink.PutValue("pool/b", "")]
        ).index
        watch = client.watch_prefix("pool/")
        result = client.commit_transaction(
            [
                seqlink.GetValue("pool/a"),
                seqlink.DeletePrefix("pool/"),
                seqlink.GetValue("pool/a"),
                seqlink.PutValue("pool/b", "new"),
            ],
            conditions=[
                seqlink.KeyVersionEquals("pool/b", version),
                seqlink.KeyValueEquals("pool/a", b"\xff"),
                seqlink.MapEpochEquals(client.get_map_epoch()),
            ],
        )
        assert (bool(result), result.failed_condition_index, result.deleted_key_count) == (True, None, 1)
        assert [entry and entry.value for entry in result.entries] == [b"\xff", None]
        assert [(change.key, change.value, change.is_last_in_batch) for change in islice(watch, 2)] == [
            (b"pool/a", None, False),
            (b"pool/b", b"new", True),
        ]

        failure = client.commit_transaction(
            [seqlink.DeleteKey("pool/b")], conditions=[seqlink.MapEpochEquals(7)]
        )
        assert (bool(failure), failure.failed_condition_index) == (False, 0)
        assert client.get_value("pool/b") is not None
        with pytest.raises(seqlink.InvalidArgumentError, match="operation 0"):
            client.commit_transaction([seqlink.DeletePrefix("")])
        for wrong_item in (None, "pool/b", seqlink.MapEpochEquals(0)):
            with pytest.raises(TypeError):
                client.commit_transaction([wrong_item])  # type: ignore[list-item]


def test_threads_increment_a_counter_exactly(process_group: ProcessGroup, tmp_path: Path) -> None:
    process_group.start_monitors(tmp_path / "cluster")
    with create_client(tmp_path) as client:

        def increment_counter(_: int) -> None:
            while entry := client.get_value("counter"):
                if client.compare_and_set(
                    "counter", str(int(entry.value) + 1), expected_version=entry.version
                ):
                    return

        client.put_value("counter", "0")
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(increment_counter, range(20)))
        assert client.list_keys("counter").entries[0].value == b"20"


def test_read_without_monitors_is_unavailable(process_group: ProcessGroup, tmp_path: Path) -> None:
    for monitor in process_group.start_monitors(tmp_path / "cluster"):
        monitor.kill_process()
    with create_client(tmp_path, request_timeout=0.2) as client, pytest.raises(seqlink.UnavailableError):
        client.get_value("key")


def test_waiting_call_releases_the_gil(process_group: ProcessGroup, tmp_path: Path) -> None:
    """The call can succeed only if this thread runs meanwhile, and resumes the monitors."""
    monitors = process_group.start_monitors(tmp_path / "cluster")
    for monitor in monitors:
        monitor.child.send_signal(signal.SIGSTOP)
    with create_client(tmp_path) as client, ThreadPoolExecutor() as executor:
        write = executor.submit(client.put_value, "key", "value")
        with pytest.raises(TimeoutError):
            write.result(timeout=0.2)
        for monitor in monitors:
            monitor.child.send_signal(signal.SIGCONT)
        assert write.result()


def test_missing_config_file_is_named(tmp_path: Path) -> None:
    with pytest.raises(seqlink.Error, match=r"seqlink\.toml"):
        create_client(tmp_path)


def test_watch_continues_from_a_list(process_group: ProcessGroup, tmp_path: Path) -> None:
    process_group.start_monitors(tmp_path / "cluster")
    with create_client(tmp_path) as client:
        client.put_value("pool/listed", "0")
        list_index = client.list_keys("pool/").index
        put_version = client.put_value("pool/a", b"\xff").index
        watch = client.watch_prefix("pool/", after_version=list_index)
        client.put_value("other", "1")
        delete_version = client.delete_key("pool/a").index
        assert [(change.key, change.value, change.version) for change in islice(watch, 2)] == [
            (b"pool/a", b"\xff", put_version),
            (b"pool/a", None, delete_version),
        ]
        assert watch.wait_for_change(timeout=0.01) is None
        assert watch.version >= delete_version
    with pytest.raises(seqlink.ClosedError):
        next(watch)


def test_cancelled_or_interrupted_watch_loses_no_change(process_group: ProcessGroup, tmp_path: Path) -> None:
    process_group.start_monitors(tmp_path / "cluster")
    with create_client(tmp_path) as client:
        watch = client.watch_prefix("pool/")

        async def cancel_and_wait_again() -> None:
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(watch.wait_for_change_async(), 0.01)
            version = client.put_value("pool/a", "1").index
            assert watch.version < version
            assert (await asyncio.wait_for(watch.wait_for_change_async(), TIMEOUT_SECONDS)).key == b"pool/a"
            assert watch.version >= version

        asyncio.run(cancel_and_wait_again())

        def interrupt_and_write() -> None:
            signal.raise_signal(signal.SIGUSR1)
            client.put_value("pool/b", "2")

        writer = threading.Timer(0.02, interrupt_and_write)
        previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
        with pytest.raises(KeyboardInterrupt):
            writer.start()
            watch.wait_for_change(TIMEOUT_SECONDS)
        writer.join()
        signal.signal(signal.SIGUSR1, previous_handler)
        change = watch.wait_for_change(TIMEOUT_SECONDS)
        assert change is not None and change.key == b"pool/b"
