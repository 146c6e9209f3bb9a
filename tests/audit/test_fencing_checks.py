"""Shows that each check of check_fencing.py can fail."""

from typing import Any

import pytest
from check_fencing import check_fences, check_locks
from history import Event, History, ProcessHistory


def make_event(name: str, time_ns: int, client_id: str, **fields: Any) -> Event:
    token = {"old": 10, "new": 20}[client_id]
    defaults = {"token": token, "min_map_epoch": 0, "map_epoch": 0}
    return {"event": name, "time_ns": time_ns, "client_id": client_id} | defaults | fields


def list_violations(*added_events: Event) -> list[str]:
    events = [
        make_event("lock_acquired", 1, "old"),
        make_event("lock_held", 9, "old", held_ns=4),
        make_event("lock_acquired", 5, "new"),
        make_event("conditional_write", 9, "old", version=19),
        make_event("fence_started", 6, "new", target="old"),
        make_event("fence", 7, "new", target="old", epoch=3, version=25),
        make_event("plain_write", 9, "old", version=24),
        make_event("fenced_by_monitor", 9, "old"),
        make_event("dispatch", 8, "old", map_epoch=2),
        make_event("applied_request", 9, "old", map_epoch=2),
        make_event("applied_request", 10, "new", min_map_epoch=3, map_epoch=3),
        *added_events,
    ]
    history = History(processes={1: ProcessHistory(1, "node", events=events)})
    return [violation.check for check in (check_locks, check_fences) for violation in check(history)]


def test_valid_history_passes() -> None:
    assert list_violations() == []


FENCING_ALTERATIONS = [
    ("token_reused", make_event("lock_acquired", 11, "new")),
    ("write_without_lock", make_event("conditional_write", 11, "old", version=21)),
    ("lease_ended_early", make_event("lock_held", 11, "old", held_ns=6)),
    ("fenced_without_cause", make_event("fenced_by_daemon", 11, "new")),
    ("fenced_without_cause", make_event("fenced_by_daemon", 5, "old")),
    ("write_after_fence", make_event("plain_write", 11, "old", version=26)),
    ("dispatch_before_epoch", make_event("dispatch", 11, "new", min_map_epoch=4, map_epoch=3)),
    ("request_after_fence", make_event("dispatch", 11, "old", map_epoch=3)),
    ("request_after_fence", make_event("applied_request", 11, "old", map_epoch=2)),
]


@pytest.mark.parametrize(("check_name", "event"), FENCING_ALTERATIONS)
def test_added_event_gives_its_violation(check_name: str, event: Event) -> None:
    assert list_violations(event) == [check_name]
