"""Requires that the scenario did what it claims: each fault took effect, and no process failed by itself."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from check_control import count_control_observations
from check_fencing import FENCING_OBSERVATIONS
from history import (
    CALL_RESULT,
    DEFERRABLE_FLAG,
    DELIVERY,
    GET,
    OK,
    OUTCOME_UNKNOWN,
    PERMISSION_DENIED,
    SECOND,
    SEND,
    SESSION_RESET,
    TIMED_OUT,
    UNAVAILABLE,
    UNCONDITIONAL,
    WOULD_BLOCK,
    History,
    ProcessHistory,
    Violation,
)


def count_traffic_observations(process: ProcessHistory, counts: Counter[str]) -> None:
    max_bytes = {event.get("max_message_bytes") for event in process.find_events("started")}
    send_results = Counter(record.result for record in process.traffic if record.kind == SEND)
    counts.update(
        accepted=send_results[OK], would_block=send_results[WOULD_BLOCK], send_timeout=send_results[TIMED_OUT]
    )
    counts["send_unavailable"] += send_results[UNAVAILABLE]
    call_results = Counter(record.result for record in process.traffic if record.kind == CALL_RESULT)
    counts.update(
        call_reply=call_results[OK],
        call_timeout=call_results[TIMED_OUT],
        call_reset=call_results[SESSION_RESET],
    )
    counts["send_or_defer"] += sum(record.flags == DEFERRABLE_FLAG for record in process.traffic)
    deliveries = [record for record in process.traffic if record.kind == DELIVERY]
    counts["delivered"] += len(deliveries)
    counts["max_size_message"] += sum(record.payload_bytes in max_bytes for record in deliveries)
    counts["blocked_handler"] += sum(record.end_ns - record.start_ns > SECOND // 4 for record in deliveries)
    counts["held_token"] += sum(record.release_ns - record.end_ns > SECOND // 4 for record in deliveries)
    for sample in process.find_events("sample")[-1:]:
        counts.update(
            replay=sample["messages_replayed"],
            rejected_record=sample["protocol_errors"],
            accept_error=sample["accept_errors"],
        )
    for notice in process.find_events("reset"):
        counts[notice["reason"]] += 1
        for channel in notice["channels"]:
            counts.update(
                "never_sent" if is_never_sent else "maybe_delivered"
                for _, _, is_never_sent in channel["unconfirmed"]
            )
    counts.update(event["event"] for event in process.find_events("marked_down", "retired", "watch_ended"))


def count_observations(history: History) -> Counter[str]:
    counts: Counter[str] = Counter()
    for process in history.processes.values():
        count_traffic_observations(process, counts)
        counts["watched_change"] += len(process.watched_changes)
        for operation in process.operations:
            if operation.result == OK:
                counts["read" if operation.kind == GET else "write"] += 1
                counts["failed_condition"] += (
                    operation.condition != UNCONDITIONAL and not operation.is_applied
                )
            counts["outcome_unknown"] += operation.result == OUTCOME_UNKNOWN
            counts["permission_denied"] += operation.result == PERMISSION_DENIED
    statuses = list(history.find_events("monitor_status"))
    counts["leader_change"] = len({status["term"] for status in statuses if status["state"] == "leader"}) - 1
    sync_counts: dict[str, int] = {}
    for status in statuses:
        counts["completed_sync"] += status["completed_sync_count"] > sync_counts.get(status["name"], 0)
        sync_counts[status["name"]] = status["completed_sync_count"]
    entries = [entry for sample in history.find_events("map") for entry in sample["daemons"]]
    counts["stalled"] = len({entry["name"] for entry in entries if entry["is_stalled"]})
    counts["down_timeout"] = len({entry["name"] for entry in entries if entry["cause"] == "down_timeout"})
    counts.update(f"pipe_{transfer.outcome}" for transfer in history.pipe_transfers)
    counts["bottleneck_bytes"] = sum(
        sample["bytes"] for bottleneck in history.bottlenecks for sample in bottleneck.queue_samples[-1:]
    )
    for event in history.find_events("write_result", "forward_result"):
        prefix = "withdrawal" if event.get("is_never_sent") else event["event"]
        counts[f"{prefix}_{event['result']}"] += 1
    counts.update(event["event"] for event in history.find_events("fence", *FENCING_OBSERVATIONS))
    counts.update(count_control_observations(history))
    counts["dump"] = len(history.dumps)
    return +counts


def get_longest_sampling_gap(history: History) -> int:
    """Each daemon samples every 200 ms. A long gap outside its pauses suggests an overloaded machine."""
    gaps = (
        history.get_running_time(process.name, first["time_ns"], second["time_ns"])
        for process in history.list_daemons()
        for first, second in pairwise(process.find_events("sample"))
    )
    return max(gaps, default=0)


def check_execution(history: History) -> Iterator[Violation]:
    for failure in history.failures:
        yield Violation("orchestration_failure", failure)
    for process in history.processes.values():
        if process.exit_status not in process.expected_exit_statuses:
            yield Violation("unexpected_exit", f"{process} exited with {process.exit_status}")
    # One fault can mask another, so each kind must take effect at least once.
    for kind in sorted(
        {fault.kind for fault in history.faults}
        - {fault.kind for fault in history.faults if fault.is_verified}
    ):
        yield Violation("fault_without_effect", f"no fault of kind {kind} took effect")
    counts = count_observations(history)
    required = ["delivered"] * bool(history.node_names) + ["read", "write", "dump"] * bool(
        history.monitor_names
    )
    for name in required + history.required_observations:
        if not counts[name]:
            yield Violation("missing_observation", f"the history has no {name}")
