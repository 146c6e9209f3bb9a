"""Shows that each check of a control scenario can fail, by corrupting a real record.

Usage: control_alterations.py HISTORY_PICKLE, from `scripts/audit.sh control --keep`.
"""

import pickle
import sys
from collections.abc import Callable, Iterator
from dataclasses import replace
from operator import itemgetter
from pathlib import Path
from typing import Any

from check_control import QUOTA_TENANT, check_control
from history import NEVER, Event, History

Alteration = Callable[[History], object]


def find_event(history: History, name: str, condition: Callable[[Event], object] = bool) -> Event:
    """Returns the middle one of the events that satisfy `condition`."""
    events = sorted(filter(condition, history.find_events(name)), key=itemgetter("time_ns"))
    return events[len(events) // 2]


def update_event(name: str, condition: Callable[[Event], object], **fields: Any) -> Alteration:
    return lambda history: find_event(history, name, condition).update(fields)


def remove_event(name: str, condition: Callable[[Event], object] = bool) -> Alteration:
    return update_event(name, condition, event="removed")


def is_applied(event: Event) -> bool:
    return bool(event.get("is_applied"))


def is_success(event: Event) -> bool:
    return not event["error"]


def is_value_set(event: Event) -> bool:
    return is_applied(event) and bool(event["value"])


def is_data_change(event: Event) -> bool:
    return bool(event["change"][1].startswith("data/") and not event["change"][3])


def is_expiry(event: Event) -> bool:
    return bool(event["change"][1].startswith("lease/") and event["change"][2] is None)


def get_final_state(history: History) -> Event:
    return find_event(history, "final_state")


def lose_transaction(history: History) -> None:
    del get_final_state(history)["done"][f"done/{find_event(history, 'transaction', is_applied)['id']}"]


def add_false_condition(history: History) -> None:
    transaction_id = find_event(history, "transaction", is_applied)["id"]
    request = find_event(history, "transaction_request", lambda event: event["id"] == transaction_id)
    request["conditions"] = [["version", "data/a/0", 1]]


def stop_watch_early(history: History) -> None:
    watch_id = find_event(history, "key_change", is_data_change)["id"]
    for event in history.find_events("key_change"):
        if event["id"] == watch_id:
            event["event"] = "removed"
    stop = {"event": "watch_stop", "id": watch_id, "version": 0, "time_ns": history.load_end_ns}
    next(iter(history.processes.values())).events.append(stop)


def extend_lease(history: History) -> None:
    lease_id = int(find_event(history, "key_change", is_expiry)["change"][1].split("/")[1])
    find_event(history, "lease_valid").update(lease_id=lease_id, until_ns=NEVER)


def repeat_token(history: History) -> None:
    find_event(history, "lock_token")["token"] = min(
        event["token"] for event in history.find_events("lock_token")
    )


def write_after_fence(history: History) -> None:
    fence = find_event(history, "client_fenced")
    find_event(history, "holder_write").update(client_id=fence["target"], version=fence["version"] + 1)


def keep_waiter(history: History) -> None:
    find_event(history, "key_change", lambda e: "#waiter/" in e["change"][1] and e["change"][2] is None)[
        "change"
    ][2] = ""


def add_false_map_condition(history: History) -> None:
    write = find_event(history, "map_write", is_value_set)
    request = find_event(history, "map_write_request", lambda event: event["id"] == write["id"])
    request["conditions"] = {"expected_map_epoch": write["epoch"] - 2}


def end_fence(history: History) -> None:
    find_event(history, "map_epoch")["blocklist"][find_event(history, "client_fenced")["target"]] = None


def lose_daemon_events(history: History) -> None:
    for event in history.find_events("final_state", "event_list"):
        event["events"] = [row for row in event["events"] if row[1] != "daemon" or row[3] != "down"]


def lose_first_events(history: History) -> None:
    for event in history.find_events("final_state", "event_list"):
        event["events"] = [row for row in event["events"] if row[1] != "daemon" or row[-1] > 2]


def refuse_stored_value(history: History) -> None:
    entries = find_event(history, "quota_keys", lambda event: event.get("entries"))["entries"]
    find_event(history, "quota_put").update(value=next(iter(entries.values()))[1], error="resource_exhausted")


def set_flags(event_name: str, cause: str | None) -> Alteration:
    def alter(history: History) -> None:
        for event in history.find_events(event_name):
            for entry in event["daemons"].values():
                entry[2:] = [cause, cause is None]

    return alter


CONTROL_ALTERATIONS: list[tuple[str, Alteration]] = [
    ("transaction_misapplied", add_false_condition),
    ("transaction_lost_or_repeated", lose_transaction),
    ("refused_transaction_applied", update_event("transaction", is_applied, error="unavailable")),
    ("wrong_transaction_result", update_event("transaction", is_applied, gets=[[1, "other"]])),
    ("stale_store", update_event("snapshot", is_success, start_ns=NEVER)),
    ("stale_store", update_event("backup", bool, start_ns=NEVER)),
    ("wrong_snapshot", update_event("snapshot", lambda event: event.get("entries"), entries={})),
    ("wrong_backup", lambda history: find_event(history, "backup")["done"].popitem()),
    ("wrong_backup_map", update_event("backup", bool, values={"x": [1, "other"]})),
    ("wrong_batch", remove_event("key_change", is_data_change)),
    ("missing_batch", stop_watch_early),
    ("partial_expiry", remove_event("key_change", is_expiry)),
    ("early_expiry", extend_lease),
    ("missing_expiry", update_event("final_state", bool, lease={"lease/1/0": [1, "x"]})),
    ("shared_token", repeat_token),
    ("write_of_former_holder", update_event("locked_write", is_applied, version=NEVER - 1)),
    ("write_of_fenced_client", write_after_fence),
    ("waiter_overtaken", keep_waiter),
    (
        "reply_to_fenced_client",
        update_event("daemon_call", lambda event: event["error"] == "fenced", error=None, start_ns=NEVER),
    ),
    ("reply_before_epoch", update_event("daemon_call", is_success, min_map_epoch=NEVER)),
    ("epoch_gap", lambda history: find_event(history, "map_epoch").update(epoch=1)),
    ("map_differs_from_history", update_event("followed_map", lambda event: event["values"], values={})),
    ("stale_map", update_event("map_read", is_success, start_ns=NEVER)),
    ("wrong_map_write", update_event("map_write", is_value_set, is_applied=False)),
    ("map_condition_ignored", add_false_map_condition),
    ("early_fence_expiry", end_fence),
    ("event_log_rewritten", lambda history: find_event(history, "event_list")["events"].pop(0)),
    ("missing_event", update_event("map_write", is_value_set, key="other")),
    ("missing_event", lose_daemon_events),
    ("missing_event", lose_first_events),
    ("quota_exceeded", update_event("quota_keys", is_success, entries={"quota/0": [1, "x" * 4000]})),
    ("quota_exceeded", update_event("quota_leases", bool, count=4)),
    ("refused_put_applied", refuse_stored_value),
    ("delete_refused", update_event("quota_delete", bool, error="resource_exhausted")),
    ("wrong_usage", update_event("final_state", bool, stored_bytes={QUOTA_TENANT: 1})),
    ("late_flag", set_flags("followed_map", None)),
    ("too_many_flags", set_flags("map_epoch", "unanswered_probes")),
    ("flag_remains", set_flags("followed_map", "connecting")),
]


def copy_record(history: History) -> History:
    processes = {
        process_id: replace(process, events=pickle.loads(pickle.dumps(process.events)))
        for process_id, process in history.processes.items()
        if process.options.get("role") == "control"
    }
    return replace(history, processes=processes)


def list_undetected_alterations(history: History) -> Iterator[str]:
    """Yields the name of each check that reports nothing new after its alteration of `history`."""
    original_violations = set(check_control(history))
    for check_name, alter in CONTROL_ALTERATIONS:
        altered = copy_record(history)
        alter(altered)
        violations = (
            violation for violation in check_control(altered) if violation not in original_violations
        )
        if not any(violation.check == check_name for violation in violations):
            yield check_name


if __name__ == "__main__":
    undetected_names = list(list_undetected_alterations(pickle.loads(Path(sys.argv[1]).read_bytes())))
    print(f"{len(CONTROL_ALTERATIONS)} alterations, undetected: {undetected_names}")
    sys.exit(bool(undetected_names))
