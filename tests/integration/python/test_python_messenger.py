"""Sessions through the Python module."""

import ast
import signal
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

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


def create_client(server: seqlink.Messenger) -> seqlink.Messenger:
    return seqlink.Messenger(
        "client",
        AUTHORITY.issue_credentials("client"),
        peer_addresses={"server": server.listen_address},
        send_queue_limit_bytes=QUEUE_LIMIT_BYTES,
    )


@pytest.fixture
def server(tmp_path: Path) -> Iterator[seqlink.Messenger]:
    with create_server(tmp_path) as messenger:
        yield messenger


@pytest.fixture
def client(server: seqlink.Messenger) -> Iterator[seqlink.Messenger]:
    with create_client(server) as messenger:
        yield messenger


def receive_delivery(messenger: seqlink.Messenger) -> seqlink.Delivery:
    event = messenger.receive(TIMEOUT_SECONDS)
    assert isinstance(event, seqlink.Delivery)
    return event


def receive_reset(messenger: seqlink.Messenger) -> seqlink.ResetNotice:
    event = messenger.receive(TIMEOUT_SECONDS)
    assert isinstance(event, seqlink.ResetNotice)
    return event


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
    request.session.send(memoryview(b"a reply")[2:], is_dependent=True)
    reply = receive_delivery(client)
    assert (reply.payload, reply.peer_incarnation) == (b"reply", server.incarnation)
    assert {reply.session} == {session}
    assert repr(reply).startswith("Delivery(sequence=1, payload=b'reply', header=b'', channel=0, session=")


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


def test_invalid_arguments_are_named(client: seqlink.Messenger) -> None:
    session = client.open_session("server")
    with pytest.raises(ValueError, match="channel 4"):
        session.send(b"", channel=4)
    with pytest.raises(ValueError, match="header of 65 bytes"):
        session.send(b"", header=bytes(65))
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


def test_type_stubs_list_exactly_the_public_names() -> None:
    stub_module = ast.parse((SOURCE_DIRECTORY / "python/seqlink/__init__.pyi").read_text())
    stub_classes = {node.name: node for node in stub_module.body if isinstance(node, ast.ClassDef)}

    def list_members(node: ast.ClassDef) -> set[str]:
        names = {item.name for item in node.body if isinstance(item, ast.FunctionDef)}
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
