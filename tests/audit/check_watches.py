"""Watches report every change once and in order. check_store.py checks each change's value as a read."""

from bisect import bisect_right
from collections.abc import Iterator

from check_store import COMMIT_GAP_LIMIT_NS, list_operations
from history import GET, NEVER, OK, History, Violation


def check_watches(history: History) -> Iterator[Violation]:
    writes = [write for write in list_operations(history) if write.kind != GET and write.result == OK]
    applied_indexes = [*sorted(write.log_index for write in writes if write.is_applied), NEVER]
    ineffective_indexes = {write.log_index for write in writes if not write.is_applied}
    due_ns = history.load_end_ns - COMMIT_GAP_LIMIT_NS
    due_index = max(
        (write.log_index for write in writes if write.is_applied and write.end_ns < due_ns), default=0
    )
    for process in history.processes.values():
        for change in process.watched_changes:
            next_index = applied_indexes[bisect_right(applied_indexes, change.expected)]
            if change.log_index > next_index:
                yield Violation("watch_gap", f"{process}: {change} skips the write at index {next_index}")
            if change.log_index <= change.expected or change.log_index in ineffective_indexes:
                yield Violation("unexpected_watch_change", f"{process}: {change}")
        for event in process.find_events("watch_ended"):
            if event["error"] != "not_found":
                yield Violation("wrong_error", f"{process}: {event}")
        faults = [
            fault for fault in history.faults if set(fault.nodes) & {process.name, *history.monitor_names}
        ]
        for event in process.find_events("watch_unavailable"):
            if not any(
                fault.start_ns < event["time_ns"] < fault.end_ns + COMMIT_GAP_LIMIT_NS for fault in faults
            ):
                yield Violation("wrong_error", f"{process}: {event}, with no fault that could cause it")
        if process.options.get("has_watch") and process.start_ns < due_ns and process.exit_status == 0:
            last_index = max((change.log_index for change in process.watched_changes), default=0)
            if last_index < due_index:
                yield Violation("watch_stalled", f"{process}: last index {last_index}, expected {due_index}")
