"""Sessions through the Python module."""

import ast
import asyncio
import contextlib
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import cast

import pytest
import seqlink
from processes import SOURCE_DIRECTORY, TIMEOUT_SECONDS, ProcessGroup

AUTHORITY = seqlink.CertificateAuthority("test")
QUEUE_LIMIT_BYTES = 1 << 20


def create_server(directory: Path, address: str = "127.0.0.1:0", confirm: bool = True) -> seqlink.Messenger:
    return seqlink.Messenger(
        "server",
        AUTHORITY.issue_credentials("server"),
        data_directory=directory,
        listen_address=address,
        inbox_limit_bytes=QUEUE_LIMIT_BYTES,
        confirm_on_receive=confirm,
    )


def create_client(server: seqlink.Messenger, flush_timeout: float = TIMEOUT_SECONDS) -> seqlink.Messenger:
    return seqlink.Messenger(
        "client",
        AUTHORITY.issue_credentials("client"),
        peer_addresses={"server": server.listen_address},
        send_queue_limit_bytes=QUEUE_LIMIT_BYTES,
        flush_timeout=flush_timeout,
    )


@contextlib.contextmanager
def discard_on_exit(messenger: seqlink.Messenger) -> Iterator[seqlink.Messenger]:
    """Closes without a flush, and discards the messages that come back."""
    with contextlib.suppress(seqlink.UnconfirmedMessagesError), messenger, contextlib.closing(messenger):
        yield messenger


@pytest.fixture
def server(tmp_path: Path) -> Iterator[seqlink.Messenger]:
    with discard_on_exit(create_server(tmp_path)) as messenger:
        yield messenger


@pytest.fixture
def client(server: seqlink.Messenger) -> Iterator[seqlink.Messenger]:
    with discard_on_exit(create_client(server)) as messenger:
        yield messenger


def receive_delivery(messenger: seqlink.Messenger) -> seqlink.Delivery:
    event = messenger.receive(TIMEOUT_SECONDS)
    assert isinstance(event, seqlink.Delivery)
    return event


def receive_reset(messenger: seqlink.Messenger) -> seqlink.ResetNotice:
    event = messenger.receive(TIMEOUT_SECONDS)
    assert isinstance(event, seqlink.ResetNotice)
    return event


def test_shares_only_immutable_buffers(server: seqlink.Messenger, client: seqlink.Messenger) -> None:
    session = client.open_session("server")
    block = bytes(range(256)) * 256
    mutable_block = bytearray(block)
    oversized_block = block * 2
    initial_count = sys.getrefcount(block)
    absent_session = client.open_session("absent")
    absent_session.send(memoryview(block))
    assert sys.getrefcount(block) == initial_count + 1
    absent_session.close()
    assert receive_reset(client).unconfirmed[0].payload == block

    session.send(block)
    assert receive_delivery(server).payload == block
    session.send(memoryview(oversized_block)[: len(block)])
    assert sys.getrefcount(oversized_block) == initial_count
    assert receive_delivery(server).payload == block
    session.send(memoryview(mutable_block).toreadonly())
    mutable_block.clear()
    assert receive_delivery(server).payload == block

    deadline = time.monotonic() + TIMEOUT_SECONDS
    while sys.getrefcount(block) > initial_count:
        assert time.monotonic() < deadline
        session.flush(TIMEOUT_SECONDS)


def test_sends_a_tuple_as_one_payload(server: seqlink.Messenger, client: seqlink.Messenger) -> None:
    session = client.open_session("server")
    session.send((b"first ", b"", bytearray(b"second")))
    request = receive_delivery(server)
    request.reply((b"got ", request))
    assert receive_delivery(client).payload == b"got first second"
    with pytest.raises(TypeError):
        session.send((b"bytes", "text"))  # type: ignore[arg-type]


def test_delivers_fields_and_reply(server: seqlink.Messenger, client: seqlink.Messenger) -> None:
    session = client.open_session("server")
    assert session.send(bytearray(b"\x00\xff"), header=b"header", channel=2) == 1
    request = receive_delivery(server)
    assert (request.payload, request.header, request.channel, request.sequence) == (
        b"\x00\xff",
        b"header",
        2,
        1,
    )
    request.session.send(memoryview(b"a reply")[2:])
    reply = receive_delivery(client)
    assert (reply.payload, reply.peer_incarnation) == (b"reply", server.incarnation)
    assert {reply.session} == {session}
    assert repr(reply).startswith("Delivery(sequence=1, payload=b'reply', header=b'', channel=0, metadata=")


