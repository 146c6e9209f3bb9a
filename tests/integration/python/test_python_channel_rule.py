"""Single-threaded programs that answer each other's small requests with large replies."""

import contextlib
import itertools
import time
from collections import deque

import pytest
import seqlink
from known_issues import check_promise, known_issue
from processes import TIMEOUT_SECONDS, wait_until
from test_python_calls import QUEUE_LIMIT_BYTES, Network, network, receive_event  # noqa: F401
from test_python_fairness import queue_messages

# ruff: noqa: F811

REQUEST_COUNT = 200
REPLY = bytes(QUEUE_LIMIT_BYTES // 32)


class Server:
    """A receive loop that runs one step at a time. It receives nothing while a reply would wait."""

    def __init__(self, messenger: seqlink.Messenger, batch_count: int, reply_count: int) -> None:
        self.messenger = messenger
        self.reply_count = reply_count  # For each request.
        self.sent_reply_count = 0
        self.batch_count = batch_count
        self.deliveries: deque[seqlink.Delivery] = deque()
        self.received_reply_count = 0
        self.failed_reply_count = 0

    def run_step(self) -> bool:
        """Returns False if the program would wait."""
        if not self.deliveries:
            for event in self.messenger.receive_batch(self.batch_count, timeout=0):
                assert isinstance(event, seqlink.Delivery)
                self.deliveries.append(event)
            return bool(self.deliveries)
        if self.deliveries[0].channel % 2 == 1:
            self.received_reply_count += 1
        else:
            try:
                assert self.deliveries[0].reply(REPLY, timeout=0)
            except TimeoutError:
                return False
            except seqlink.PeerStuckError:
                self.failed_reply_count += 1
            self.sent_reply_count += 1
            if self.sent_reply_count % self.reply_count != 0:
                return True
        self.deliveries.popleft()
        return True


def count_failed_replies(network: Network, server_count: int, batch_count: int, reply_count: int = 1) -> int:
    request_count = REQUEST_COUNT // reply_count
    names = [f"server{index}" for index in range(server_count)]
    messengers = [network.create_messenger(name, channel_weights={0: 4}) for name in names]
    messengers[-1].open_session(names[0]).send(b"")  # The first has no address of the last.
    receive_event(messengers[0], seqlink.Delivery)
    for index, messenger in enumerate(messengers):
        queue_messages(messengers[index - 1], messenger.open_session(names[index - 1]), request_count)
    return run_servers(messengers, batch_count, reply_count)


def run_servers(
    messengers: list[seqlink.Messenger], batch_count: int, reply_count: int, total_count: int = REQUEST_COUNT
) -> int:
    """Runs until each has received total_count replies, or a reply fails. Returns the failure count."""
    servers = [Server(messenger, batch_count, reply_count) for messenger in messengers]
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while sum(server.received_reply_count for server in servers) < len(messengers) * total_count:
        assert time.monotonic() < deadline
        for server in servers:
            while server.run_step():
                pass
            if server.failed_reply_count > 0:
                return server.failed_reply_count
        time.sleep(0.001)
    for messenger in messengers:
        assert messenger.get_metrics().peak_send_queue_bytes <= QUEUE_LIMIT_BYTES
    return 0


@pytest.mark.parametrize("server_count", [2, 3])
def test_servers_in_a_ring_answer_every_request(network: Network, server_count: int) -> None:
    assert count_failed_replies(network, server_count, batch_count=1) == 0


@pytest.mark.parametrize("server_count", [2, 3])
def test_servers_in_a_ring_send_several_replies_to_each_request(network: Network, server_count: int) -> None:
    assert count_failed_replies(network, server_count, batch_count=1, reply_count=2) == 0


@pytest.mark.parametrize("server_count", [2, 3])
def test_servers_in_a_ring_answer_each_request_with_a_third_of_their_send_limit(
    network: Network, server_count: int
) -> None:
    assert count_failed_replies(network, server_count, batch_count=1, reply_count=10) == 0


@known_issue
def test_servers_answer_requests_of_two_channels(network: Network) -> None:
    """Bug 901."""
    first, second = (
        network.create_messenger(name, channel_weights={0: 4, 2: 4}) for name in ("first", "second")
    )
    second.open_session("first").send(b"")
    receive_event(first, seqlink.Delivery)
    for server, peer in ((first, second), (second, first)):
        for channel in (0, 2):
            queue_messages(server, peer.open_session(server.name), REQUEST_COUNT // 8, channel)
    failure_count = run_servers([first, second], batch_count=1, reply_count=4)
    check_promise(failure_count == 0, f"{failure_count} replies to a healthy peer have failed")


def test_channel_that_carries_replies_too_is_not_held(network: Network) -> None:
    """Bug 903."""
    server = network.create_messenger("server")
    session = network.create_messenger("reader").open_session("server")
    queue_messages(server, session, 1)
    assert receive_event(server, seqlink.Delivery).reply(b"", channel=1)
    queue_messages(server, session, 2, channel=1)
    request = receive_event(server, seqlink.Delivery)
    with contextlib.suppress(TimeoutError, seqlink.PeerStuckError):
        for _ in range(REQUEST_COUNT):
            request.reply(REPLY, channel=2, timeout=0)
    assert isinstance(server.receive(timeout=0), seqlink.Delivery)


def test_requests_of_a_peer_that_reads_nothing_are_held_briefly_and_keep_their_order(
    network: Network,
) -> None:
    request_count = 10
    server = network.create_messenger("server")
    queue_messages(server, network.create_messenger("reader").open_session("server"), request_count)
    first_request = receive_event(server, seqlink.Delivery)
    with contextlib.suppress(TimeoutError, seqlink.PeerStuckError):
        for _ in range(REQUEST_COUNT):
            first_request.reply(REPLY, timeout=0)
    sequences = [receive_event(server, seqlink.Delivery).sequence for _ in range(request_count - 1)]
    assert sequences == list(range(2, request_count + 1))


@known_issue
def test_servers_send_more_replies_to_one_request_than_their_send_limit_holds(network: Network) -> None:
    check_promise(
        count_failed_replies(network, 2, batch_count=1, reply_count=40) == 0,
        "a reply to a running peer failed",
    )


def test_servers_in_a_mesh_of_four_send_several_replies_to_each_request(network: Network) -> None:
    messengers = [network.create_messenger(f"server{index}", channel_weights={0: 4}) for index in range(4)]
    for earlier, later in itertools.combinations(messengers, 2):
        later.open_session(earlier.name).send(b"")  # The earlier one has no address of the later one.
        receive_event(earlier, seqlink.Delivery)
    for _ in range(2):  # The order of arrival varies, so one round could pass.
        for server in messengers:
            peers = [messenger for messenger in messengers if messenger is not server]
            for index, peer in enumerate(peers):
                queue_messages(server, peer.open_session(server.name), (REQUEST_COUNT + index) // len(peers))
        assert run_servers(messengers, batch_count=1, reply_count=2, total_count=2 * REQUEST_COUNT) == 0


def test_small_message_of_a_third_peer_does_not_leave_two_servers_waiting(network: Network) -> None:
    server = network.create_messenger("server")
    peer = network.create_messenger("peer")
    session = peer.open_session("server")
    queue_messages(server, session, 1)
    request = receive_event(server, seqlink.Delivery)
    queue_messages(server, network.create_messenger("other").open_session("server"), 1, channel=7)
    earliest_stuck_time = time.monotonic() + 0.7
    try:
        with pytest.raises(TimeoutError):
            for _ in range(REQUEST_COUNT):
                request.reply(REPLY, timeout=0)
        assert receive_event(server, seqlink.Delivery).channel == 7
        session.send(REPLY, channel=1)  # The peer may now wait for the server to receive it.
        wait_until(lambda: server.get_metrics().messages_delivered == 3)
        assert request.reply(REPLY, timeout=0.3)
    except (TimeoutError, seqlink.PeerStuckError):
        if time.monotonic() < earliest_stuck_time:  # Later, the peer can count as stuck.
            raise


@known_issue
def test_servers_with_batches_answer_every_request(network: Network) -> None:
    check_promise(count_failed_replies(network, 2, batch_count=256) == 0, "a reply to a running peer failed")


def test_large_messages_of_a_third_peer_leave_a_third_of_the_send_limit_free(network: Network) -> None:
    server = network.create_messenger("server")
    queue_messages(server, network.create_messenger("reader").open_session("server"), 1)
    request = receive_event(server, seqlink.Delivery)
    network.create_messenger("other").open_session("server").send(REPLY, channel=1)
    wait_until(lambda: server.get_metrics().messages_delivered == 2)
    with pytest.raises((TimeoutError, seqlink.PeerStuckError)):
        for _ in range(REQUEST_COUNT):
            request.reply(REPLY, timeout=0)
    assert server.get_metrics().send_queue_bytes <= QUEUE_LIMIT_BYTES // 3 * 2 + 2 * len(REPLY)


def test_several_peers_that_read_nothing_leave_part_of_the_send_limit_free(network: Network) -> None:
    server = network.create_messenger("server")
    requests = []
    for index in range(4):
        queue_messages(server, network.create_messenger(f"reader{index}").open_session("server"), 1)
        requests.append(receive_event(server, seqlink.Delivery))
    network.create_messenger("other").open_session("server").send(REPLY, channel=1)
    wait_until(lambda: server.get_metrics().messages_delivered == len(requests) + 1)
    for request in requests:
        with pytest.raises((TimeoutError, seqlink.PeerStuckError)):
            for _ in range(REQUEST_COUNT):
                request.reply(REPLY, timeout=0)
    assert server.get_metrics().send_queue_bytes <= QUEUE_LIMIT_BYTES - 2 * len(REPLY)


def test_higher_channels_do_not_grow_the_backlog_of_a_peer_that_reads_nothing(network: Network) -> None:
    server = network.create_messenger("server")
    queue_messages(server, network.create_messenger("reader").open_session("server"), 1)
    request = receive_event(server, seqlink.Delivery)
    queue_messages(server, network.create_messenger("other").open_session("server"), 600, channel=1)
    with contextlib.suppress(TimeoutError, seqlink.PeerStuckError):
        for _ in range(REQUEST_COUNT):
            request.reply(REPLY, timeout=0)
    assert len(REPLY) < server.get_metrics().deferred_bytes <= QUEUE_LIMIT_BYTES // 2


def test_held_requests_delay_no_lower_channel(network: Network) -> None:
    """Bug 887."""
    server = network.create_messenger("server")
    session = network.create_messenger("reader").open_session("server")
    queue_messages(server, session, 1, channel=2)
    request = receive_event(server, seqlink.Delivery)
    queue_messages(server, session, 1, channel=0)
    with contextlib.suppress(TimeoutError, seqlink.PeerStuckError):
        for _ in range(REQUEST_COUNT):
            request.reply(REPLY, timeout=0)
    event = server.receive(0)
    assert isinstance(event, seqlink.Delivery) and event.channel == 0


def test_send_of_the_receiving_thread_does_not_wait_while_its_peer_has_sent_work(network: Network) -> None:
    """Bug 881. No stall raises the limit with this target, so waits would pass 10 messages a second."""
    server = network.create_messenger("server")
    client = network.create_messenger("client", target_queueing_delay=3600)
    session = client.open_session("server")
    session.send(b"", channel=1)
    queue_messages(client, receive_event(server, seqlink.Delivery).session, 200)
    receive_event(client, seqlink.Delivery)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    for _ in range(3000):
        session.send(b"")
        assert time.monotonic() < deadline


def test_queued_answers_do_not_raise_the_limit_of_a_send(network: Network) -> None:
    """Bug 900. Each send beyond the first 64 waits for 0.1 s."""
    server = network.create_messenger("server")
    client = network.create_messenger("client", target_queueing_delay=3600)
    session = client.open_session("server")
    session.send(b"", channel=2)
    queue_messages(client, receive_event(server, seqlink.Delivery).session, 60, channel=1)
    receive_event(client, seqlink.Delivery)
    start_time = time.monotonic()
    for _ in range(75):
        session.send(b"")
    assert time.monotonic() - start_time >= 0.5
