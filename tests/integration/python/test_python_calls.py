"""Rejection, cancellation, deadlines and bounded memory through the Python module."""

import contextlib
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import pytest
import seqlink
from processes import TIMEOUT_SECONDS, wait_until

AUTHORITY = seqlink.CertificateAuthority("test")
QUEUE_LIMIT_BYTES = 16 << 20
Event = TypeVar("Event")


class Network:
    """Creates messengers that know the address of each earlier server."""

    def __init__(self, directory: Path, exit_stack: contextlib.ExitStack) -> None:
        self.directory = directory
        self.exit_stack = exit_stack
        self.addresses: dict[str, str] = {}

    def create_messenger(self, name: str, **options: Any) -> seqlink.Messenger:
        if not name.startswith("client"):
            options |= {"data_directory": self.directory / name, "listen_address": "127.0.0.1:0"}
        messenger = seqlink.Messenger(
            name,
            AUTHORITY.issue_credentials(name),
            peer_addresses=self.addresses,
            send_queue_limit_bytes=QUEUE_LIMIT_BYTES,
            inbox_limit_bytes=QUEUE_LIMIT_BYTES,
            flush_timeout=0,
            **options,
        )
        if not name.startswith("client"):
            self.addresses[name] = messenger.listen_address
        self.exit_stack.enter_context(contextlib.suppress(seqlink.UnconfirmedMessagesError))
        return self.exit_stack.enter_context(messenger)


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    with contextlib.ExitStack() as exit_stack:
        yield Network(tmp_path, exit_stack)


def receive_event(messenger: seqlink.Messenger, expected_type: type[Event]) -> Event:
    event = messenger.receive(TIMEOUT_SECONDS)
    assert isinstance(event, expected_type)
    return event


@pytest.mark.parametrize("confirm_on_receive", [False, True])
def test_rejection_reaches_the_caller_and_keeps_the_session(
    network: Network, confirm_on_receive: bool
) -> None:
    server = network.create_messenger("server", confirm_on_receive=confirm_on_receive)
    client = network.create_messenger("client")
    session = client.open_session("server")
    call_id = session.start_call(b"", timeout=TIMEOUT_SECONDS)
    request = receive_event(server, seqlink.Delivery)
    with pytest.raises(ValueError, match="error 'busy'"):
        request.reject("busy")
    assert request.reject()
    assert not request.reject()
    del request
    result = receive_event(client, seqlink.CallResult)
    assert (result.call_id, result.error, result.is_rejected, result.is_never_sent) == (
        call_id,
        "unavailable",
        True,
        False,
    )

    with ThreadPoolExecutor() as executor:
        future = executor.submit(session.call, b"", timeout=TIMEOUT_SECONDS)
        receive_event(server, seqlink.Delivery).reject("not_found")
        error = future.exception()
    assert isinstance(error, seqlink.RejectedError) and error.code == "not_found"
    session.flush(TIMEOUT_SECONDS)


def test_cancelled_call_is_delivered_with_its_deadline(network: Network) -> None:
    server = network.create_messenger("server")
    client = network.create_messenger("client")
    session = client.open_session("server")
    session.send(b"plain")
    assert receive_event(server, seqlink.Delivery).deadline is None
    start_time = time.monotonic()
    call_id = session.start_call(b"call", timeout=1000)
    assert client.cancel_call(call_id)
    assert not client.cancel_call(call_id)
    result = receive_event(client, seqlink.CallResult)
    assert (result.error, result.is_never_sent) == ("cancelled", False)
    request = receive_event(server, seqlink.Delivery)
    assert request.deadline is not None and start_time + 1000 <= request.deadline <= time.monotonic() + 1001


