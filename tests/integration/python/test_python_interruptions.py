"""Signals, cancellations and exits lose no message or change silently."""

import asyncio
import contextlib
import signal
import sys
import threading
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
import seqlink
from processes import TIMEOUT_SECONDS, ProcessGroup, wait_until
from test_python_calls import AUTHORITY, Network, network, receive_event  # noqa: F401
from test_python_messenger import CHILD_PROGRAM, PAIR_PROGRAM

# ruff: noqa: F811

INTERRUPT_PROGRAM = """
import functools, signal
def interrupt_wait(*_):
    global is_waiting
    if is_waiting:
        is_waiting = False
        raise KeyboardInterrupt
is_waiting = False
interrupt_count = 0
signal.signal(signal.SIGALRM, interrupt_wait)
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
"""


def create_client(network: Network, flush_timeout: float = TIMEOUT_SECONDS) -> seqlink.Messenger:
    credentials = AUTHORITY.issue_credentials("client")
    return seqlink.Messenger(
        "client", credentials, peer_addresses=network.addresses, flush_timeout=flush_timeout
    )


def run_python(process_group: ProcessGroup, program: str, *arguments: str | Path) -> str:
    """Returns the standard error of a program that must exit with status 0."""
    process = process_group.start_program(sys.executable, "-c", program, *arguments)
    process.assert_exit_status(0)
    return process.read_errors()


