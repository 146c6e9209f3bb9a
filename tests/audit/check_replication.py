"""A stuck replica stops no healthy one, and no replica misses a write unless its primary is told."""

from collections import defaultdict
from collections.abc import Iterator

from check_progress import ISOLATION_GAP_LIMIT_NS, RECONNECT_LIMIT_NS, find_gaps
from history import MEBIBYTE, NEVER, Event, History, Interval, Violation, format_time, subtract_intervals


def group_events(history: History, name: str, key: str) -> dict[int, list[Event]]:
    """Adds the process's name and exit status to each event."""
    groups = defaultdict(list)
    for process in history.processes.values():
        for event in process.find_events(name):
            groups[event[key]].append(event | {"name": process.name, "exit_status": process.exit_status})
    return groups


def list_fault_intervals(history: History, names: list[str]) -> list[Interval]:
    return [
        (fault.start_ns, fault.end_ns + RECONNECT_LIMIT_NS)
        for fault in history.faults
        if set(fault.nodes) & set(names)
    ]


def check_forwards(history: History) -> Iterator[Violation]:
    """Each forwarded write is applied once and in order, or refused, withdrawn or listed in a notice."""
    results = group_events(history, "forward_result", "forward_id")
    applications = group_events(history, "apply", "forward_id")
    writes = group_events(history, "write", "write_id")
    listed_ids = {
        each for notice in history.find_events("replication_reset") for each in notice["forward_ids"]
    }
    # By session ID: the earliest time at which the next write may be applied, and the violation otherwise.
    earliest_applications: dict[int, tuple[int, str]] = defaultdict(lambda: (0, ""))
    for forward in history.find_events("forward"):
        forward_id, session_id = forward["forward_id"], forward["session_id"]
        evidence = f"{forward} has results {results[forward_id]} and applications {applications[forward_id]}"
        if len(results[forward_id]) != (forward["result"] == "ok"):
            yield Violation("call_result_count", evidence)
            continue
        result = results[forward_id][0] if results[forward_id] else forward | {"is_never_sent": True}
        earliest_ns, check = earliest_applications[session_id]
        for application in applications[forward_id]:
            expected = {"is_intact": True, "name": forward["replica"], "write_id": forward["write_id"]}
            # A killed client may not have recorded its write.
            for write in writes[forward["write_id"]]:
                expected["payload_bytes"] = write["payload_bytes"]
            if not expected.items() <= application.items():
                yield Violation("altered_message", evidence)
            if application["time_ns"] < earliest_ns:
                yield Violation(check, f"{evidence}, before {earliest_ns}")
        if len(applications[forward_id]) > 1:
            yield Violation("duplicate", evidence)
        if applications[forward_id]:
            if result["is_never_sent"]:
                yield Violation("never_sent_delivered", evidence)
            earliest_applications[session_id] = (applications[forward_id][0]["time_ns"], "gap_or_reordering")
        elif result["is_never_sent"]:
            earliest_applications[session_id] = max(
                (earliest_ns, check), (result["time_ns"], "silent_missed_write")
            )
        else:
            if result["result"] == "ok" or forward_id not in listed_ids:
                yield Violation("silent_missed_write", evidence)
            earliest_applications[session_id] = (NEVER, "silent_missed_write")


def check_write_results(history: History) -> Iterator[Violation]:
    """A success means that every replica has the write. A write that involves no faulty node succeeds."""
    results = group_events(history, "write_result", "write_id")
    applications = group_events(history, "apply", "write_id")
    rejections = group_events(history, "rejection", "write_id")
    for write_id, (write,) in group_events(history, "write", "write_id").items():
        evidence = f"{write} has results {results[write_id]}"
        max_count = int(write["result"] == "ok")
        if not max_count * (write["exit_status"] == 0) <= len(results[write_id]) <= max_count:
            yield Violation("call_result_count", evidence)
        for result in results[write_id]:
            names = {each["name"] for each in applications[write_id] if each["time_ns"] < result["time_ns"]}
            if write["is_cancelled"] or (result["result"] == "cancelled" and not result["is_rejected"]):
                is_valid = write["is_cancelled"] and result["result"] == "cancelled"
            elif result["result"] == "ok":
                is_valid = names == set(write["replicas"]) and result["reply_write_id"] == write_id
            else:
                errors = [rejection["result"] for rejection in rejections[write_id]]
                is_valid = not result["is_rejected"] or errors == [result["result"]]
                intervals = list_fault_intervals(history, [write["name"], *write["replicas"]])
                if not any(start < result["time_ns"] and write["start_ns"] < end for start, end in intervals):
                    yield Violation("healthy_write_failed", evidence)
            if not is_valid:
                yield Violation("wrong_call_result", evidence)


def list_write_gaps(history: History) -> Iterator[tuple[int, str]]:
    """Yields the length and description of each gap in a healthy client's successes with a healthy group."""
    results = group_events(history, "write_result", "write_id")
    success_times: dict[tuple[tuple[str, ...], bool], list[int]] = defaultdict(list)
    for write_id, (write,) in group_events(history, "write", "write_id").items():
        stream = ((write["name"], *write["replicas"]), write["payload_bytes"] >= MEBIBYTE)
        success_times[stream] += [each["time_ns"] for each in results[write_id] if each["result"] == "ok"]
    for (names, is_large), times in success_times.items():
        times.sort()
        load_interval = (history.load_start_ns, history.load_end_ns)
        for window in subtract_intervals(load_interval, list_fault_intervals(history, list(names))):
            for start_ns, end_ns in find_gaps(times, window):
                size, start = "large" if is_large else "small", format_time(start_ns)
                yield (
                    end_ns - start_ns,
                    f"{names}: no {size} write succeeded from {start} for {format_time(end_ns - start_ns)}",
                )


def check_write_progress(history: History) -> Iterator[Violation]:
    for length_ns, description in list_write_gaps(history):
        if length_ns > ISOLATION_GAP_LIMIT_NS:
            yield Violation("delivery_stopped", description)


def check_replication_resets(history: History) -> Iterator[Violation]:
    """Only a kill ends a replica's session. A stuck client may also be evicted."""
    for notices in group_events(history, "replication_reset", "session_id").values():
        for notice in notices:
            client_names = [name for name in (notice["name"], notice["peer"]) if name.startswith("client.")]
            faults = history.find_faults(notice["peer"], "kill")
            faults += [fault for name in client_names for fault in history.find_faults(name, "pause")]
            if notice["time_ns"] < history.load_end_ns and not any(
                fault.start_ns < notice["time_ns"] < fault.end_ns + RECONNECT_LIMIT_NS for fault in faults
            ):
                yield Violation("reset_without_cause", str(notice))


def check_replication(history: History) -> Iterator[Violation]:
    for check in (check_forwards, check_write_results, check_write_progress, check_replication_resets):
        yield from check(history)