def test_withdrawn_call_holds_later_messages_until_it_is_handled(network: Network) -> None:
    replica = network.create_messenger("replica")
    primary = network.create_messenger("primary", confirm_on_receive=False)
    network.create_messenger("client").open_session("primary").send(b"")
    request = receive_event(primary, seqlink.Delivery)
    target = primary.open_session("replica")
    accepted_count = 0
    with contextlib.suppress(seqlink.WouldBlockError):
        while True:
            target.send(bytes(100_000), channel=1, timeout=0)
            accepted_count += 1
    call_id = request.call_or_defer(target, bytes(100_000), timeout=TIMEOUT_SECONDS)
    assert target.get_status().deferred_messages == 1 or primary.get_metrics().calls_withdrawn == 1
    primary.cancel_call(call_id)  # On a slow machine, the stuck replica has withdrawn it first.
    for _ in range(accepted_count):
        receive_event(replica, seqlink.Delivery)

    with pytest.raises(seqlink.WouldBlockError, match="withdrawn call"):
        target.send(b"before the result", channel=1, timeout=TIMEOUT_SECONDS)
    result = receive_event(primary, seqlink.CallResult)
    assert result.is_never_sent
    request.send_or_defer(target, b"deferred")
    assert replica.receive(0.2) is None
    target.send(b"repair", channel=1, timeout=TIMEOUT_SECONDS)
    assert [receive_event(replica, seqlink.Delivery).payload for _ in range(2)] == [b"deferred", b"repair"]
    request.confirm()


def test_requests_in_progress_are_limited_for_each_session(network: Network) -> None:
    server = network.create_messenger("server", max_requests_in_progress=4)
    busy_session = network.create_messenger("client.busy").open_session("server")
    for _ in range(1000):
        busy_session.start_call(b"", timeout=TIMEOUT_SECONDS)
    wait_until(lambda: server.get_metrics().inbox_bytes >= 1000 * 256)
    network.create_messenger("client.other").open_session("server").send(b"other")
    wait_until(lambda: sum(status.inbox_bytes > 0 for status in server.list_sessions()) == 2)
    earlier_count = 0
    while receive_event(server, seqlink.Delivery).payload != b"other":
        earlier_count += 1
    assert earlier_count < 1000  # The limit doubles for each 500 ms in which nothing is received.


