"""The order in which `receive` returns the backlogs of several peers and channels."""

import threading
import time

import seqlink
from processes import wait_until
from test_python_calls import QUEUE_LIMIT_BYTES, Network, network, receive_event  # noqa: F401

# ruff: noqa: F811

BACKLOG_COUNT = 400


def queue_messages(server: seqlink.Messenger, session: seqlink.Session, count: int, channel: int = 0) -> None:
    expected_count = server.get_metrics().messages_delivered + count
    for _ in range(count):
        session.send(b"", channel=channel)
    wait_until(lambda: server.get_metrics().messages_delivered == expected_count)


def test_backlog_delays_no_other_peer_channel_or_timer(network: Network) -> None:
    server = network.create_messenger("server")
    busy_session = network.create_messenger("busy").open_session("server")
    queue_messages(server, busy_session, BACKLOG_COUNT)
    queue_messages(server, busy_session, 1, channel=1)
    queue_messages(server, network.create_messenger("other").open_session("server"), 1)
    timer = server.start_timer(0)
    time.sleep(1)  # For the timer's event.
    events = [server.receive(0) for _ in range(BACKLOG_COUNT // 2)]
    assert timer in events
    deliveries = [event for event in events if isinstance(event, seqlink.Delivery)]
    sources = {(delivery.session.peer_name, delivery.channel) for delivery in deliveries}
    assert sources == {("busy", 0), ("busy", 1), ("other", 0)}
    sequences = [
        item.sequence for item in deliveries if (item.session.peer_name, item.channel) == ("busy", 0)
    ]
    assert sequences == list(range(1, len(sequences) + 1))


def test_backlogs_of_channels_follow_their_weights(network: Network) -> None:
    server = network.create_messenger("server", channel_weights={1: 9})
    session = network.create_messenger("client").open_session("server")
    for channel in (0, 1):
        queue_messages(server, session, BACKLOG_COUNT, channel)
    channels = [receive_event(server, seqlink.Delivery).channel for _ in range(200)]
    assert 19 <= channels.count(0) <= 21


def test_reset_separates_the_channels_of_two_sessions(network: Network) -> None:
    server = network.create_messenger("server")
    sender = network.create_messenger("sender")
    session = sender.open_session("server")
    queue_messages(server, session, BACKLOG_COUNT)
    session.close()
    receive_event(sender, seqlink.ResetNotice)
    queue_messages(server, sender.open_session("server"), 1, channel=1)
    assert [receive_event(server, seqlink.Delivery).channel for _ in range(BACKLOG_COUNT)] == [
        0
    ] * BACKLOG_COUNT
    receive_event(server, seqlink.ResetNotice)
    assert receive_event(server, seqlink.Delivery).channel == 1


def test_failed_calls_do_not_starve_the_messages_of_their_peer(network: Network) -> None:
    server = network.create_messenger("server")
    client = network.create_messenger("client")
    session = client.open_session("server")
    session.send(b"")
    reverse_session = receive_event(server, seqlink.Delivery).session
    queue_messages(client, reverse_session, 4, channel=1)
    message_count = 0
    for _ in range(20):
        client.cancel_call(session.start_call(b"", timeout=100))
        time.sleep(0.02)  # For its result.
        message_count += isinstance(client.receive(0), seqlink.Delivery)
    assert message_count == 4


def test_small_reset_notice_gives_its_backlog_no_priority(network: Network) -> None:
    server = network.create_messenger("server")
    busy_peer = network.create_messenger("busy")
    queue_messages(server, busy_peer.open_session("server"), BACKLOG_COUNT)
    session = server.open_session("busy")
    session.send(b"unconfirmed")
    session.close()
    wait_until(lambda: server.get_metrics().returned_bytes > 0)
    queue_messages(server, network.create_messenger("other").open_session("server"), 1)
    assert "other" in [receive_event(server, seqlink.Delivery).session.peer_name for _ in range(20)]


def test_large_reset_notice_gives_its_backlog_no_priority_while_memory_is_free(network: Network) -> None:
    server = network.create_messenger("server")
    queue_messages(server, network.create_messenger("busy").open_session("server"), BACKLOG_COUNT)
    request = receive_event(server, seqlink.Delivery)
    for _ in range(8):
        request.reply(bytes(QUEUE_LIMIT_BYTES // 32))
    request.session.close()
    wait_until(lambda: server.get_metrics().returned_bytes >= QUEUE_LIMIT_BYTES // 4)
    queue_messages(server, network.create_messenger("other").open_session("server"), 1)
    assert "other" in [receive_event(server, seqlink.Delivery).session.peer_name for _ in range(20)]


def test_open_session_does_not_skip_an_unreceived_session_of_the_peer(network: Network) -> None:
    server = network.create_messenger("server")
    peer = network.create_messenger("peer")
    for message_count in (1, 2, 3):
        peer_session = peer.open_session("server")
        peer_session.send(b"")
        while server.get_metrics().messages_delivered < message_count:
            assert peer.receive(0.01) is None
        if message_count < 3:
            peer_session.close()
            receive_event(peer, seqlink.ResetNotice)

    for _ in range(2):
        session = server.open_session("peer")
        assert session.is_reset
        assert receive_event(server, seqlink.Delivery).session == session
        assert server.open_session("peer") == session
        assert receive_event(server, seqlink.ResetNotice).session == session
    session = server.open_session("peer")
    assert not session.is_reset
    assert receive_event(server, seqlink.Delivery).session == session


def test_send_loop_queues_only_what_its_receiver_takes_soon(network: Network) -> None:
    """Bug 693. The memory limits alone would take all messages of the loop at once."""
    max_count = 20_000
    server = network.create_messenger("server")
    session = network.create_messenger("client").open_session("server")
    is_stopped = threading.Event()
    sequences: list[int] = []

    def send_messages() -> None:
        while len(sequences) < max_count and not is_stopped.is_set():
            sequences.append(session.send(b""))

    thread = threading.Thread(target=send_messages)
    thread.start()
    for _ in range(300):
        receive_event(server, seqlink.Delivery).confirm()
        time.sleep(0.002)
    accepted_count = len(sequences)
    is_stopped.set()
    while thread.is_alive():
        server.receive(0.01)
    assert accepted_count < max_count