def test_interrupted_receive_confirms_only_what_it_returns(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    program = """
client = seqlink.Messenger("client", credentials, peer_addresses=addresses)
session = client.open_session("server")
for _ in range(50_000):
    session.send(b"")
last_sequence = 0
while last_sequence < 50_000 and interrupt_count < 100:
    try:
        is_waiting = True
        events = server.receive_batch(64)
        is_waiting = False
        last_sequence = events[-1].sequence
    except KeyboardInterrupt:
        interrupt_count += 1
        try:
            session.flush(0.01)
        except TimeoutError:
            pass
        assert session.get_confirmed_sequence() <= last_sequence
signal.setitimer(signal.ITIMER_REAL, 0)
assert interrupt_count > 0
"""
    run_python(process_group, PAIR_PROGRAM + INTERRUPT_PROGRAM + program, tmp_path)


def test_interrupted_call_through_a_partial_skips_no_message(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    program = """
client = seqlink.Messenger("client", credentials, peer_addresses=addresses)
for _ in range(50_000):
    client.open_session("server").send(b"")
receive_batch = functools.partial(server.receive_batch, 4, 10)
sequences = []
while sequences[-1:] != [50_000]:
    try:
        is_waiting = True
        events = receive_batch()
        is_waiting = False
        assert events
        sequences += [event.sequence for event in events]
    except KeyboardInterrupt:
        interrupt_count += 1
signal.setitimer(signal.ITIMER_REAL, 0)
assert interrupt_count > 0 and sequences == list(range(1, 50_001))
"""
    run_python(process_group, PAIR_PROGRAM + INTERRUPT_PROGRAM + program, tmp_path)


def test_interrupted_next_of_a_watch_skips_no_change(process_group: ProcessGroup, tmp_path: Path) -> None:
    process_group.start_monitors(tmp_path / "cluster")
    setup = """
import seqlink, sys
from concurrent.futures import ThreadPoolExecutor
client = seqlink.MonitorClient(sys.argv[1], request_timeout=120)
with ThreadPoolExecutor(64) as executor:
    expected_versions = sorted(executor.map(lambda _: client.put_value("key", "").index, range(2000)))
"""
    program = """
while interrupt_count < 100:
    watch = client.watch_prefix("key", after_version=expected_versions[0] - 1)
    for version in expected_versions:
        try:
            is_waiting = True
            change = next(watch)
            is_waiting = False
        except KeyboardInterrupt:
            interrupt_count += 1
            assert watch.version < version
            change = next(watch)
        assert change.version == version
signal.setitimer(signal.ITIMER_REAL, 0)
"""
    run_python(process_group, setup + INTERRUPT_PROGRAM + program, tmp_path / "cluster/admin.0/seqlink.toml")


def test_change_that_the_program_discards_is_not_repeated(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    process_group.start_monitors(tmp_path / "cluster")
    with seqlink.MonitorClient(tmp_path / "cluster/admin.0/seqlink.toml", request_timeout=120) as client:
        watch = client.watch_prefix()
        for key in "abc":
            client.put_value(key, "")
        next(watch)
        with pytest.raises(TypeError):
            len(next(watch))  # type: ignore[arg-type]
        assert next(watch).key == b"c"


def test_event_on_which_a_c_function_fails_is_not_repeated(network: Network) -> None:
    server = network.create_messenger("server")
    session = network.create_messenger("client").open_session("server")
    for payload in (b"invalid", zlib.compress(b"valid")):
        session.send(payload)
    deliveries: Iterator[Any] = iter(server.receive, None)
    records = map(zlib.decompress, deliveries)
    with pytest.raises(zlib.error):
        next(records)
    assert next(records) == b"valid"


def test_each_of_several_equal_losses_is_reported(process_group: ProcessGroup) -> None:
    program = """
import contextlib, seqlink
credentials = seqlink.CertificateAuthority("test").issue_credentials("client")
for _ in range(3):
    with contextlib.suppress(KeyError), seqlink.Messenger("client", credentials) as client:
        client.open_session("absent").send(b"")
        raise KeyError
"""
    assert run_python(process_group, program).count("closed with 1 unconfirmed messages") == 3


def test_exit_does_not_need_the_default_executor(network: Network) -> None:
    async def exit_beside_a_blocked_job() -> None:
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        async with create_client(network) as client:
            job = asyncio.create_task(asyncio.to_thread(lambda: [client.receive(20)]))
            await asyncio.sleep(0)
        with pytest.raises(seqlink.ClosedError):
            await job

    asyncio.run(exit_beside_a_blocked_job())


def test_rejection_with_session_reset_does_not_skip_the_flush(network: Network) -> None:
    server = network.create_messenger("server", confirm_on_receive=False)
    with (
        ThreadPoolExecutor() as executor,
        pytest.raises(seqlink.UnconfirmedMessagesError),
        create_client(network, flush_timeout=0.05) as client,
    ):
        session = client.open_session("server")
        session.send(b"unconfirmed", channel=2)
        held_delivery = receive_event(server, seqlink.Delivery)
        call = executor.submit(session.call, b"", timeout=TIMEOUT_SECONDS)
        receive_event(server, seqlink.Delivery).reject("session_reset")
        assert isinstance(call.exception(), seqlink.RejectedError)
    held_delivery.confirm()


def test_cancelled_block_flushes_or_warns(network: Network) -> None:
    server = network.create_messenger("server")

    async def send_and_cancel(client: seqlink.Messenger, session: seqlink.Session) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0), client:
                session.send(b"last")
                await asyncio.sleep(TIMEOUT_SECONDS)

    def receive_late() -> bytes:
        time.sleep(0.2)
        return receive_event(server, seqlink.Delivery).payload

    with ThreadPoolExecutor() as executor:
        client = create_client(network)
        session = client.open_session("server")
        session.send(b"connect")
        receive_event(server, seqlink.Delivery)
        payload = executor.submit(receive_late)
        asyncio.run(send_and_cancel(client, session))
        assert (payload.result(), session.get_confirmed_sequence()) == (b"last", 2)

    client = create_client(network)
    with pytest.warns(RuntimeWarning, match="1 unconfirmed messages"):
        asyncio.run(send_and_cancel(client, client.open_session("absent")))


def test_cancellation_ends_the_closing_flush_and_warns(network: Network) -> None:
    async def send_and_exit() -> None:
        async with asyncio.timeout(0.1), create_client(network) as client:
            client.open_session("absent").send(b"")

    start_time = time.monotonic()
    with pytest.warns(RuntimeWarning, match="1 unconfirmed messages"), pytest.raises(TimeoutError):
        asyncio.run(send_and_exit())
    assert time.monotonic() - start_time < TIMEOUT_SECONDS / 2


@pytest.mark.parametrize(
    "program",
    [
        "import signal\n"
        "signal.signal(signal.SIGALRM, lambda *_: sys.exit(0))\n"
        "with messenger:\n  signal.setitimer(signal.ITIMER_REAL, 0.5)",
        "try:\n  with messenger:\n    raise KeyboardInterrupt\nexcept KeyboardInterrupt:\n  pass",
        "threading.Thread(target=messenger.receive, daemon=True).start()",
        "import logging\n"
        "class Formatter(logging.Formatter):\n  def format(self, record): return ''\n"
        "logging.basicConfig()\n"
        "logging.root.handlers[0].setFormatter(Formatter())",
    ],
    ids=["exit_during_flush", "caught_exception", "never_destroyed", "destroyed_after_stderr"],
)
def test_exit_without_an_error_reports_unconfirmed_messages(
    process_group: ProcessGroup, program: str
) -> None:
    assert "1 unconfirmed messages" in run_python(process_group, CHILD_PROGRAM + program)


def test_receive_is_refused_as_a_job_that_asyncio_awaits(network: Network) -> None:
    server = network.create_messenger("server")

    def receive_two_events() -> int:
        events = [server.receive(TIMEOUT_SECONDS) for _ in range(2)]
        return len(events)

    async def await_jobs(executor: ThreadPoolExecutor) -> None:
        loop = asyncio.get_running_loop()
        with pytest.raises(ValueError, match="await receive_async"):
            await loop.run_in_executor(executor, server.receive, 10)
        timers = [server.start_timer(0) for _ in range(3)]
        with pytest.raises(ValueError, match="await receive_async"):
            await asyncio.to_thread(server.receive, 10)
        with pytest.raises(ValueError, match="await receive_batch_async"):
            await asyncio.to_thread(lambda: server.receive_batch(timeout=10))
        assert executor.submit(server.receive, TIMEOUT_SECONDS).result() is timers[0]
        assert await asyncio.to_thread(receive_two_events) == 2

    with ThreadPoolExecutor() as executor:
        asyncio.run(await_jobs(executor))


@pytest.mark.parametrize("uses_default_executor", [True, False])
def test_cancelled_job_receives_nothing(network: Network, uses_default_executor: bool) -> None:
    server = network.create_messenger("server")
    session = network.create_messenger("client").open_session("server")
    has_started = threading.Event()

    def receive_payload() -> bytes:
        has_started.set()
        event = server.receive(TIMEOUT_SECONDS)
        assert isinstance(event, seqlink.Delivery)
        return event.payload

    async def cancel_job(executor: ThreadPoolExecutor | None) -> None:
        job = asyncio.get_running_loop().run_in_executor(executor, receive_payload)
        assert has_started.wait(TIMEOUT_SECONDS)
        job.cancel()
        session.send(b"first")
        session.send(b"second")

    with ThreadPoolExecutor() as executor:
        asyncio.run(cancel_job(None if uses_default_executor else executor))
    assert [receive_payload(), receive_payload()] == [b"first", b"second"]


def test_flush_ignores_the_later_messages_of_another_thread(network: Network) -> None:
    server = network.create_messenger("server")
    session = network.create_messenger("client").open_session("server")
    session.send(b"earlier")
    has_started = threading.Event()

    def flush_session() -> None:
        has_started.set()
        session.flush(TIMEOUT_SECONDS / 4)

    with ThreadPoolExecutor() as executor:
        flush = executor.submit(flush_session)
        assert has_started.wait(TIMEOUT_SECONDS)
        time.sleep(1)
        session.send(b"later")
        time.sleep(0.3)  # The wait continues in intervals of 0.1 s, to run signal handlers.
        assert isinstance(server.receive(TIMEOUT_SECONDS), seqlink.Delivery)
        flush.result()


def test_receive_async_yields_while_events_are_queued(network: Network) -> None:
    server = network.create_messenger("server")
    session = network.create_messenger("client").open_session("server")
    for _ in range(2):
        session.send(b"")
    wait_until(lambda: server.get_metrics().messages_delivered == 2)

    async def receive_events() -> None:
        methods: list[Any] = [server.receive_async, server.receive_batch_async]
        for receive in methods:
            other_task = asyncio.create_task(asyncio.Event().wait())
            other_task.cancel()
            await receive()
            assert other_task.done()

    asyncio.run(receive_events())


def test_watch_yields_during_an_outage(process_group: ProcessGroup, tmp_path: Path) -> None:
    monitors = process_group.start_monitors(tmp_path / "cluster")
    config_path = tmp_path / "cluster/admin.0/seqlink.toml"

    async def read_during_outage(watch: seqlink.Watch) -> None:
        for _ in range(3):
            other_task = asyncio.create_task(asyncio.sleep(0.01))
            with pytest.raises(seqlink.UnavailableError):
                await watch.wait_for_change_async()
            assert other_task.done()

    with seqlink.MonitorClient(config_path, request_timeout=1) as client:
        watches = []

        def try_watch() -> object:
            with contextlib.suppress(seqlink.UnavailableError):
                watches.append(client.watch_prefix("pool/"))
            return watches

        wait_until(try_watch)
        for monitor in monitors:
            monitor.child.send_signal(signal.SIGSTOP)
        asyncio.run(read_during_outage(watches[0]))


@pytest.mark.parametrize("is_cancelled_first", [True, False])
@pytest.mark.parametrize("failure", ["flush_timeout", "flush_reset", "send_reset", "call_reset"])
def test_error_of_a_cancelled_job_does_not_count_as_a_report(
    network: Network, failure: str, is_cancelled_first: bool
) -> None:
    has_started, may_fail = threading.Event(), threading.Event()

    def fail_operation(session: seqlink.Session) -> None:
        has_started.set()
        assert may_fail.wait(TIMEOUT_SECONDS)
        if failure != "flush_timeout":
            session.close()
        if failure == "send_reset":
            session.send(b"")
        elif failure == "call_reset":
            session.call(b"", timeout=TIMEOUT_SECONDS)
        else:
            session.flush(0)

    async def cancel_job(executor: ThreadPoolExecutor) -> None:
        async with create_client(network, flush_timeout=0) as client:
            session = client.open_session("absent")
            session.send(b"")
            job = asyncio.get_running_loop().run_in_executor(executor, fail_operation, session)
            assert has_started.wait(TIMEOUT_SECONDS)
            if is_cancelled_first:
                job.cancel()
            may_fail.set()
            executor.shutdown()
            job.cancel()

    with pytest.raises(seqlink.UnconfirmedMessagesError, match="1 unconfirmed messages"):
        asyncio.run(cancel_job(ThreadPoolExecutor()))


def test_job_that_fails_at_its_start_and_is_cancelled_does_not_count_as_a_report(network: Network) -> None:
    async def cancel_job() -> None:
        async with create_client(network) as client:
            session = client.open_session("absent")
            session.send(b"")
            session.close()
            job = asyncio.get_running_loop().run_in_executor(None, session.send, b"")
            job.cancel()

    for _ in range(10):
        with pytest.raises(seqlink.UnconfirmedMessagesError):
            asyncio.run(cancel_job())


def test_block_in_a_cancelled_job_warns(network: Network) -> None:
    has_started, may_exit = threading.Event(), threading.Event()

    def send_and_exit() -> None:
        with create_client(network, flush_timeout=0) as client:
            client.open_session("absent").send(b"")
            has_started.set()
            assert may_exit.wait(TIMEOUT_SECONDS)

    async def cancel_job() -> None:
        job = asyncio.get_running_loop().run_in_executor(None, send_and_exit)
        assert has_started.wait(TIMEOUT_SECONDS)
        job.cancel()
        may_exit.set()

    with pytest.warns(RuntimeWarning, match="1 unconfirmed messages"):
        asyncio.run(cancel_job())


def test_error_that_a_cancellation_replaces_in_its_task_does_not_count_as_a_report(network: Network) -> None:
    async def cancel_before_wakeup() -> None:
        task = asyncio.current_task()
        assert task
        async with create_client(network, flush_timeout=0) as client:
            session = client.open_session("absent")
            session.send(b"")
            job = asyncio.get_running_loop().run_in_executor(None, session.flush, 0)
            cancel_task = task.cancel
            job.add_done_callback(lambda _: cancel_task())
            with pytest.raises(asyncio.CancelledError):
                await job

    with pytest.raises(seqlink.UnconfirmedMessagesError, match="1 unconfirmed messages"):
        asyncio.run(cancel_before_wakeup())


@pytest.mark.parametrize("report", ["none", "flush", "notice"])
def test_error_of_an_awaited_job_needs_a_report_to_the_owner(network: Network, report: str) -> None:
    async def await_job() -> None:
        async with create_client(network, flush_timeout=0) as client:
            session = client.open_session("absent")
            session.send(b"")
            with pytest.raises(seqlink.TimedOutError):
                await asyncio.to_thread(session.flush, 0.1)
            if report == "flush":
                with pytest.raises(seqlink.TimedOutError):
                    session.flush(0)
            elif report == "notice":
                session.close()
                assert isinstance(await asyncio.create_task(client.receive_async()), seqlink.ResetNotice)

    if report == "none":
        with pytest.raises(seqlink.UnconfirmedMessagesError):
            asyncio.run(await_job())
    else:
        asyncio.run(await_job())


def test_error_in_the_job_that_entered_the_block_counts_as_a_report(network: Network) -> None:
    def handle_error(client: seqlink.Messenger) -> None:
        with client:
            session = client.open_session("absent")
            session.send(b"")
            with pytest.raises(seqlink.TimedOutError):
                session.flush(0)

    asyncio.run(asyncio.to_thread(handle_error, create_client(network, flush_timeout=0)))


@pytest.mark.parametrize("caller", ["job", "task"])
def test_error_that_a_cancelled_gather_discards_does_not_count_as_a_report(
    network: Network, caller: str
) -> None:
    async def flush_session(session: seqlink.Session) -> None:
        if caller == "job":
            await asyncio.to_thread(session.flush, 0)
        else:
            session.flush(0)

    async def cancel_gather() -> None:
        async with create_client(network, flush_timeout=0) as client:
            session = client.open_session("absent")
            session.send(b"")
            flush = asyncio.create_task(flush_session(session))
            results = asyncio.gather(flush, asyncio.Event().wait(), return_exceptions=True)
            await asyncio.wait([flush])
            results.cancel()
            with pytest.raises(asyncio.CancelledError):
                await results

    with pytest.raises(seqlink.UnconfirmedMessagesError, match="1 unconfirmed messages"):
        asyncio.run(cancel_gather())


def test_flush_that_a_close_ends_does_not_count_as_a_report(network: Network) -> None:
    async def close_during_flush() -> None:
        async with create_client(network, flush_timeout=0) as client:
            session = client.open_session("absent")
            session.send(b"")
            with ThreadPoolExecutor() as executor:
                executor.submit(session.flush)
                client.close()

    with pytest.raises(seqlink.UnconfirmedMessagesError, match="1 unconfirmed messages"):
        asyncio.run(close_during_flush())


def test_flush_that_the_exit_ends_does_not_count_as_a_report(network: Network) -> None:
    for _ in range(10):
        with (
            ThreadPoolExecutor() as executor,
            pytest.raises(seqlink.UnconfirmedMessagesError),
            create_client(network, flush_timeout=0.02) as client,
        ):
            session = client.open_session("absent")
            session.send(b"")
            executor.submit(session.flush)


COLLECTION_PROGRAM = """
import gc, weakref
def check_untracked(address):
    assert address not in map(id, gc.get_objects())
    gc.collect()
    checked_addresses.append(address)
checked_addresses = []
expected_addresses = [id(value) for value in objects]
while objects:
    weakref.finalize(objects[0], check_untracked, id(objects[0]))
    del objects[0]
assert checked_addresses == expected_addresses
"""


def test_collection_during_the_destruction_of_an_event(process_group: ProcessGroup, tmp_path: Path) -> None:
    program = """
client = seqlink.Messenger("client", credentials, peer_addresses=addresses)
session = client.open_session("absent")
session.start_call(b"", timeout=120)
session.close()
objects = [client.receive(), client.receive()]
client.open_session("server").send(b"")
objects += [objects[0].unconfirmed[0], server.receive()]
"""
    run_python(process_group, PAIR_PROGRAM + program + COLLECTION_PROGRAM, tmp_path)


def test_collection_during_the_destruction_of_a_monitor_result(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    process_group.start_monitors(tmp_path / "cluster")
    program = """
import seqlink, sys
client = seqlink.MonitorClient(sys.argv[1], request_timeout=120)
watch = client.watch_prefix()
client.put_value("key", "")
objects = [client.get_value("key"), client.list_keys(), client.get_monitor_statuses()[0], next(watch)]
"""
    run_python(process_group, program + COLLECTION_PROGRAM, tmp_path / "cluster/admin.0/seqlink.toml")


@pytest.mark.parametrize("start_method", ["fork", "forkserver", "spawn"])
def test_worker_process_reports_unconfirmed_messages_after_its_last_send(
    process_group: ProcessGroup, tmp_path: Path, start_method: str
) -> None:
    program = """
import atexit, multiprocessing, seqlink, sys, threading
def send_after_main_thread(session):
    threading.main_thread().join()
    session.send(b"")
def run_worker():
    global client
    client = seqlink.Messenger("client", seqlink.CertificateAuthority("test").issue_credentials("client"))
    session = client.open_session("absent")
    child = multiprocessing.get_context("fork").Process()
    child.start()
    child.join()
    threading.Thread(target=send_after_main_thread, args=[session]).start()
    if sys.argv[1] == "spawn":
        atexit.register(session.send, b"")
    else:
        session.send(b"")
if __name__ == "__main__":
    worker = multiprocessing.get_context(sys.argv[1]).Process(target=run_worker)
    worker.start()
    worker.join()
    sys.exit(worker.exitcode)
"""
    (tmp_path / "program.py").write_text(program)
    process = process_group.start_program(sys.executable, tmp_path / "program.py", start_method)
    process.assert_exit_status(0)
    assert process.read_errors().count("closed with 2 unconfirmed messages") == 1


@pytest.mark.parametrize("receive_call", ["server.receive()", "executor.submit(server.receive).result()"])
def test_receive_during_a_signal_handler_keeps_the_order(
    process_group: ProcessGroup, tmp_path: Path, receive_call: str
) -> None:
    program = f"""
import concurrent.futures, signal, time
client = seqlink.Messenger("client", credentials, peer_addresses=addresses)
session = client.open_session("server")
sequences = []
signal.signal(signal.SIGUSR1, lambda *_: sequences.append({receive_call}.sequence))
def signal_and_send():
    time.sleep(0.02)
    signal.raise_signal(signal.SIGUSR1)  # The handler stays pending while the main thread waits.
    session.send(b"")
    session.send(b"")
with concurrent.futures.ThreadPoolExecutor(1) as executor:
    for _ in range(10):
        threading.Thread(target=signal_and_send).start()
        sequences.append(server.receive().sequence)
assert sequences == list(range(1, 21)), sequences
"""
    run_python(process_group, PAIR_PROGRAM + program, tmp_path)


def test_watch_does_not_need_the_default_executor(process_group: ProcessGroup, tmp_path: Path) -> None:
    process_group.start_monitors(tmp_path / "cluster")

    async def read_beside_a_blocked_job(client: seqlink.MonitorClient) -> None:
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(1))
        may_end = threading.Event()
        loop.run_in_executor(None, may_end.wait)
        try:
            change = asyncio.create_task(client.watch_prefix().wait_for_change_async())
            await asyncio.sleep(0.1)
            client.put_value("key", "")
            assert (await asyncio.wait_for(change, TIMEOUT_SECONDS / 4)).key == b"key"
        finally:
            may_end.set()

    with seqlink.MonitorClient(tmp_path / "cluster/admin.0/seqlink.toml", request_timeout=120) as client:
        asyncio.run(read_beside_a_blocked_job(client))


@pytest.mark.parametrize(
    "receive_call", ["server.receive_batch(50_000)", "asyncio.run(server.receive_batch_async(50_000))"]
)
def test_periodic_signal_handler_does_not_livelock_a_large_batch(
    process_group: ProcessGroup, tmp_path: Path, receive_call: str
) -> None:
    program = f"""
import asyncio, signal, time
client = seqlink.Messenger("client", credentials, peer_addresses=addresses)
session = client.open_session("server")
for _ in range(50_000):
    session.send(b"")
while server.get_metrics().messages_delivered < 50_000:
    time.sleep(0.01)
retry_count = 0
def open_session(_, frame):
    global retry_count
    retry_count += frame.f_code.co_name in ("receive_batch", "_try_receive")
    assert retry_count < 100, "100 signal handlers have run in one receive"
    server.open_session("absent")
    signal.setitimer(signal.ITIMER_REAL, 0.001)
signal.signal(signal.SIGALRM, open_session)
signal.signal(signal.SIGINT, signal.SIG_DFL)  # Otherwise asyncio.run formats its task's result.
signal.setitimer(signal.ITIMER_REAL, 0.001)
try:
    events = {receive_call}
finally:
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
assert events and [event.sequence for event in events] == list(range(1, len(events) + 1))
"""
    run_python(process_group, PAIR_PROGRAM + program, tmp_path)


@pytest.mark.parametrize(
    ("module", "statement"),
    [("multiprocessing.util", "create_client().close()"), ("asyncio", "asyncio.run(run_block())")],
)
def test_first_use_takes_no_import_lock_that_a_forked_child_could_inherit(
    process_group: ProcessGroup, module: str, statement: str
) -> None:
    program = f"""
import seqlink, sys, {module}
def create_client():
    return seqlink.Messenger("client", seqlink.CertificateAuthority("test").issue_credentials("client"))
async def run_block():
    async with create_client():
        pass
imported_names = []
sys.addaudithook(lambda event, arguments: event == "import" and imported_names.append(arguments[0]))
{statement}
assert not imported_names, imported_names
"""
    run_python(process_group, program)


def test_idle_async_watch_starts_one_thread_and_does_not_delay_the_exit(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    process_group.start_monitors(tmp_path / "cluster")
    program = """
import asyncio, seqlink, sys, threading
watch = seqlink.MonitorClient(sys.argv[1], request_timeout=120).watch_prefix()
threads, start_thread = [], threading.Thread.start
threading.Thread.start = lambda thread: (threads.append(thread), start_thread(thread))
async def start_idle_wait():
    threads.clear()
    task = asyncio.create_task(watch.wait_for_change_async())
    while not threads:
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.5)
    assert len(threads) == 1, threads
    return task
loop = asyncio.new_event_loop()
task = loop.run_until_complete(start_idle_wait())
task.cancel()
loop.run_until_complete(asyncio.wait([task]))
threads[0].join()
task = loop.run_until_complete(start_idle_wait())
"""
    run_python(process_group, program, tmp_path / "cluster/admin.0/seqlink.toml")


def test_exit_waits_for_the_closing_flush_of_a_daemon_thread(process_group: ProcessGroup) -> None:
    program = """
import asyncio, atexit, seqlink, sys, threading, time
credentials = seqlink.CertificateAuthority("test").issue_credentials("client")
async def run_client():
    async with seqlink.Messenger("client", credentials, flush_timeout=2) as client:
        client.open_session("absent").send(b"")
threads, start_thread = [], threading.Thread.start
threading.Thread.start = lambda thread: (start_thread(thread), threads.append(thread))
start_thread(threading.Thread(target=asyncio.run, args=[run_client()], daemon=True))
while not threads:
    time.sleep(0.01)
atexit.register(lambda: sys.stderr.write(f"is_flushing={threads[0].is_alive()}"))
"""
    assert "is_flushing=False" in run_python(process_group, program)


@pytest.mark.parametrize("setup", ["", "atexit.register(loop.run_until_complete, asyncio.sleep(0.05))"])
def test_pending_async_watch_does_not_prevent_the_finalization_of_globals(
    process_group: ProcessGroup, tmp_path: Path, setup: str
) -> None:
    process_group.start_monitors(tmp_path / "cluster")
    program = f"""
import asyncio, atexit, seqlink, sys
watch = seqlink.MonitorClient(sys.argv[1], request_timeout=120).watch_prefix()
output_file = open(sys.argv[2], "w")
output_file.write("buffered")
async def wait_for_change():
    await watch.wait_for_change_async()
loop = asyncio.new_event_loop()
{setup}
task = loop.create_task(wait_for_change())
loop.run_until_complete(asyncio.sleep(0.2))
"""
    run_python(process_group, program, tmp_path / "cluster/admin.0/seqlink.toml", tmp_path / "output")
    assert (tmp_path / "output").read_text() == "buffered"


def test_process_exits_after_concurrent_first_async_calls(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    process_group.start_monitors(tmp_path / "cluster")
    # Both threads execute seqlink._asyncio. The discarded copy's exit handler runs first.
    program = """
import asyncio, atexit, seqlink, sys, threading, time
client = seqlink.MonitorClient(sys.argv[1], request_timeout=120)
barrier = threading.Barrier(2)
register_handler = atexit.register
def register_in_order(handler):
    if barrier.wait() == 1:
        while "seqlink._asyncio" not in sys.modules:
            time.sleep(0.01)
    return register_handler(handler)
atexit.register = register_in_order
async def wait_for_change(watch):
    await watch.wait_for_change_async()
for _ in range(2):
    threading.Thread(target=asyncio.run, args=[wait_for_change(client.watch_prefix())], daemon=True).start()
while sum(thread.name == "seqlink-asyncio" and thread.is_alive() for thread in threading.enumerate()) < 2:
    time.sleep(0.01)
"""
    assert run_python(process_group, program, tmp_path / "cluster/admin.0/seqlink.toml") == ""
