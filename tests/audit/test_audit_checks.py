"""Shows that each check can fail: a valid history passes, and each alteration of it gives its violation."""

import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from checks import find_violations
from control_alterations import CONTROL_ALTERATIONS
from history import (
    ABANDONED_FLAG,
    CALL_FLAG,
    CALL_RESULT,
    CONFIRMATION,
    CONNECTION_CHANGE,
    CORRUPT_FLAG,
    DEFERRABLE_FLAG,
    DELETE,
    DELIVERY,
    FLUSH,
    GET,
    IF_VALUE,
    IF_VERSION,
    LARGE_CHANNEL,
    MEBIBYTE,
    MESSAGE_TOO_LARGE,
    OK,
    OUTCOME_UNKNOWN,
    PAUSED_DELIVERY_FLAG,
    PENDING,
    PERMISSION_DENIED,
    PUT,
    REPLAYING_FLAG,
    SECOND,
    SEND,
    SESSION_RESET,
    SHUTTING_DOWN,
    TIMED_OUT,
    UNAVAILABLE,
    WATCHED_CHANGE,
    WOULD_BLOCK,
    WRITABLE,
    Bottleneck,
    Event,
    Fault,
    History,
    PipeTransfer,
    ProcessHistory,
    StoreDump,
    StoreRecord,
    TrafficRecord,
)
from test_control_checks import DUMP_ALTERATIONS
from test_fencing_checks import FENCING_ALTERATIONS

SENDER, RECEIVER, RESTARTED_SENDER, CLIENT = 1, 2, 3, 4
Alteration = Callable[[History], object]


def to_ns(seconds: float) -> int:
    return int(seconds * SECOND)


def make_event(name: str, seconds: float, /, **fields: Any) -> Event:
    return {"event": name, "time_ns": to_ns(seconds), "start_ns": to_ns(seconds - 0.01), **fields}


def make_notice(
    seconds: float, session_id: int, peer_index: int, reason: str, last_confirmed: int, unconfirmed: list[Any]
) -> Event:
    channels = [{"last_confirmed": last_confirmed, "unconfirmed": unconfirmed}]
    return make_event(
        "reset",
        seconds,
        session_id=session_id,
        peer_index=peer_index,
        peer_instance=0,
        reason=reason,
        channels=channels,
    )


