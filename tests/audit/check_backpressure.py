"""P4: memory limits, and the results of send."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from check_progress import HARMLESS_FAULT_KINDS
from history import (
    DELIVERY,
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
    WOULD_BLOCK,
    WRITABLE,
    ProcessHistory,
    TrafficRecord,
    Violation,
    subtract_intervals,
)
from traffic_index import TrafficIndex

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


def get_limits(process: ProcessHistory) -> tuple[int, int]:
    settings = process.options["messenger"]
    return settings["send_queue_limit_mib"] * MEBIBYTE, settings["inbox_limit_mib"] * MEBIBYTE


def get_peak_bytes(holdings: list[tuple[int, int, int]]) -> int:
    """Takes the start time, end time and payload size of each message."""
    changes = []
    for start_ns, end_ns, payload_bytes in holdings:
        if start_ns < end_ns:
            cost = payload_bytes + MESSAGE_OVERHEAD_BYTES
            changes += [(start_ns, cost), (end_ns, -cost)]
    return max(itertools.accumulate(cost for _, cost in sorted(changes)), default=0)


def check_queue_limits(index: TrafficIndex) -> Iterator[Violation]:
    """Computes lower bounds of both queues from the records alone, and also reads the library's own peaks."""
    sent_by_process: dict[int, list[tuple[int, int, int]]] = defaultdict(list)
    for stream, slots in index.accepted_slots.items():
        notice = index.notices.get(stream[:2])
        reset_ns = notice["start_ns"] - NOTICE_TOLERANCE_NS if notice else NEVER
        for send in map(index.history.processes[stream[0]].traffic.__getitem__, slots):
            end_ns = min(reset_ns, index.get_confirmable_time(stream, send.sequence))
            sent_by_process[stream[0]].append((send.end_ns, end_ns, send.payload_bytes))
    for process in index.history.list_daemons():
        received = [
            (record.start_ns, record.release_ns or NEVER, record.payload_bytes)
            for record in process.traffic
            if record.kind == DELIVERY
        ]
        for name, holdings, limit in zip(
            ("send_queue", "inbox"),
            (sent_by_process[process.process_id], received),
            get_limits(process),
            strict=True,
        ):
            reported = max(
                (sample[f"peak_{name}_bytes"] for sample in process.find_events("sample")), default=0
            )
            if max(reported, observed := get_peak_bytes(holdings)) > limit:
                yield Violation(
                    f"{name}_limit",
                    f"{process}: {observed} bytes observed, {reported} reported, limit {limit}",
                )


def check_process_resources(index: TrafficIndex) -> Iterator[Violation]:
    for process in index.history.list_daemons():
        # The client holds one more message while it waits in send_wait.
        payload_limit = sum(get_limits(process)) + min(get_limits(process)) // 2
        samples = process.find_events("sample")
        for name, slack_bytes in MEMORY_SLACK_BYTES.items():
            limit = payload_limit + slack_bytes
            if (peak := max((sample[name] for sample in samples), default=0)) > limit:
                yield Violation("process_memory", f"{process}: {name} reached {peak}, limit {limit}")
        limit = BASE_DESCRIPTOR_COUNT + DESCRIPTORS_PER_PEER * len(index.history.node_names)
        if (peak := max((sample["descriptor_count"] for sample in samples), default=0)) > limit:
            yield Violation("descriptor_count", f"{process}: {peak} descriptors, limit {limit}")


def check_send_results(index: TrafficIndex) -> Iterator[Violation]:
    for process in index.history.list_daemons():
        max_bytes = min(
            (event["max_message_bytes"] for event in process.find_events("started")), default=NEVER
        )
        for send in process.traffic:
            if send.kind != SEND or send.result == PENDING:
                continue
            if send.result in (SESSION_RESET, SHUTTING_DOWN):
                is_valid = process.exit_status != 0 or (process.process_id, send.session_id) in index.notices
            elif send.payload_bytes > max_bytes:
                is_valid = send.result == MESSAGE_TOO_LARGE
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
    """on_writable follows would_block, in each session that lasts until the queues are empty."""
    for process in index.history.list_daemons():
        last_refusals: dict[int, TrafficRecord] = {}
        for record in process.traffic:
            if record.kind == SEND and record.result == WOULD_BLOCK:
                last_refusals[record.session_id] = record
            elif record.kind == WRITABLE:
                last_refusals.pop(record.session_id, None)
        for session_id, send in last_refusals.items():
            notice = index.notices.get((process.process_id, session_id))
            if notice and notice["start_ns"] > index.history.shutdown_ns:
                yield Violation("missing_on_writable", f"{process}: none after {send}")
