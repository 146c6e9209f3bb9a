"""P4: memory limits, and the results of send."""

import itertools
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from functools import cache, partial

from check_progress import (
    GAP_LIMIT_NS,
    HARMLESS_FAULT_KINDS,
    RECONNECT_LIMIT_NS,
    exceeds_time_limit,
    may_stop_link,
)
from history import (
    ABANDONED_FLAG,
    DEFERRABLE_FLAG,
    DELIVERY,
    LARGE_CHANNEL,
    MEBIBYTE,
    MESSAGE_OVERHEAD_BYTES,
    MESSAGE_TOO_LARGE,
    NEVER,
    OK,
    PENDING,
    SECOND,
    SEND,
    SESSION_RESET,
    SHUTTING_DOWN,
    TIMED_OUT,
    UNAVAILABLE,
    WOULD_BLOCK,
    WRITABLE,
    Interval,
    ProcessHistory,
    TrafficRecord,
    Violation,
    format_time,
    subtract_intervals,
)
from traffic_index import StreamKey, TrafficIndex

# Live heap: the client's own state, record buffers and TLS state. Resident memory adds the thread stacks and
# the allocator's free lists.
MEMORY_SLACK_BYTES = {"heap_bytes": 16 * MEBIBYTE, "memory_bytes": 64 * MEBIBYTE}
BASE_DESCRIPTOR_COUNT = 60
DESCRIPTORS_PER_PEER = 4
SEND_TOLERANCE_NS = 2 * SECOND
# With no fault, the messages ahead of a send_wait are confirmed in far less time.
STARVATION_LIMIT_NS = 15 * SECOND
# The library frees a session's queue just before on_reset reads the clock.
NOTICE_TOLERANCE_NS = SECOND // 10
# A peer is stuck after 750 ms without progress, as the sender sees it. An ack's transit may be part of that.
MIN_STALL_NS = SECOND // 2
ACK_TOLERANCE_NS = SECOND


def get_limits(process: ProcessHistory) -> tuple[int, int]:
    settings = process.options["messenger"]
    return settings["send_queue_limit_mib"] * MEBIBYTE, settings["inbox_limit_mib"] * MEBIBYTE


