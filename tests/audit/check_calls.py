"""Session::call: the callback runs exactly once, with the call's own reply or a justified error."""

from collections import defaultdict
from collections.abc import Iterator

from check_progress import GAP_LIMIT_NS, exceeds_time_limit, may_stop_link
from history import (
    CALL_FLAG,
    CALL_RESULT,
    CHANNEL_COUNT,
    CORRUPT_FLAG,
    OK,
    PENDING,
    SECOND,
    SEND,
    SESSION_RESET,
    TIMED_OUT,
    ProcessHistory,
    TrafficRecord,
    Violation,
    subtract_intervals,
)
from traffic_index import TrafficIndex

CALLBACK_TOLERANCE_NS = 2 * SECOND


def is_result_justified(index: TrafficIndex, result: TrafficRecord) -> bool:
    if result.result == OK:
        request = index.delivery_by_origin.get((result.origin_process_id, result.origin_slot))
        return bool(request and 0 < request.release_ns < result.start_ns and not result.flags & CORRUPT_FLAG)
    if result.result == SESSION_RESET:
        process = index.history.processes[result.origin_process_id]
        # The session accepts nothing after its reset.
        return not any(
            process.traffic[slot].start_ns > result.start_ns
            for channel in range(CHANNEL_COUNT)
            for slot in index.accepted_slots.get((process.process_id, result.session_id, channel), [])[-1:]
        )
    return result.result == TIMED_OUT and result.start_ns >= result.release_ns


def check_result_time(
    index: TrafficIndex, process: ProcessHistory, result: TrafficRecord
) -> Iterator[Violation]:
    history = index.history
    if result.start_ns > result.release_ns + CALLBACK_TOLERANCE_NS:
        faults = history.find_faults(process.name, "pause", "handler_block")
        delays = subtract_intervals(
            (result.release_ns, result.start_ns), [(fault.start_ns, fault.end_ns) for fault in faults]
        )
        if any(end_ns - start_ns > CALLBACK_TOLERANCE_NS for start_ns, end_ns in delays):
            yield Violation("late_call_result", f"{process}: {result}")
    request = index.delivery_by_origin.get((process.process_id, result.origin_slot))
    if request and request.result == OK and result.start_ns > request.release_ns + GAP_LIMIT_NS:
        names = (process.name, history.node_names[result.peer_index])
        faults = [
            fault
            for fault in history.faults
            if may_stop_link(history, fault, *names) or may_stop_link(history, fault, names[1], names[0])
        ]
        if exceeds_time_limit((request.release_ns, result.start_ns), GAP_LIMIT_NS, faults):
            yield Violation("late_reply", f"{process}: {result}, but the peer replied to {request}")


def check_calls(index: TrafficIndex) -> Iterator[Violation]:
    for process in index.history.list_daemons():
        results: dict[int, list[TrafficRecord]] = defaultdict(list)
        for record in process.traffic:
            if record.kind == CALL_RESULT:
                results[record.origin_slot].append(record)
                if not is_result_justified(index, record):
                    yield Violation("wrong_call_result", f"{process}: {record}")
                yield from check_result_time(index, process, record)
        for slot, call in enumerate(process.traffic):
            if call.kind == SEND and call.flags & CALL_FLAG:
                max_count = int(call.result in (OK, PENDING))
                min_count = max_count if process.exit_status == 0 else 0
                if not min_count <= len(results[slot]) <= max_count:
                    yield Violation("call_result_count", f"{process}: {call} has results {results[slot]}")