def test_keeps_order_across_backpressure_and_cuts(
    server: seqlink.Messenger, client: seqlink.Messenger
) -> None:
    """The sender blocks on a full queue, so this also fails if a blocking call holds the GIL."""
    expected_payloads = [b"%1000d" % index for index in range(20_000)]
    session = client.open_session("server")

    def send_payloads() -> None:
        for index, payload in enumerate(expected_payloads):
            session.send(payload, timeout=TIMEOUT_SECONDS)
            if index % 5000 == 4000:
                session.abort_connection()
        session.flush(TIMEOUT_SECONDS)

    payloads: list[bytes] = []
    with ThreadPoolExecutor() as executor:
        sending = executor.submit(send_payloads)
        while len(payloads) < len(expected_payloads):
            events = server.receive_batch(timeout=TIMEOUT_SECONDS)
            assert 0 < len(events) <= 256
            payloads += [event.payload for event in events if isinstance(event, seqlink.Delivery)]
        sending.result()
    assert payloads == expected_payloads
    assert session.get_confirmed_sequence() == len(expected_payloads)
    assert session.get_status().connection_count > 1


def test_unreceived_messages_cause_backpressure(client: seqlink.Messenger) -> None:
    session = client.open_session("server")
    with pytest.raises(seqlink.TimedOutError):
        for _ in range(QUEUE_LIMIT_BYTES // 1000):
            session.send(bytes(1000), timeout=0.2)
    with pytest.raises(seqlink.WouldBlockError):
        session.send(bytes(1000), timeout=0)
    assert session.get_confirmed_sequence() == 0


def test_restart_returns_unconfirmed_messages_before_a_new_session(tmp_path: Path) -> None:
    with create_server(tmp_path, confirm=False) as server, create_client(server) as client:
        session = client.open_session("server")
        session.send(b"confirmed")
        receive_delivery(server).confirm()
        session.flush(TIMEOUT_SECONDS)
        session.send(b"held")
        held_delivery = receive_delivery(server)
        server.close()
        with pytest.raises(seqlink.SessionResetError):
            session.flush(TIMEOUT_SECONDS)
        assert client.open_session("server") == session

        notice = receive_reset(client)
        assert (notice.session, notice.reason) == (session, "peer_closed")
        assert [(item.payload, item.is_maybe_delivered) for item in notice.unconfirmed] == [
            (held_delivery.payload, True)
        ]
        with create_server(tmp_path / "restarted") as restarted_server:
            client.set_peer_address("server", restarted_server.listen_address)
            client.open_session("server").send(b"repair")
            assert receive_delivery(restarted_server).payload == b"repair"


def test_dropped_deliveries_return_to_the_sender(tmp_path: Path) -> None:
    with create_server(tmp_path, confirm=False) as server, create_client(server) as client:
        session = client.open_session("server")
        for index in range(100):
            session.send(b"%d" % index)
        deliveries = [receive_delivery(server) for _ in range(100)]
        deliveries[0].confirm()
        deliveries.clear()
        notice = receive_reset(client)
        assert notice.reason == receive_reset(server).reason == "delivery_abandoned"
        assert [item.payload for item in notice.unconfirmed] == [b"%d" % index for index in range(1, 100)]


def test_call_returns_the_reply_or_raises(server: seqlink.Messenger, client: seqlink.Messenger) -> None:
    session = client.open_session("server")
    with pytest.raises(seqlink.TimedOutError):
        session.call(b"slow", timeout=0.05)
    receive_delivery(server).reply(b"late")
    with ThreadPoolExecutor() as executor:
        future = executor.submit(session.call, b"ping", metadata=b"key", timeout=TIMEOUT_SECONDS)
        request = receive_delivery(server)
        payload_view = memoryview(cast(bytes, request))  # mypy 1.0 ignores __buffer__.
        assert (bytes(payload_view), request.metadata, request.is_call) == (b"ping", b"key", True)
        with pytest.raises(ValueError, match="channel 0 is not above"):
            request.reply(b"pong", channel=0)
        request.reply(b"pong")
        assert (future.result().payload, future.result().channel) == (b"pong", 1)

        future = executor.submit(session.call, b"unanswered", timeout=TIMEOUT_SECONDS)
        receive_delivery(server).session.close()
        assert isinstance(future.exception(), seqlink.SessionResetError)
    assert receive_reset(client).reason == "peer_closed"  # The late reply was dropped.


def test_proxy_forwards_calls_under_backpressure(tmp_path: Path, server: seqlink.Messenger) -> None:
    payloads = [b"%20000d" % index for index in range(300)]
    proxy = seqlink.Messenger(
        "proxy",
        AUTHORITY.issue_credentials("proxy"),
        data_directory=tmp_path / "proxy",
        listen_address="127.0.0.1:0",
        peer_addresses={"server": server.listen_address},
        send_queue_limit_bytes=QUEUE_LIMIT_BYTES // 2,
        confirm_on_receive=False,
    )
    client = seqlink.Messenger(
        "client.a",
        AUTHORITY.issue_credentials("client.a"),
        peer_addresses={"proxy": proxy.listen_address},
        send_queue_limit_bytes=QUEUE_LIMIT_BYTES,
    )

    def run_server() -> None:
        for _ in payloads:
            request = receive_delivery(server)
            request.reply(request.payload[::-1])

    def run_proxy() -> None:
        requests = {}
        for _ in range(2 * len(payloads)):
            event = proxy.receive(TIMEOUT_SECONDS)
            if isinstance(event, seqlink.Delivery):
                assert event.session.peer_role == "client"
                target = proxy.open_session("server")
                requests[event.call_or_defer(target, event, timeout=TIMEOUT_SECONDS)] = event
            else:
                assert isinstance(event, seqlink.CallResult) and event.reply is not None
                request = requests.pop(event.call_id)
                request.reply(event.reply)
                request.confirm()
                event.reply.confirm()

    def receive_reply() -> tuple[int, bytes]:
        result = client.receive(TIMEOUT_SECONDS)
        assert isinstance(result, seqlink.CallResult) and result.reply is not None
        return result.call_id, result.reply.payload

    with proxy, client, ThreadPoolExecutor() as executor:
        futures = [executor.submit(run_server), executor.submit(run_proxy)]
        session = client.open_session("proxy")
        results = executor.submit(lambda: [receive_reply() for _ in payloads])
        expected = [(session.start_call(item, timeout=TIMEOUT_SECONDS), item[::-1]) for item in payloads]
        assert results.result() == expected
        for future in futures:
            future.result()


def test_timer_is_received_unless_cancelled(server: seqlink.Messenger) -> None:
    cancelled_timer = server.start_timer(TIMEOUT_SECONDS)
    timer = server.start_timer(0.01)
    assert cancelled_timer.cancel()
    assert server.receive(TIMEOUT_SECONDS) is timer
    assert not timer.cancel()
    assert not cancelled_timer.cancel()


def test_open_session_never_passes_an_unreceived_notice(client: seqlink.Messenger) -> None:
    for _ in range(200):
        session = client.open_session("server")
        session.close()  # The dispatch thread queues the notice during the following calls.
        assert all(client.open_session("server") == session for _ in range(500))
        assert receive_reset(client).session == session


def test_close_wakes_a_receiving_thread(server: seqlink.Messenger) -> None:
    assert server.receive(timeout=0) is None
    threading.Timer(0.05, server.close).start()
    with pytest.raises(seqlink.ClosedError):
        server.receive(TIMEOUT_SECONDS)


def test_cancelled_async_receive_loses_no_message(
    server: seqlink.Messenger, client: seqlink.Messenger
) -> None:
    expected_payloads = [b"%d" % index for index in range(300)]
    session = client.open_session("server")

    def send_payloads() -> None:
        for payload in expected_payloads:
            session.send(payload)
            time.sleep(0.001)

    async def receive_payloads() -> list[bytes]:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(server.receive_async(), 0.01)
        sending = asyncio.create_task(asyncio.to_thread(send_payloads))
        events: list[object] = []
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while len(events) < len(expected_payloads):
                with contextlib.suppress(TimeoutError):
                    events.append(await asyncio.wait_for(server.receive_async(), 0.001))
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(0.001):
                        events += await server.receive_batch_async()
        await sending
        return [event.payload for event in events if isinstance(event, seqlink.Delivery)]

    assert asyncio.run(receive_payloads()) == expected_payloads


def test_concurrent_async_receivers_wake_for_events_and_close(server: seqlink.Messenger) -> None:
    async def receive_events() -> None:
        async with asyncio.timeout(TIMEOUT_SECONDS):
            async with server:
                tasks = [asyncio.create_task(server.receive_async()) for _ in range(3)]
                await asyncio.sleep(0)
                timer = server.start_timer(0)
                done_tasks, waiting_tasks = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                assert [task.result() for task in done_tasks] == [timer]
            errors = await asyncio.gather(*waiting_tasks, return_exceptions=True)
            assert [type(error) for error in errors] == [seqlink.ClosedError] * 2

    asyncio.run(receive_events())


def test_interrupted_receive_leaves_its_message_queued(
    server: seqlink.Messenger, client: seqlink.Messenger
) -> None:
    session = client.open_session("server")
    session.send(b"connect")
    receive_delivery(server)

    def interrupt_and_send() -> None:
        signal.raise_signal(signal.SIGUSR1)
        session.send(b"")

    for sequence in range(2, 7):
        # The message arrives after the signal, and before the wait's next check for signals.
        sender = threading.Timer(0.02, interrupt_and_send)
        previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
        with pytest.raises(KeyboardInterrupt):
            sender.start()
            server.receive(TIMEOUT_SECONDS)
        sender.join()
        signal.signal(signal.SIGUSR1, previous_handler)
        assert session.get_confirmed_sequence() < sequence
        assert receive_delivery(server).sequence == sequence


@pytest.mark.parametrize("calls_exit", [False, True])
def test_normal_exit_of_with_block_flushes(server: seqlink.Messenger, calls_exit: bool) -> None:
    payloads = [b"%d" % index for index in range(100)]
    with ThreadPoolExecutor() as executor:
        received_payloads = executor.submit(lambda: [receive_delivery(server).payload for _ in payloads])
        with contextlib.suppress(SystemExit), create_client(server) as client:
            for payload in payloads:
                client.open_session("server").send(payload)
            if calls_exit:
                sys.exit(0)
        assert received_payloads.result() == payloads


def test_exit_of_with_block_raises_with_the_returned_messages(server: seqlink.Messenger) -> None:
    with (
        pytest.raises(seqlink.UnconfirmedMessagesError, match="2 unconfirmed messages") as raised,
        create_client(server, flush_timeout=0.05) as client,
    ):
        closed_session = client.open_session("absent")
        closed_session.send(b"reset earlier")
        closed_session.close()
        client.open_session("server").send(b"not received")
    payloads = {item.payload for notice in raised.value.notices for item in notice.unconfirmed}
    assert payloads == {b"reset earlier", b"not received"}


def fail_flush(_: seqlink.Messenger, session: seqlink.Session) -> None:
    session.send(b"")
    with pytest.raises(TimeoutError):
        session.flush(0.01)


def fail_call(_: seqlink.Messenger, session: seqlink.Session) -> None:
    with pytest.raises(TimeoutError):
        session.call(b"", timeout=0.01)


def receive_failed_call(client: seqlink.Messenger, session: seqlink.Session) -> None:
    session.start_call(b"", timeout=0.01)
    assert isinstance(client.receive(TIMEOUT_SECONDS), seqlink.CallResult)


def fail_send(_: seqlink.Messenger, session: seqlink.Session) -> None:
    session.send(b"")
    session.close()
    with pytest.raises(seqlink.SessionResetError):
        session.send(b"")


Operation = Callable[[seqlink.Messenger, seqlink.Session], object]


@pytest.mark.parametrize("fail", [fail_flush, fail_call, receive_failed_call, fail_send])
def test_exit_of_with_block_does_not_repeat_a_reported_failure(
    server: seqlink.Messenger, fail: Operation
) -> None:
    start_time = time.monotonic()
    with create_client(server) as client:
        fail(client, client.open_session("absent"))
    assert time.monotonic() - start_time < TIMEOUT_SECONDS, "the exit has waited for flush_timeout"


@pytest.mark.parametrize("fail", [fail_flush, fail_call, receive_failed_call])
@pytest.mark.parametrize("is_call", [False, True])
def test_exit_of_with_block_raises_for_a_message_after_a_reported_failure(
    server: seqlink.Messenger, fail: Operation, is_call: bool
) -> None:
    with pytest.raises(seqlink.UnconfirmedMessagesError), create_client(server, flush_timeout=0.05) as client:
        session = client.open_session("absent")
        fail(client, session)
        if is_call:
            session.start_call(b"", timeout=0.01)
        else:
            session.send(b"")


def test_failed_call_and_receive_timeout_do_not_report_an_earlier_message(server: seqlink.Messenger) -> None:
    with pytest.raises(seqlink.UnconfirmedMessagesError), create_client(server, flush_timeout=0.05) as client:
        session = client.open_session("absent")
        session.send(b"")
        fail_call(client, session)
        assert client.receive(0.01) is None


def test_exception_in_with_block_names_the_returned_messages(server: seqlink.Messenger) -> None:
    with pytest.raises(KeyboardInterrupt) as raised, create_client(server) as client:
        client.open_session("server").send(b"not received")
        raise KeyboardInterrupt
    assert "1 unconfirmed messages" in raised.value.__notes__[0]
    assert receive_reset(client).unconfirmed[0].payload == b"not received"


def test_destroyed_messenger_warns_of_unconfirmed_messages(server: seqlink.Messenger) -> None:
    client = create_client(server)
    client.open_session("server").send(b"not received")
    with pytest.warns(RuntimeWarning, match="1 unconfirmed messages"):
        del client


def test_large_properties_are_not_converted_on_each_access(
    server: seqlink.Messenger, client: seqlink.Messenger
) -> None:
    session = client.open_session("server")
    session.start_call(b"", timeout=TIMEOUT_SECONDS)
    receive_delivery(server).reply(bytes(10_000))
    result = client.receive(TIMEOUT_SECONDS)
    assert isinstance(result, seqlink.CallResult) and result.reply is not None
    assert len({id(payload) for payload in [result.reply.payload for _ in range(10)]}) <= 2
    session.send(bytes(10_000))
    session.close()
    notice = receive_reset(client)
    assert notice.unconfirmed is notice.unconfirmed
    assert len({id(payload) for payload in [notice.unconfirmed[-1].payload for _ in range(10)]}) <= 2


def test_invalid_arguments_are_named(client: seqlink.Messenger) -> None:
    session = client.open_session("server")
    with pytest.raises(ValueError, match="channel 8"):
        session.send(b"", channel=8)
    with pytest.raises(ValueError, match="header of 65 bytes"):
        session.send(b"", header=bytes(65))
    with pytest.raises(ValueError, match="metadata of 65537 bytes"):
        session.send(b"", metadata=bytes(65537))
    with pytest.raises(ValueError, match="message_too_large"):
        session.send(bytes(QUEUE_LIMIT_BYTES))
    with pytest.raises(ValueError, match="timeout nan"):
        client.receive(float("nan"))
    with pytest.raises(ValueError, match="no spaces"):
        client.open_session("no spaces")
    with pytest.raises(TypeError):
        session.send("text")  # type: ignore[arg-type]
    assert session.send(b"valid") == 1


CHILD_PROGRAM = """
import seqlink, sys, threading, time
messenger = seqlink.Messenger("client", seqlink.CertificateAuthority("test").issue_credentials("client"))
session = messenger.open_session("absent")
session.send(b"unconfirmed")
"""


def test_interpreter_exits_while_daemon_threads_wait(process_group: ProcessGroup) -> None:
    program = """
class SlowFinalizer:  # Makes the threads return from their waits while the interpreter finalizes.
    def __del__(self, sleep=time.sleep):
        sleep(0.3)
sys.modules["slow_finalizer"] = SlowFinalizer()
for target in (messenger.receive, session.flush):
    threading.Thread(target=target, daemon=True).start()
"""
    process_group.start_program(sys.executable, "-c", CHILD_PROGRAM + program).assert_exit_status(0)


def test_keyboard_interrupt_ends_a_wait(process_group: ProcessGroup) -> None:
    program = """
import os, signal
signal.signal(signal.SIGINT, signal.default_int_handler)
threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGINT)).start()
messenger.receive()
"""
    process = process_group.start_program(sys.executable, "-c", CHILD_PROGRAM + program)
    process.assert_exit_status(-signal.SIGINT)


PAIR_PROGRAM = """
import os, seqlink, sys, threading
authority = seqlink.CertificateAuthority("test")
credentials = authority.issue_credentials("client")
server = seqlink.Messenger(
    "server", authority.issue_credentials("server"), data_directory=sys.argv[1], listen_address="127.0.0.1:0")
addresses = {"server": server.listen_address}
"""


def test_forked_child_cannot_use_or_disturb_the_parent(process_group: ProcessGroup, tmp_path: Path) -> None:
    program = """
client = seqlink.Messenger("client", credentials, peer_addresses=addresses)
session = client.open_session("server")
session.send(b"before")
delivery = server.receive()
threading.Thread(target=client.receive, daemon=True).start()
if os.fork() == 0:
    for operation in (lambda: session.send(b"x"), lambda: session.call(b"x", timeout=1), session.flush,
                      lambda: delivery.reply(b"x"), client.receive, lambda: client.open_session("server")):
        try:
            operation()
            sys.exit("the operation succeeded")
        except seqlink.Error as error:
            assert error.code == "used_after_fork"
    own_client = seqlink.Messenger("client", credentials, peer_addresses=addresses)
    session.close(), client.close(), server.close()
    del session, delivery, client, server
    own_client.open_session("server").send(b"own")
    own_client.open_session("server").flush()
    sys.exit()
assert server.receive().payload == b"own"
assert os.wait()[1] == 0
assert server.receive().reason == "peer_closed"
session.send(b"after")
assert server.receive().payload == b"after"
assert session.get_status().connection_count == 1
"""
    process_group.start_program(
        sys.executable, "-c", PAIR_PROGRAM + program, str(tmp_path)
    ).assert_exit_status(0)


def test_frequent_interrupts_lose_no_message(process_group: ProcessGroup, tmp_path: Path) -> None:
    program = """
import signal
def send_messages():
    with seqlink.Messenger("client", credentials, peer_addresses=addresses) as client:
        for _ in range(50_000):
            client.open_session("server").send(b"")
def interrupt_receive(*_):
    global is_receiving
    if is_receiving:
        is_receiving = False
        raise KeyboardInterrupt
is_receiving = False
threading.Thread(target=send_messages).start()
signal.signal(signal.SIGALRM, interrupt_receive)
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
last_sequence = interrupt_count = 0
while last_sequence < 50_000:
    try:
        is_receiving = True
        event = server.receive()
        is_receiving = False
    except KeyboardInterrupt:
        interrupt_count += 1
        continue
    last_sequence += 1
    assert event.sequence == last_sequence
signal.setitimer(signal.ITIMER_REAL, 0)
assert interrupt_count > 0
"""
    process_group.start_program(
        sys.executable, "-c", PAIR_PROGRAM + program, str(tmp_path)
    ).assert_exit_status(0)


def test_interpreter_exits_during_handshakes(process_group: ProcessGroup, tmp_path: Path) -> None:
    program = """
def connect_repeatedly(server=server):
    client = seqlink.Messenger("client", credentials, peer_addresses=addresses)
    while True:
        client.open_session("server").abort_connection()
        client.receive(0.001)
for _ in range(16):
    threading.Thread(target=connect_repeatedly, daemon=True).start()
while not server.list_sessions():
    server.receive(0.001)
"""
    for _ in range(10):
        process = process_group.start_program(sys.executable, "-c", PAIR_PROGRAM + program, str(tmp_path))
        process.assert_exit_status(0)


def test_type_stubs_list_exactly_the_public_names() -> None:
    stub_module = ast.parse((SOURCE_DIRECTORY / "python/seqlink/__init__.pyi").read_text())
    stub_classes = {node.name: node for node in stub_module.body if isinstance(node, ast.ClassDef)}

    def list_members(node: ast.ClassDef) -> set[str]:
        names = {item.name for item in node.body if isinstance(item, ast.FunctionDef | ast.AsyncFunctionDef)}
        names |= {ast.unparse(item.target) for item in node.body if isinstance(item, ast.AnnAssign)}
        if [ast.unparse(base) for base in node.bases] == ["_Message"]:
            names |= list_members(stub_classes["_Message"])
        return {name for name in names if not name.startswith("_")}

    classes = {name: value for name, value in vars(seqlink).items() if not name.startswith("_")}
    assert set(classes) == set(stub_classes) - {"_Message"}
    for class_name, runtime_class in classes.items():
        if not issubclass(runtime_class, Exception):
            runtime_members = {name for name in vars(runtime_class) if not name.startswith("_")}
            assert runtime_members == list_members(stub_classes[class_name]), class_name
