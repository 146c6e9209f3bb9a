"""Locks, leases and fences: docs/guides/leases.md and docs/guides/fencing.md."""

from bisect import bisect_right
from collections.abc import Iterator
from operator import itemgetter

from history import NEVER, History, Violation

# Each shows that a holder has tried to write after its turn.
FENCING_OBSERVATIONS = ("refused_write", "fenced_by_monitor", "fenced_by_daemon", "fenced_request")


def check_locks(history: History) -> Iterator[Violation]:
    """A token has one holder, whose writes and valid lease precede the next token."""
    acquisitions = sorted(history.find_events("lock_acquired"), key=itemgetter("token"))
    tokens = [event["token"] for event in acquisitions]
    if len(set(tokens)) < len(tokens):
        yield Violation("token_reused", f"{len(tokens)} holders have {len(set(tokens))} tokens")
    for event in history.find_events("conditional_write", "lock_held"):
        index = bisect_right(tokens, event["token"])
        for successor in acquisitions[index : index + 1]:
            if event.get("version", 0) > successor["token"]:
                yield Violation("write_without_lock", f"{event} follows {successor}")
            if event.get("held_ns", 0) > successor["time_ns"]:
                yield Violation("lease_ended_early", f"{event} follows {successor}")


def check_fences(history: History) -> Iterator[Violation]:
    """Neither the monitors nor a daemon that has the fence's epoch take a write of the fenced client."""
    fences = sorted(history.find_events("fence"), key=itemgetter("epoch"), reverse=True)
    first_fences = {event["target"]: event for event in fences}
    attempts = sorted(history.find_events("fence_started"), key=itemgetter("time_ns"), reverse=True)
    start_times = {event["target"]: event["time_ns"] for event in attempts}
    for event in history.find_events("fenced_by_monitor", "fenced_by_daemon", "fenced_request"):
        if event["time_ns"] < start_times.get(event["client_id"], NEVER):
            yield Violation("fenced_without_cause", str(event))
    for event in history.find_events("plain_write"):
        if (fence := first_fences.get(event["client_id"])) and event["version"] > fence["version"]:
            yield Violation("write_after_fence", f"{event} follows {fence}")
    for process in history.processes.values():
        applied_epoch = 0
        for event in process.find_events("dispatch", "applied_request"):
            if event["min_map_epoch"] > event["map_epoch"]:
                yield Violation("dispatch_before_epoch", f"{process}: {event}")
            is_applied = event["event"] == "applied_request"
            fence = first_fences.get(event["client_id"])
            if fence and (applied_epoch if is_applied else event["map_epoch"]) >= fence["epoch"]:
                yield Violation("request_after_fence", f"{process}: {event} follows {fence}")
            if is_applied:
                applied_epoch = max(applied_epoch, event["min_map_epoch"])