def get_queue_bounds(process: ProcessHistory) -> tuple[int, int]:
    """With large channel maxima, P4 lets messages beside stuck peers pass the send limit."""
    send_limit, inbox_limit = get_limits(process)
    maxima = process.options.get("channel_max_message_bytes")
    if not maxima:
        return send_limit, inbox_limit
    small_bytes = min(send_limit, inbox_limit) // 256
    payload_bytes = sum(maxima) + (8 - len(maxima)) * small_bytes
    other_bytes = 8 * (min(small_bytes, 65536) + MESSAGE_OVERHEAD_BYTES)
    return max(send_limit, send_limit * 25 // 32 + payload_bytes + other_bytes), inbox_limit


def list_observed_levels(holdings: list[tuple[int, int, int]]) -> list[tuple[int, Interval]]:
    """Takes each message's start time, end time and payload size. Returns the total after each addition."""
    changes = []
    for start_ns, end_ns, payload_bytes in holdings:
        if start_ns < end_ns:
            cost = payload_bytes + MESSAGE_OVERHEAD_BYTES
            changes += [(start_ns, cost), (end_ns, -cost)]
    changes.sort()
    totals = itertools.accumulate(cost for _, cost in changes)
    return [
        (total, (time_ns, time_ns))
        for (time_ns, cost), total in zip(changes, totals, strict=True)
        if cost > 0
    ]


def list_reported_levels(process: ProcessHistory, name: str) -> list[tuple[int, Interval]]:
    """Returns each new peak that the library reports for queue `name`, and when it was reached."""
    peaks = [(sample[f"peak_{name}_bytes"], sample["time_ns"]) for sample in process.find_events("sample")]
    return [
        (peak, (previous_ns, time_ns))
        for (previous_peak, previous_ns), (peak, time_ns) in itertools.pairwise([(0, 0), *peaks])
        if peak > previous_peak
    ]


def list_stuck_peer_intervals(index: TrafficIndex, process: ProcessHistory) -> list[Interval]:
    """Returns when any session of `process` had a stuck receiver."""
    intervals = []
    for stream, slots in index.accepted_slots.items():
        if stream[0] == process.process_id and slots:
            notice = index.notices.get(stream[:2])
            reset_ns = notice["start_ns"] + ACK_TOLERANCE_NS if notice else NEVER
            for start_ns, end_ns in list_stuck_intervals(index, stream, process.traffic[slots[0]].peer_index):
                if start_ns < reset_ns:
                    intervals.append((start_ns, min(end_ns, reset_ns)))
    return intervals


def check_queue_limits(index: TrafficIndex) -> Iterator[Violation]:
    """Computes lower bounds of both queues from the records alone, and also reads the library's own peaks."""
    sent_by_process: dict[int, list[tuple[int, int, int]]] = defaultdict(list)
    for stream, slots in index.accepted_slots.items():
        notice = index.notices.get(stream[:2])
        reset_ns = notice["start_ns"] - NOTICE_TOLERANCE_NS if notice else NEVER
        for slot in slots:
            send = index.history.processes[stream[0]].traffic[slot]
            start_ns = index.get_latest_acceptance_time(stream[0], slot)
            end_ns = min(reset_ns, index.get_confirmable_time(stream, send.sequence))
            sent_by_process[stream[0]].append((start_ns, end_ns, send.payload_bytes))
    for process in index.history.list_daemons():
        received = [
            (record.start_ns, record.release_ns or NEVER, record.payload_bytes)
            for record in process.traffic
            if record.kind == DELIVERY and not record.flags & ABANDONED_FLAG
        ]
        get_stuck_intervals = cache(partial(list_stuck_peer_intervals, index, process))
        for name, holdings, limit, bound in zip(
            ("send_queue", "inbox"),
            (sent_by_process[process.process_id], received),
            get_limits(process),
            get_queue_bounds(process),
            strict=True,
        ):
            excesses = [
                (total, interval)
                for total, interval in list_observed_levels(holdings) + list_reported_levels(process, name)
                if total > bound
                or total > limit
                and not any(
                    start <= interval[1] and interval[0] <= end for start, end in get_stuck_intervals()
                )
            ]
            if excesses:
                total, (_, time_ns) = max(excesses)
                evidence = (
                    f"{total} bytes at {format_time(time_ns)}, limit {limit}, beside stuck peers {bound}"
                )
                yield Violation(f"{name}_limit", f"{process}: {evidence}")


def check_process_resources(index: TrafficIndex) -> Iterator[Violation]:
    for process in index.history.list_daemons():
        # The client also holds the messages that wait in send_wait.
        payload_limit = sum(get_limits(process)) + min(get_limits(process)) // 2
        samples = process.find_events("sample")
        for name, slack_bytes in MEMORY_SLACK_BYTES.items():
            limit = payload_limit + slack_bytes
            if (peak := max((sample[name] for sample in samples), default=0)) > limit:
                yield Violation("process_memory", f"{process}: {name} reached {peak}, limit {limit}")
        limit = BASE_DESCRIPTOR_COUNT + DESCRIPTORS_PER_PEER * len(index.history.node_names)
        if (peak := max((sample["descriptor_count"] for sample in samples), default=0)) > limit:
            yield Violation("descriptor_count", f"{process}: {peak} descriptors, limit {limit}")


def list_stuck_intervals(index: TrafficIndex, stream: StreamKey, peer_index: int) -> list[Interval]:
    """Returns when a fault affected the link, or the receiver had a message to confirm and confirmed none."""
    history = index.history
    process = history.processes[stream[0]]
    intervals = [
        (fault.start_ns, fault.end_ns + RECONNECT_LIMIT_NS)
        for fault in history.faults
        if may_stop_link(history, fault, process.name, history.node_names[peer_index])
    ]
    previous_ns = 0
    for slot in index.accepted_slots.get(stream, []):
        send = process.traffic[slot]
        stuck_ns = max(previous_ns, send.start_ns) + MIN_STALL_NS
        # A forwarded message stays unconfirmed while send_or_defer holds it.
        deferral_end_ns = index.deferral_end_times.get((process.process_id, slot), 0)
        previous_ns = max(previous_ns, deferral_end_ns, index.get_confirmable_time(stream, send.sequence))
        if previous_ns > stuck_ns:
            intervals.append((stuck_ns, previous_ns + ACK_TOLERANCE_NS))
    return intervals


def check_send_results(index: TrafficIndex) -> Iterator[Violation]:
    max_bytes = index.history.get_max_message_sizes()
    get_stuck_intervals = cache(partial(list_stuck_intervals, index))
    for process in index.history.list_daemons():
        for send in process.traffic:
            if send.kind != SEND or send.result == PENDING:
                continue
            if send.result in (SESSION_RESET, SHUTTING_DOWN):
                is_valid = process.exit_status != 0 or (process.process_id, send.session_id) in index.notices
            elif send.channel == LARGE_CHANNEL and send.payload_bytes > max_bytes[process.name]:
                is_valid = send.result == MESSAGE_TOO_LARGE
            elif send.result == MESSAGE_TOO_LARGE:
                is_valid = send.payload_bytes > max_bytes[index.history.node_names[send.peer_index]]
            elif send.result == UNAVAILABLE:
                stream = (process.process_id, send.session_id, send.channel)
                is_valid = any(
                    start_ns < send.end_ns and send.start_ns < end_ns
                    for start_ns, end_ns in get_stuck_intervals(stream, send.peer_index)
                )
            else:
                is_valid = send.result in (OK, TIMED_OUT if send.release_ns else WOULD_BLOCK)
            if not is_valid:
                yield Violation("wrong_send_result", f"{process}: {send}")


def check_send_durations(index: TrafficIndex) -> Iterator[Violation]:
    """send never blocks. send_wait keeps its timeout, and other traffic does not starve it."""
    history = index.history
    fault_intervals = [
        (fault.start_ns, fault.end_ns) for fault in history.faults if fault.kind not in HARMLESS_FAULT_KINDS
    ]
    for process in history.list_daemons():
        for send in process.traffic:
            if send.kind != SEND:
                continue
            if send.result == TIMED_OUT and send.end_ns < send.release_ns:
                yield Violation("early_timeout", f"{process}: {send}")
            if send.end_ns - send.start_ns < SEND_TOLERANCE_NS:
                continue
            if (
                history.get_running_time(process.name, send.release_ns or send.start_ns, send.end_ns)
                > SEND_TOLERANCE_NS
            ):
                yield Violation("send_blocked", f"{process}: {send}")
            windows = subtract_intervals((send.start_ns, send.end_ns), fault_intervals)
            if any(end_ns - start_ns > STARVATION_LIMIT_NS for start_ns, end_ns in windows):
                yield Violation("send_starved", f"{process}: {send}")


def check_writable_notifications(index: TrafficIndex) -> Iterator[Violation]:
    """on_writable or the reset notice follows each refusal, within the limits for a gap in delivery."""
    history = index.history
    for process in history.list_daemons():
        writable_times: dict[int, list[int]] = defaultdict(list)
        for record in process.traffic:
            if record.kind == WRITABLE:
                writable_times[record.session_id].append(record.start_ns)
        # By session ID, channel and the index of the next on_writable.
        first_refusals: dict[tuple[int, int, int], TrafficRecord] = {}
        for record in process.traffic:
            # send_wait and send_or_defer promise no on_writable.
            expects_writable = not record.release_ns and not record.flags & DEFERRABLE_FLAG
            if record.kind == SEND and record.result in (
                WOULD_BLOCK,
                UNAVAILABLE if expects_writable else None,
            ):
                next_index = bisect_left(writable_times[record.session_id], record.start_ns)
                first_refusals.setdefault((record.session_id, record.channel, next_index), record)
        for (session_id, channel, next_index), send in first_refusals.items():
            notice = index.notices.get((process.process_id, session_id))
            end_ns = notice["start_ns"] if notice else process.end_ns
            if next_index < len(writable_times[session_id]):
                end_ns = writable_times[session_id][next_index]
            elif notice and end_ns > history.shutdown_ns:
                yield Violation("missing_on_writable", f"{process}: none after {send}")
                continue
            if end_ns - send.end_ns <= GAP_LIMIT_NS:
                continue
            peer = history.node_names[send.peer_index]
            faults = [fault for fault in history.faults if fault.kind not in HARMLESS_FAULT_KINDS]
            if channel in process.options["isolated_channels"]:
                faults = [fault for fault in faults if may_stop_link(history, fault, process.name, peer)]
                faults += history.find_faults(process.name, "handler_block")
            if exceeds_time_limit((send.end_ns, end_ns), GAP_LIMIT_NS, faults):
                yield Violation("late_on_writable", f"{process}: none until {end_ns} after {send}")