def make_daemon(
    process_id: int, name: str, start_s: float, incarnation: int, target_names: list[str]
) -> ProcessHistory:
    process = ProcessHistory(process_id, name, to_ns(start_s), traffic=[TrafficRecord(0)])
    process.options = {
        "is_cluster_member": True,
        "target_names": target_names,
        "ordinary_channels": [0],
        "isolated_channels": [0],
        "ring_rate": 0,
        "is_sparse": False,
        "max_size_rate_per_peer": 0,
        "large_rate": 0,
        "messenger": {"send_queue_limit_mib": 1, "inbox_limit_mib": 1, "session_timeout_s": 300},
    }
    counters = [
        "port",
        "memory_bytes",
        "descriptor_count",
        "peak_send_queue_bytes",
        "peak_inbox_bytes",
        "max_handshake_ns",
    ]
    process.events = [
        make_event("started", start_s, incarnation=incarnation, max_message_bytes=MEBIBYTE // 2),
        make_event("joined", start_s, incarnation=incarnation),
        make_event(
            "sample",
            start_s,
            **dict.fromkeys(
                [*counters, "messages_replayed", "protocol_errors", "accept_errors", "heap_bytes"], 0
            ),
        ),
    ]
    return process


def add_send(sender: ProcessHistory, seconds: float, sequence: int, result: int = OK) -> None:
    times = to_ns(seconds), to_ns(seconds + 0.01)
    sender.traffic.append(
        TrafficRecord(SEND, 0, result, 0, 1, 0, 100, *times, session_id=1, sequence=sequence)
    )


def add_delivery(receiver: ProcessHistory, sender: ProcessHistory, session_id: int) -> None:
    send = sender.traffic[-1]
    times = [send.start_ns + to_ns(delay) for delay in (0.1, 0.2, 0.3)]
    origin = sender.events[0]["incarnation"], sender.process_id, len(sender.traffic) - 1
    receiver.traffic.append(
        TrafficRecord(
            DELIVERY, 0, OK, 0, 0, 0, 100, times[0], times[1], times[2], session_id, send.sequence, *origin
        )
    )


def make_daemons() -> list[ProcessHistory]:
    """daemon.0 sends one message a second to daemon.1. It shuts down at 21 s, and restarts."""
    sender = make_daemon(SENDER, "daemon.0", 0, 10, ["daemon.1"])
    receiver = make_daemon(RECEIVER, "daemon.1", 0, 20, [])
    restarted = make_daemon(RESTARTED_SENDER, "daemon.0", 22, 11, ["daemon.1"])
    for process, session_id, start_s in ((sender, 1, 0), (restarted, 2, 22)):
        for sequence in range(1, 19):  # The slot indexes of the sends equal their sequence numbers.
            add_send(process, start_s + sequence, sequence)
            add_delivery(receiver, process, session_id)
    add_send(sender, 19, 19)
    sender.traffic.append(
        TrafficRecord(CONFIRMATION, peer_index=1, end_ns=to_ns(19.5), session_id=1, sequence=18)
    )
    sender.events += [
        make_event("stopping", 20.5),
        make_notice(21, 1, 1, "shutdown", 17, [[18, 18, False], [19, 19, True]]),
    ]
    sender.end_ns = to_ns(21.5)
    add_send(restarted, 40.5, 0, WOULD_BLOCK)
    restarted.traffic.append(
        TrafficRecord(WRITABLE, peer_index=1, start_ns=to_ns(41), end_ns=to_ns(41.1), session_id=1)
    )
    restarted.traffic.append(
        TrafficRecord(FLUSH, 0, OK, peer_index=1, start_ns=to_ns(40.1), end_ns=to_ns(41), session_id=1)
    )
    # The third message is a call, and slot 22 is its result.
    restarted.traffic[3] = restarted.traffic[3]._replace(flags=CALL_FLAG, sequence=0)
    times = to_ns(25.5), to_ns(25.6), to_ns(35)
    restarted.traffic.append(
        TrafficRecord(
            CALL_RESULT,
            0,
            OK,
            0,
            1,
            0,
            0,
            *times,
            session_id=1,
            origin_process_id=RESTARTED_SENDER,
            origin_slot=3,
        )
    )
    restarted.events += [make_event("stopping", 50.5), make_notice(51, 1, 1, "shutdown", 18, [])]
    receiver.events += [
        make_notice(22.5, 1, 0, "peer_restarted", 0, []),
        make_notice(52, 2, 0, "peer_closed", 0, []),
    ]
    return [sender, receiver, restarted]


def make_map_sample(seconds: float, epoch: int, **fields: Any) -> Event:
    entry = {"name": "daemon.1", "incarnation": 20, "state": "up", "cause": "boot", "is_stalled": False}
    return make_event("map", seconds, epoch=epoch, daemons=[entry | {"state_epoch": epoch} | fields])


def make_client() -> ProcessHistory:
    """Uses one key. The outcome of the third operation is unknown, and the fourth reveals it."""
    client = ProcessHistory(
        CLIENT,
        "client.store",
        options={"request_timeout_ms": 1000, "has_write_bursts": False, "has_watch": True},
    )
    operations = [
        StoreRecord(PUT, result=OK, is_applied=True, log_index=10, value_id=101),
        StoreRecord(GET, result=OK, log_index=11, version=10, value_id=101),
        StoreRecord(PUT, result=OUTCOME_UNKNOWN, value_id=102),
        StoreRecord(GET, result=OK, log_index=25, version=20, value_id=102),
        StoreRecord(PUT, IF_VERSION, OK, log_index=30, version=20, value_id=103, expected=10),
        StoreRecord(DELETE, IF_VALUE, OK, is_applied=True, log_index=40, version=20, expected=102),
        StoreRecord(PUT, result=OK, is_applied=True, log_index=50, value_id=104),
        StoreRecord(PUT, result=OK, is_applied=True, log_index=60, version=50, value_id=105),
        StoreRecord(PUT, result=OK, is_applied=True, log_index=70, version=60, value_id=106),
    ]
    for operation, seconds in zip(operations, [1, 2, 3, 4, 9, 16, 23, 30, 37], strict=True):
        client.operations.append(operation._replace(start_ns=to_ns(seconds), end_ns=to_ns(seconds + 0.5)))
    changes = [(0, 10, 101), (10, 20, 102), (20, 40, 0), (40, 50, 104), (50, 60, 105)]
    client.watched_changes = [
        StoreRecord(
            WATCHED_CHANGE,
            result=OK,
            end_ns=to_ns(40),
            log_index=index,
            version=index if value_id else 0,
            value_id=value_id,
            expected=previous_index,
        )
        for previous_index, index, value_id in changes
    ]
    for name, state in (("monitor.0", "leader"), ("monitor.1", "follower")):
        sync = {"sync_provider": "", "sync_requesters": [], "completed_sync_count": 0}
        client.events.append(
            make_event(
                "monitor_status", 1, name=name, state=state, term=1, applied_index=70, digest="a", **sync
            )
        )
    client.events += [make_map_sample(seconds, 5) for seconds in (1, 20, 45)]
    return client


def make_history() -> History:
    history = History(["daemon.0", "daemon.1"], ["monitor.0", "monitor.1", "monitor.2"])
    history.processes = {process.process_id: process for process in [*make_daemons(), make_client()]}
    history.faults = [Fault("shutdown", ("daemon.0",), to_ns(20), to_ns(22), is_verified=True)]
    history.dumps = [
        StoreDump("image", to_ns(60), False, 15, "b", {0: StoreRecord(GET, version=10, value_id=101)}, 15),
        StoreDump("final", to_ns(60), True, 70, "a", {0: StoreRecord(GET, version=70, value_id=106)}, 70),
    ]
    message = "40 bytes confirmed, 20 more may have been delivered"
    history.pipe_transfers = [PipeTransfer("receiver_killed", 100, 50, True, 1, -9, message)]
    history.load_end_ns, history.shutdown_ns = to_ns(41), to_ns(50)
    return history


def alter_traffic(process_id: int, slot: int, **fields: int) -> Alteration:
    def alter(history: History) -> None:
        traffic = history.processes[process_id].traffic
        traffic[slot] = traffic[slot]._replace(**fields)

    return alter


def alter_operation(position: int, **fields: int) -> Alteration:
    def alter(history: History) -> None:
        operations = history.processes[CLIENT].operations
        operations[position] = operations[position]._replace(**fields)

    return alter


def alter_watched_change(position: int, **fields: int) -> Alteration:
    def alter(history: History) -> None:
        changes = history.processes[CLIENT].watched_changes
        changes[position] = changes[position]._replace(**fields)

    return alter


def repeat_call_result(history: History) -> None:
    traffic = history.processes[RESTARTED_SENDER].traffic
    traffic.append(traffic[22])


def alter_event(process_id: int, event_name: str, position: int = 0, **fields: Any) -> Alteration:
    return lambda history: history.processes[process_id].find_events(event_name)[position].update(fields)


def alter_notice(process_id: int, last_confirmed: int, unconfirmed: list[Any]) -> Alteration:
    return alter_event(
        process_id, "reset", channels=[{"last_confirmed": last_confirmed, "unconfirmed": unconfirmed}]
    )


def alter_map(position: int, epoch: int, **fields: Any) -> Alteration:
    return alter_event(
        CLIENT, "map", position, epoch=epoch, daemons=make_map_sample(0, epoch, **fields)["daemons"]
    )


def alter_dump(position: int, applied_index: int, *entries: StoreRecord) -> Alteration:
    return lambda history: vars(history.dumps[position]).update(
        applied_index=applied_index, version=applied_index, entries=dict(enumerate(entries))
    )


def alter_transfer(**fields: Any) -> Alteration:
    return lambda history: vars(history.pipe_transfers[0]).update(fields)


def add_event(process_id: int, event: Event) -> Alteration:
    return lambda history: history.processes[process_id].events.append(event)


def add_fault(kind: str, start_s: float, end_s: float, node: str = "daemon.1") -> Alteration:
    return lambda history: history.faults.append(Fault(kind, (node,), to_ns(start_s), to_ns(end_s)))


def add_bottleneck(history: History) -> None:
    """Its capacity is far above the load, so the drain limit is about 10 s after the fault's end at 22 s."""
    history.bottlenecks.append(Bottleneck("to_remote", ["daemon.0"], ["daemon.1"], MEBIBYTE, MEBIBYTE))
    history.backlog_interval = (to_ns(22), to_ns(30))


def add_unrelated_bottleneck(history: History) -> None:
    add_bottleneck(history)
    history.bottlenecks[0].receivers = ["daemon.2"]
    history.backlog_interval = (to_ns(22), to_ns(60))


def add_outage(start_s: float, end_s: float) -> Alteration:
    """The receiver's session is disconnected in this interval, and then replays until 45 s."""
    changes = [(1, OK, 0), (start_s, PENDING, 0), (end_s, PENDING, REPLAYING_FLAG), (45, OK, 0)]
    return lambda history: history.processes[RECEIVER].traffic.extend(
        TrafficRecord(
            CONNECTION_CHANGE, 0, result, flags, start_ns=to_ns(seconds), end_ns=to_ns(seconds), session_id=2
        )
        for seconds, result, flags in changes
    )


def delay_delivery(send_s: float, delivery_s: float) -> Alteration:
    """Sets the acceptance time of the restarted sender's message that is dispatched at `delivery_s`."""
    return alter_traffic(RESTARTED_SENDER, int(delivery_s) - 22, end_ns=to_ns(send_s))


def remove_deliveries(first_slot: int, last_slot: int) -> Alteration:
    return combine(*(alter_traffic(RECEIVER, slot, kind=0) for slot in range(first_slot, last_slot + 1)))


def combine(*alterations: Alteration) -> Alteration:
    return lambda history: [alter(history) for alter in alterations]


ALTERATIONS: list[tuple[str, Alteration]] = [
    ("sequence_number", alter_traffic(SENDER, 19, sequence=21)),
    ("sequence_number", alter_traffic(SENDER, 5, start_ns=to_ns(7))),
    ("altered_message", alter_traffic(RECEIVER, 3, flags=CORRUPT_FLAG)),
    ("altered_message", alter_traffic(RECEIVER, 3, origin_slot=999)),
    ("delivery_while_paused", alter_traffic(RECEIVER, 3, flags=PAUSED_DELIVERY_FLAG)),
    ("wrong_send_result", alter_traffic(RESTARTED_SENDER, 19, result=UNAVAILABLE)),
    (
        "missing_on_writable",
        combine(
            alter_traffic(RESTARTED_SENDER, 19, result=UNAVAILABLE),
            alter_traffic(RESTARTED_SENDER, 20, kind=0),
        ),
    ),
    ("wrong_error", add_event(CLIENT, make_event("watch_unavailable", 30))),
    ("refused_message_delivered", alter_traffic(SENDER, 3, result=WOULD_BLOCK)),
    ("duplicate", alter_traffic(RECEIVER, 4, origin_slot=3)),
    ("gap_or_reordering", remove_deliveries(3, 3)),
    (
        "gap_or_reordering",
        combine(alter_traffic(RECEIVER, 3, origin_slot=4), alter_traffic(RECEIVER, 4, origin_slot=3)),
    ),
    ("wrong_session", alter_traffic(SENDER, 3, peer_index=0)),
    ("wrong_session", alter_traffic(SENDER, 3, session_id=2)),
    ("early_confirmation", alter_traffic(SENDER, 20, sequence=19)),
    ("early_confirmation", alter_traffic(RECEIVER, 2, release_ns=0)),
    ("early_confirmation", alter_traffic(RESTARTED_SENDER, 21, end_ns=to_ns(40.2))),
    ("handler_overlap", alter_traffic(RECEIVER, 3, end_ns=to_ns(4.15))),
    ("old_incarnation_after_new", alter_traffic(RECEIVER, 30, peer_incarnation=10)),
    ("old_incarnation_after_new", alter_traffic(RECEIVER, 30, origin_process_id=SENDER)),
    ("wrong_incarnation", alter_event(SENDER, "joined", incarnation=9)),
    ("repeated_notice", add_event(RECEIVER, make_notice(53, 2, 0, "peer_closed", 0, []))),
    ("missing_notice", alter_event(SENDER, "reset", event="other")),
    ("confirmed_message_lost", alter_notice(SENDER, 19, [])),
    ("wrong_unconfirmed_list", alter_notice(SENDER, 17, [[18, 18, False]])),
    ("wrong_unconfirmed_list", alter_notice(SENDER, 17, [[18, 0, False], [19, 19, True]])),
    ("never_sent_delivered", alter_notice(SENDER, 17, [[18, 18, True], [19, 19, True]])),
    ("never_confirmed", alter_notice(RESTARTED_SENDER, 17, [[18, 18, False]])),
    ("delivery_outside_session", alter_event(RECEIVER, "reset", start_ns=to_ns(17.5))),
    ("delivery_outside_session", alter_event(RECEIVER, "reset", start_ns=to_ns(23.5))),
    ("session_opened_before_notice", alter_event(RECEIVER, "reset", start_ns=to_ns(26))),
    *(
        ("reset_without_cause", alter_event(RECEIVER, "reset", 1, reason=reason))
        for reason in [
            "peer_restarted",
            "peer_retired",
            "local_close",
            "session_timeout",
            "incarnation_changed",
            "superseded",
            "message_too_large",
            "delivery_abandoned",
            "shutdown",
        ]
    ),
    ("reset_without_cause", alter_event(RESTARTED_SENDER, "reset", reason="peer_closed")),
    ("isolation_gap", remove_deliveries(5, 5)),
    ("delivery_stopped", remove_deliveries(1, 10)),
    ("delivery_stopped", remove_deliveries(2, 7)),
    ("delivery_stopped", remove_deliveries(5, 10)),
    ("delivery_stopped", remove_deliveries(19, 28)),
    ("delivery_stopped", combine(remove_deliveries(5, 10), add_fault("rebind", 4, 5))),
    (
        "late_delivery",
        combine(
            lambda history: history.processes[SENDER].options.update(is_sparse=True),
            alter_traffic(SENDER, 9, end_ns=to_ns(3)),
        ),
    ),
    ("slow_reconnect", combine(add_bottleneck, add_outage(21, 32.5))),
    ("slow_reconnect", combine(add_bottleneck, add_outage(31, 33))),
    ("connection_lost", combine(add_bottleneck, add_outage(5, 6))),
    ("connection_lost", combine(add_bottleneck, add_outage(33, 34))),
    ("slow_drain", combine(add_bottleneck, delay_delivery(21, 33))),
    ("slow_drain", combine(add_bottleneck, delay_delivery(30, 36))),
    ("slow_drain", combine(add_bottleneck, remove_deliveries(36, 36))),
    ("late_delivery", combine(add_unrelated_bottleneck, delay_delivery(30, 36))),
    (
        "late_confirmation",
        combine(
            add_unrelated_bottleneck, alter_traffic(RESTARTED_SENDER, 21, kind=CONFIRMATION, sequence=13)
        ),
    ),
    ("slow_handshake", alter_event(SENDER, "sample", max_handshake_ns=to_ns(7))),
    ("send_queue_limit", alter_event(SENDER, "sample", peak_send_queue_bytes=MEBIBYTE + 1)),
    ("send_queue_limit", alter_traffic(SENDER, 19, payload_bytes=MEBIBYTE)),
    ("inbox_limit", alter_event(RECEIVER, "sample", peak_inbox_bytes=MEBIBYTE + 1)),
    (
        "inbox_limit",
        combine(
            *(alter_traffic(RECEIVER, slot, payload_bytes=MEBIBYTE // 2, release_ns=0) for slot in (18, 19))
        ),
    ),
    ("process_memory", alter_event(SENDER, "sample", memory_bytes=100 * MEBIBYTE)),
    ("process_memory", alter_event(SENDER, "sample", heap_bytes=20 * MEBIBYTE)),
    ("descriptor_count", alter_event(SENDER, "sample", descriptor_count=1000)),
    ("wrong_send_result", alter_traffic(RESTARTED_SENDER, 19, result=MESSAGE_TOO_LARGE)),
    ("wrong_send_result", alter_traffic(SENDER, 19, channel=LARGE_CHANNEL, payload_bytes=MEBIBYTE // 2 + 1)),
    ("send_blocked", alter_traffic(RESTARTED_SENDER, 19, end_ns=to_ns(45))),
    ("early_timeout", alter_traffic(RESTARTED_SENDER, 19, result=TIMED_OUT, release_ns=to_ns(41))),
    (
        "send_starved",
        alter_traffic(RESTARTED_SENDER, 19, result=TIMED_OUT, release_ns=to_ns(60), end_ns=to_ns(60)),
    ),
    ("late_confirmation", alter_traffic(RESTARTED_SENDER, 21, kind=CONFIRMATION, sequence=13)),
    (
        "store_index_decreased",
        combine(
            lambda history: history.processes.update({5: ProcessHistory(5, "monitor.0")}),
            alter_event(CLIENT, "monitor_status", 1, name="monitor.0", applied_index=15),
        ),
    ),
    ("pipe_output", alter_transfer(is_output_prefix=False)),
    ("pipe_exit_status", alter_transfer(sender_status=0)),
    ("pipe_exit_status", alter_transfer(outcome="complete", sender_status=0, receiver_status=0)),
    ("pipe_progress", alter_transfer(output_bytes=39)),
    ("pipe_progress", alter_transfer(output_bytes=61)),
    ("missing_on_writable", alter_traffic(RESTARTED_SENDER, 20, kind=0)),
    ("late_on_writable", alter_traffic(RESTARTED_SENDER, 20, start_ns=to_ns(46), end_ns=to_ns(46.1))),
    (
        "late_on_writable",
        combine(
            alter_traffic(RESTARTED_SENDER, 19, start_ns=to_ns(25), end_ns=to_ns(25)),
            add_fault("pause", 24, 30),
        ),
    ),
    ("call_result_count", alter_traffic(RESTARTED_SENDER, 22, kind=0)),
    ("call_result_count", repeat_call_result),
    ("call_result_count", alter_traffic(RESTARTED_SENDER, 3, result=WOULD_BLOCK)),
    ("wrong_call_result", alter_traffic(RESTARTED_SENDER, 22, flags=CORRUPT_FLAG)),
    ("wrong_call_result", alter_traffic(RESTARTED_SENDER, 22, start_ns=to_ns(25.2))),
    ("wrong_call_result", alter_traffic(RESTARTED_SENDER, 22, result=TIMED_OUT)),
    ("wrong_call_result", alter_traffic(RESTARTED_SENDER, 22, result=SESSION_RESET)),
    ("late_call_result", alter_traffic(RESTARTED_SENDER, 22, release_ns=to_ns(25.1), start_ns=to_ns(28))),
    ("late_reply", alter_traffic(RESTARTED_SENDER, 22, result=TIMED_OUT, start_ns=to_ns(35))),
    (
        "sequence_number",
        combine(alter_traffic(SENDER, 19, flags=DEFERRABLE_FLAG, sequence=0), alter_notice(SENDER, 18, [])),
    ),
    (
        "sequence_number",
        combine(
            alter_traffic(SENDER, 5, flags=DEFERRABLE_FLAG, start_ns=to_ns(7)),
            alter_traffic(SENDER, 6, flags=DEFERRABLE_FLAG),
        ),
    ),
    ("abandoned_without_reset", alter_traffic(RECEIVER, 3, flags=ABANDONED_FLAG, release_ns=0)),
    ("confirmed_message_lost", alter_traffic(RECEIVER, 3, flags=ABANDONED_FLAG, release_ns=0)),
    ("watch_gap", alter_watched_change(3, expected=20)),
    ("unexpected_watch_change", alter_watched_change(3, expected=50)),
    ("unexpected_watch_change", alter_watched_change(2, log_index=30)),
    ("wrong_result", alter_watched_change(3, value_id=999)),
    ("wrong_error", add_event(CLIENT, make_event("watch_ended", 30, error="unavailable"))),
    ("watch_stalled", lambda history: history.processes[CLIENT].watched_changes.pop()),
    ("access_after_revocation", add_fault("certificate_revocation", 31, 32, "client.store")),
    ("wrong_error", alter_operation(1, result=PERMISSION_DENIED)),
    (
        "port_changed",
        lambda history: history.processes[SENDER].events.append(
            history.processes[SENDER].events[2] | {"port": 1}
        ),
    ),
    ("stale_index", alter_operation(3, log_index=10, version=10, value_id=101)),
    ("stale_index", alter_dump(1, 60, StoreRecord(GET, version=60, value_id=105))),
    ("reused_index", alter_operation(8, log_index=60, start_ns=0)),
    # A refused write has an effect; one is applied twice, lost or seen early; a store is incomplete.
    ("unexplained_version", alter_operation(2, result=UNAVAILABLE)),
    ("unexplained_version", alter_operation(4, version=27)),
    ("unexplained_version", alter_operation(8, version=50)),
    ("unexplained_version", alter_operation(2, start_ns=to_ns(5))),
    ("unexplained_version", alter_dump(0, 15)),
    ("wrong_result", alter_operation(1, value_id=999)),
    ("wrong_result", alter_operation(4, is_applied=True)),
    ("wrong_result", alter_operation(5, expected=101)),
    ("wrong_result", alter_dump(1, 70, StoreRecord(GET, version=70, value_id=105))),
    ("wrong_error", alter_operation(1, result=OUTCOME_UNKNOWN)),
    ("wrong_error", alter_operation(4, result=SHUTTING_DOWN)),
    ("wrong_error", alter_operation(2, result=PENDING)),
    ("stale_connection_state", alter_traffic(RESTARTED_SENDER, 21, kind=CONNECTION_CHANGE, result=0)),
    ("request_exceeds_timeout", alter_operation(2, end_ns=to_ns(8))),
    ("digest_mismatch", alter_event(CLIENT, "monitor_status", 1, digest="c")),
    ("two_leaders", alter_event(CLIENT, "monitor_status", 1, state="leader")),
    ("monitor_failed", alter_event(CLIENT, "monitor_status", 1, state="failed")),
    (
        "sync_from_incomplete_store",
        alter_event(CLIENT, "monitor_status", 1, state="syncing", sync_requesters=["monitor.2"]),
    ),
    ("store_unavailable", alter_operation(7, result=OUTCOME_UNKNOWN)),
    ("map_regressed", alter_map(1, 4)),
    ("map_regressed", alter_map(2, 6, incarnation=19)),
    ("map_diverged", add_event(RECEIVER, make_map_sample(2, 5, incarnation=21) | {"event": "map_change"})),
    ("late_detection", add_fault("pause", 9, 30)),
    ("late_detection", add_fault("handler_block", 5, 30)),
    *(
        ("state_without_cause", alter_map(1, 6, state=state, cause=cause))
        for state, cause in [
            ("down", "silence"),
            ("down", "shutdown"),
            ("down", "administrator"),
            ("retired", "down_timeout"),
        ]
    ),
    ("daemon_not_recovered", alter_map(2, 6, is_stalled=True)),
    ("orchestration_failure", lambda history: history.failures.append("timeout")),
    ("unexpected_exit", lambda history: setattr(history.processes[SENDER], "exit_status", -6)),
    ("fault_without_effect", add_fault("partition", 5, 6)),
    ("missing_observation", lambda history: history.required_observations.append("completed_sync")),
]


WRITER, PRIMARY, REPLICA = 1, 2, 3


def make_replication_history() -> History:
    """One write every 0.8 s to one replica. The primary withdraws write 1 during a pause, and rejects it."""
    names = {WRITER: "client.writer0", PRIMARY: "daemon.0", REPLICA: "daemon.1"}
    history = History(processes={key: ProcessHistory(key, name) for key, name in names.items()})
    history.faults = [Fault("pause", ("daemon.1",), to_ns(0.8), to_ns(1), is_verified=True)]
    history.load_end_ns = to_ns(16)
    for index in range(20):
        is_withdrawn = index == 1
        result = "unavailable" if is_withdrawn else "ok"
        write = {"replicas": ["daemon.1"], "payload_bytes": 1, "is_cancelled": False, "result": "ok"}
        steps: list[tuple[int, str, Event]] = [
            (WRITER, "write", write),
            (PRIMARY, "forward", {"replica": "daemon.1", "session_id": 1, "result": "ok"}),
            (REPLICA, "apply", {"payload_bytes": 1, "is_intact": True}),
            (PRIMARY, "forward_result", {"result": result, "is_never_sent": is_withdrawn}),
            (PRIMARY, "rejection", {"result": result}),
            (
                WRITER,
                "write_result",
                {"result": result, "is_rejected": is_withdrawn, "reply_write_id": index},
            ),
        ]
        for step, (process_id, name, fields) in enumerate(steps):
            if name != ("apply" if is_withdrawn else "rejection"):
                event = make_event(name, 0.8 * index + 0.1 * step, write_id=index, forward_id=index, **fields)
                history.processes[process_id].events.append(event)
    return history


def remove_event(process_id: int, event_name: str, position: int) -> Alteration:
    def alter(history: History) -> None:
        process = history.processes[process_id]
        process.events.remove(process.find_events(event_name)[position])

    return alter


REPLICATION_ALTERATIONS: list[tuple[str, Alteration]] = [
    ("silent_missed_write", remove_event(REPLICA, "apply", -1)),
    ("silent_missed_write", alter_event(PRIMARY, "forward_result", 1, is_never_sent=False)),
    ("silent_missed_write", alter_event(PRIMARY, "forward_result", 1, time_ns=to_ns(1.9))),
    ("never_sent_delivered", alter_event(PRIMARY, "forward_result", 2, is_never_sent=True)),
    ("gap_or_reordering", alter_event(REPLICA, "apply", 2, time_ns=to_ns(1.7))),
    ("duplicate", alter_event(REPLICA, "apply", 2, forward_id=2)),
    ("altered_message", alter_event(REPLICA, "apply", 2, is_intact=False)),
    ("altered_message", alter_event(REPLICA, "apply", 2, payload_bytes=0)),
    ("call_result_count", remove_event(PRIMARY, "forward_result", 3)),
    ("call_result_count", remove_event(WRITER, "write_result", 3)),
    ("wrong_call_result", alter_event(WRITER, "write_result", 1, result="ok")),
    ("wrong_call_result", alter_event(WRITER, "write_result", 1, result="timed_out")),
    ("wrong_call_result", alter_event(WRITER, "write_result", 2, reply_write_id=3)),
    ("wrong_call_result", alter_event(WRITER, "write", 2, is_cancelled=True)),
    ("healthy_write_failed", alter_event(WRITER, "write_result", 18, result="timed_out")),
    ("delivery_stopped", lambda history: setattr(history, "load_end_ns", to_ns(18))),
    (
        "reset_without_cause",
        add_event(PRIMARY, make_event("replication_reset", 2, session_id=1, peer="daemon.1", forward_ids=[])),
    ),
]


def test_valid_replication_history_has_no_violation() -> None:
    assert find_violations(make_replication_history()) == []


@pytest.mark.parametrize(("expected_check", "alter"), REPLICATION_ALTERATIONS)
def test_altered_replication_history_has_its_violation(expected_check: str, alter: Alteration) -> None:
    history = make_replication_history()
    alter(history)
    assert expected_check in {violation.check for violation in find_violations(history)}


def test_valid_history_has_no_violation() -> None:
    assert find_violations(make_history()) == []


@pytest.mark.parametrize(("expected_check", "alter"), ALTERATIONS, ids=[name for name, _ in ALTERATIONS])
def test_altered_history_has_its_violation(expected_check: str, alter: Alteration) -> None:
    history = make_history()
    alter(history)
    assert expected_check in {violation.check for violation in find_violations(history)}


@pytest.mark.parametrize(
    ("flags", "release_s", "is_wrong"), [(CALL_FLAG, 18.3, False), (CALL_FLAG, 0, True), (0, 18.3, True)]
)
def test_notice_may_omit_only_a_confirmed_call(flags: int, release_s: float, is_wrong: bool) -> None:
    history = make_history()
    combine(
        alter_traffic(SENDER, 18, flags=flags),
        alter_traffic(RECEIVER, 18, release_ns=to_ns(release_s)),
        alter_notice(SENDER, 16, [[17, 17, False], [19, 19, True]]),
    )(history)
    checks = {violation.check for violation in find_violations(history)}
    assert ("wrong_unconfirmed_list" in checks) == is_wrong


def test_send_to_stuck_peer_may_be_unavailable() -> None:
    history = make_history()
    alter_traffic(RESTARTED_SENDER, 19, result=UNAVAILABLE, start_ns=to_ns(40.7), end_ns=to_ns(40.8))(history)
    alter_traffic(RECEIVER, 36, release_ns=to_ns(40.9))(history)
    assert find_violations(history) == []


def test_recovery_within_limits_has_no_violation() -> None:
    history = make_history()
    combine(add_bottleneck, add_outage(21, 31.5))(history)
    assert find_violations(history) == []


@pytest.mark.parametrize(("bytes_per_second", "is_slow"), [(300, False), (1000, True)])
def test_drain_limit_depends_on_capacity(bytes_per_second: int, is_slow: bool) -> None:
    history = make_history()
    combine(add_bottleneck, delay_delivery(21, 35))(history)
    history.bottlenecks[0].bytes_per_second = bytes_per_second
    assert ("slow_drain" in {violation.check for violation in find_violations(history)}) == is_slow


@pytest.mark.parametrize(
    ("peak_bytes", "has_stuck_peer", "is_violation"),
    [(MEBIBYTE + 1, True, False), (MEBIBYTE + 1, False, True), (MEBIBYTE * 3 // 2, True, True)],
)
def test_send_limit_may_be_exceeded_only_beside_a_stuck_peer(
    peak_bytes: int, has_stuck_peer: bool, is_violation: bool
) -> None:
    history = make_history()
    sender = history.processes[SENDER]
    sender.options["channel_max_message_bytes"] = [MEBIBYTE // 4]
    alter_event(SENDER, "sample", time_ns=to_ns(5), peak_send_queue_bytes=peak_bytes)(history)
    if has_stuck_peer:
        history.faults.append(Fault("pause", ("daemon.1",), to_ns(3), to_ns(6), is_verified=True))
    assert ("send_queue_limit" in {violation.check for violation in find_violations(history)}) == is_violation


@pytest.mark.parametrize(("writable_s", "is_violation"), [(5.5, False), (6.0, True)])
def test_refused_send_waits_until_on_writable(writable_s: float, is_violation: bool) -> None:
    history = make_history()
    combine(remove_deliveries(5, 5), alter_traffic(SENDER, 5, result=WOULD_BLOCK))(history)
    history.processes[SENDER].traffic.append(
        TrafficRecord(WRITABLE, start_ns=to_ns(writable_s), session_id=1)
    )
    assert ("isolation_gap" in {violation.check for violation in find_violations(history)}) == is_violation


@pytest.mark.parametrize(("value_mib", "event_s"), [(16, 35), (15, 35), (16, 41.5)])
def test_watch_may_not_time_out_without_a_fault(value_mib: int, event_s: float) -> None:
    history = make_history()
    client = history.processes[CLIENT]
    client.watched_changes[-1] = client.watched_changes[-1]._replace(value_bytes=value_mib * MEBIBYTE)
    client.events.append(make_event("watch_unavailable", event_s))
    assert "wrong_error" in {violation.check for violation in find_violations(history)}


def test_every_check_has_an_alteration() -> None:
    source = "".join(path.read_text() for path in Path(__file__).parent.glob("check_*.py"))
    check_names = set(re.findall(r'(?:Violation\(\s*|check = )"(\w+)"', source))
    altered_names = {name for name, _ in ALTERATIONS + REPLICATION_ALTERATIONS}
    altered_names |= {name for name, _ in FENCING_ALTERATIONS}
    altered_names |= {name for name, _ in CONTROL_ALTERATIONS + DUMP_ALTERATIONS}
    assert check_names | {"send_queue_limit", "inbox_limit"} == altered_names
