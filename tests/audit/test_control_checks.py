"""Shows that the checks of dumps and of the event log's range can fail."""

from collections.abc import Callable
from typing import Any

import pytest
from check_control import check_events
from check_dumps import check_dumps
from history import Event, History, ProcessHistory, StoreDump

IMAGE, FINAL = 0, 1


def make_map_change(epoch: int, daemon_name: str) -> Event:
    daemons = {daemon_name: ["up", 1, None, True]}
    return {"event": "map_epoch", "epoch": epoch, "daemons": daemons, "values": {}, "blocklist": {}}


def make_history() -> History:
    """Two transactions at versions 5 and 15, dumps at 10 and 20, and a boot in each of three epochs."""
    final_state: Event = {
        "data": {"data/a": [15, "second"]},
        "done": {"done/first": [5, ""], "done/second": [15, ""]},
        "lease": {},
        "quota": {"quota/0": [4, "kept"], "quota/1": [17, "new"]},
    }
    rows = [[epoch, "daemon", [f"daemon.{epoch}"], "up", "", epoch] for epoch in (1, 2, 3)]
    events: list[Event] = [
        *(make_map_change(epoch, f"daemon.{epoch}") for epoch in (1, 2, 3)),
        *(
            {
                "event": "transaction_request",
                "id": name,
                "conditions": [],
                "operations": [["put", "data/a", name], ["put", f"done/{name}", ""]],
            }
            for name in ("first", "second")
        ),
        {"event": "quota_keys", "index": 12, "entries": {"quota/0": [4, "kept"], "quota/1": [8, "old"]}},
        {"event": "plain_write", "version": 9},
        {"event": "locked_write", "version": 19, "is_applied": False},
        {"event": "holder_write", "version": 18},
        {"event": "final_state", "events": rows, **final_state},
    ]
    unchanged = {"lock/data": [9, "plain"], "lock/holder": [3, "a"], "quota/0": [4, "kept"]}
    image = {"data/a": [5, "first"], "done/first": [5, ""], "lease/1/0": [6, "x"], "quota/1": [8, "old"]}
    final = {key: entry for entries in final_state.values() for key, entry in entries.items()}
    final["lock/unconditional"] = [18, ""]
    dumps = [
        StoreDump("image", 0, False, 10, "", {}, 10, unchanged | image),
        StoreDump("final", 0, True, 20, "", {}, 20, unchanged | final),
    ]
    return History(processes={1: ProcessHistory(1, "client", events=events)}, dumps=dumps)


def list_violations(history: History) -> set[str]:
    final_state = next(history.find_events("final_state"))
    return {violation.check for violation in [*check_dumps(history), *check_events(history, final_state)]}


def set_entry(dump_index: int, key: str, *entry: Any) -> Callable[[History], object]:
    """Deletes the key if `entry` is empty."""

    def alter(history: History) -> None:
        entries = history.dumps[dump_index].other_entries
        if entry:
            entries[key] = list(entry)
        else:
            del entries[key]

    return alter


def test_valid_history_passes() -> None:
    assert list_violations(make_history()) == set()


DUMP_ALTERATIONS = [
    ("dumps_diverge", set_entry(IMAGE, "lock/holder")),
    ("dumps_diverge", set_entry(FINAL, "lock/holder", 3, "b")),
    ("dumps_diverge", set_entry(IMAGE, "quota/1", 8, "other")),
    ("wrong_dump", set_entry(IMAGE, "data/a")),
    ("wrong_dump", set_entry(IMAGE, "done/second", 15, "")),
    ("wrong_dump", set_entry(FINAL, "lease/1/0", 6, "x")),
    ("wrong_dump", set_entry(FINAL, "quota/1")),
    ("dump_lacks_write", set_entry(FINAL, "lock/data")),
    ("dump_lacks_write", set_entry(FINAL, "lock/unconditional", 16, "")),
]


@pytest.mark.parametrize(("check_name", "alter"), DUMP_ALTERATIONS)
def test_altered_dump_gives_its_violation(check_name: str, alter: Callable[[History], object]) -> None:
    history = make_history()
    alter(history)
    assert list_violations(history) == {check_name}


@pytest.mark.parametrize("row_index", [0, 1, 2])
def test_loss_of_any_event_is_a_violation(row_index: int) -> None:
    history = make_history()
    del next(history.find_events("final_state"))["events"][row_index]
    assert list_violations(history) == {"missing_event"}