@pytest.mark.parametrize("confirm_on_receive", [False, True])
def test_large_replies_to_small_requests_stay_within_the_limit(
    network: Network, confirm_on_receive: bool
) -> None:
    server = network.create_messenger("server", confirm_on_receive=confirm_on_receive)
    client = network.create_messenger("client")
    headers = [b"%d" % index for index in range(200)]
    payload = bytes(QUEUE_LIMIT_BYTES // 32)
    for header in headers:
        client.open_session("server").send(b"", header=header)
    reply_count = 0

    def serve_requests() -> None:
        nonlocal reply_count
        for _ in headers:
            request = receive_event(server, seqlink.Delivery)
            assert request.reply(payload, header=request.header, timeout=TIMEOUT_SECONDS)
            request.confirm()
            reply_count += 1

    with ThreadPoolExecutor() as executor:
        serving = executor.submit(serve_requests)
        wait_until(lambda: server.get_metrics().deferred_bytes > 0)
        time.sleep(0.3)
        assert reply_count * len(payload) <= min(QUEUE_LIMIT_BYTES, server.get_metrics().send_queue_bytes)
        assert [receive_event(client, seqlink.Delivery).header for _ in headers] == headers
        serving.result()
    assert server.get_metrics().peak_send_queue_bytes <= QUEUE_LIMIT_BYTES


def test_notice_with_returned_messages_precedes_the_requests_of_other_peers(network: Network) -> None:
    server = network.create_messenger("server")
    departing_client = network.create_messenger("client.departing")
    for _ in range(2):
        departing_client.open_session("server").send(b"departing")
    receive_event(server, seqlink.Delivery).reply(bytes(100_000))
    network.create_messenger("client.other").open_session("server").send(b"other")
    wait_until(lambda: server.get_metrics().messages_delivered == 3)
    departing_client.close()
    wait_until(lambda: server.get_metrics().returned_bytes > 100_000)
    request = receive_event(server, seqlink.Delivery)
    with pytest.raises(seqlink.SessionResetError):
        request.reply(b"")
    assert len(receive_event(server, seqlink.ResetNotice).unconfirmed) == 1
    assert receive_event(server, seqlink.Delivery).payload == b"other"


# With the slow server, the clients count as stuck before its first reply has to wait (bug 481).
@pytest.mark.parametrize("request_time_s", [0, 0.1])
def test_clients_that_do_not_read_raise_nothing_in_the_server(
    network: Network, request_time_s: float
) -> None:
    server = network.create_messenger("server")
    for _ in range(3):
        session = network.create_messenger("client.stuck").open_session("server")
        for _ in range(40):
            session.send(b"")
    payload = bytes(QUEUE_LIMIT_BYTES // 32)
    refused_count = 0
    while not isinstance(event := server.receive(TIMEOUT_SECONDS), seqlink.ResetNotice):
        assert isinstance(event, seqlink.Delivery)
        time.sleep(request_time_s)
        refused_count += not event.reply(payload, timeout=TIMEOUT_SECONDS)
    assert event.reason == "evicted" and refused_count > 0


@pytest.mark.parametrize("is_call", [False, True])
def test_reply_to_a_stuck_daemon_fails_and_keeps_the_session(network: Network, is_call: bool) -> None:
    server = network.create_messenger("server")
    session = network.create_messenger("daemon").open_session("server")
    for _ in range(60):
        if is_call:
            session.start_call(b"", timeout=TIMEOUT_SECONDS)
        else:
            session.send(b"")
    requests = [receive_event(server, seqlink.Delivery) for _ in range(60)]
    payload = bytes(QUEUE_LIMIT_BYTES // 32)
    results = (request.reply(payload, timeout=TIMEOUT_SECONDS) for request in requests)
    if is_call:
        assert not all(results)
    else:
        with pytest.raises(seqlink.PeerStuckError):
            all(results)
    assert not requests[0].session.is_reset


@pytest.mark.parametrize("waits_for_notice", [False, True])
def test_evictions_during_batches_leave_the_returned_messages_bounded(
    network: Network, waits_for_notice: bool
) -> None:
    # A notice that is queued only after the next receive adds the previous client's messages to that batch's.
    max_returned_bytes = (1 if waits_for_notice else 2) * QUEUE_LIMIT_BYTES
    server = network.create_messenger("server")
    sessions = []
    for _ in range(5):
        sessions.append(network.create_messenger("client.stuck").open_session("server"))
        for _ in range(40):
            sessions[-1].send(b"")
        wait_until(lambda: server.get_metrics().messages_delivered == 40 * len(sessions))
    session = network.create_messenger("client.last").open_session("server")
    session.send(b"last")
    payload = bytes(QUEUE_LIMIT_BYTES // 32)
    is_finished = False
    while not is_finished:
        for event in server.receive_batch(timeout=TIMEOUT_SECONDS):
            if isinstance(event, seqlink.Delivery):
                is_finished = event.payload == b"last"
                if not event.reply(payload, timeout=TIMEOUT_SECONDS) and waits_for_notice:
                    wait_until(lambda: server.get_metrics().returned_bytes > 0)
                assert server.get_metrics().returned_bytes <= max_returned_bytes
    assert server.get_metrics().session_resets >= 3


def test_call_that_times_out_is_listed_as_slow(network: Network) -> None:
    network.create_messenger("server.0")
    client = network.create_messenger("client.0")
    start_time = time.monotonic()
    with pytest.raises(seqlink.TimedOutError):
        client.open_session("server.0").call(b"", timeout=0.2)
    wait_until(lambda: [call.result for call in client.list_slow_calls()] not in ([], ["waiting"]))
    [call] = client.list_slow_calls()
    assert (call.peer_name, call.is_incoming) == ("server.0", False)
    assert call.start_time >= start_time
    assert call.total_time == pytest.approx(sum(call.stage_times.values()))
    assert call.stage_times[call.slowest_stage] >= 0.05
