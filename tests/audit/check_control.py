"""Leases, locks, fences at the monitors, map values, events, quotas and flags, from control_client.py."""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from operator import itemgetter

from check_transactions import ConfirmedMaximum, check_transactions, list_successes
from history import NEVER, SECOND, Event, History, Violation

QUOTA_TENANT, QUOTA_BYTES, QUOTA_LEASE_COUNT = "client.limited", 4000, 3
KEY_OVERHEAD_BYTES = 128
LOCK_KEY = "lock/control"
FLAG_LIMIT_NS = 3 * SECOND
SHORT_FENCE_NS = 2 * SECOND
MAP_TABLES = ("values", "blocklist", "daemons")
CONTROL_OBSERVATIONS = (
    *("final_state", "transaction", "transaction_outcome_unknown", "key_change", "backup", "lease_valid"),
    *("client_fenced", "holder_fenced", "map_write", "followed_map", "quota_put_resource_exhausted"),
    *("daemon_call", "daemon_call_fenced", "daemon_call_unavailable"),
)


def count_control_observations(history: History) -> Counter[str]:
    names = [*CONTROL_OBSERVATIONS, "quota_put", "snapshot", "lock_token", "map_epoch", "watch_start"]
    events = history.find_events(*names, "backup_failed")
    return Counter("_".join(filter(None, [event["event"], event.get("error")])) for event in events)


def check_leases(history: History, final_state: Event) -> Iterator[Violation]:
    deletions: dict[str, list[Event]] = defaultdict(list)
    for event in history.find_events("key_change"):
        _, key, value, _ = event["change"]
        if key.startswith("lease/") and value is None:
            deletions[key.split("/")[1]].append(event)
    for events in deletions.values():
        if [event["change"][3] for event in events] != [False, False, True]:
            yield Violation("partial_expiry", str(events))
    for event in history.find_events("lease_valid"):
        for deletion in deletions.get(str(event["lease_id"]), [])[:1]:
            if deletion["time_ns"] < event["until_ns"]:
                yield Violation("early_expiry", f"{deletion} precedes {event}")
    if final_state["lease"]:
        yield Violation("missing_expiry", str(final_state["lease"]))


def check_holders(history: History, _: Event) -> Iterator[Violation]:
    acquisitions = sorted(history.find_events("lock_token"), key=itemgetter("token"))
    tokens = [event["token"] for event in acquisitions]
    if len(set(tokens)) < len(tokens):
        yield Violation("shared_token", f"{len(tokens)} holders have {len(set(tokens))} tokens")
    for event in history.find_events("locked_write"):
        next_token = [*tokens, NEVER][bisect_right(tokens, event["token"])]
        if event["is_applied"] and event["version"] > next_token:
            yield Violation("write_of_former_holder", f"{event} follows token {next_token}")
    fences = sorted(history.find_events("client_fenced"), key=itemgetter("version"), reverse=True)
    versions = {event["target"]: event["version"] for event in fences}
    for event in history.find_events("holder_write"):
        if event["version"] > versions.get(event["client_id"], NEVER):
            yield Violation("write_of_fenced_client", f"{event} follows {versions[event['client_id']]}")


def check_lock_order(history: History, _: Event) -> Iterator[Violation]:
    """The batch that creates the lock's key also deletes the key of the oldest waiter, if there is one."""
    waiters_by_watch: dict[str, list[str]] = defaultdict(list)
    due_keys: dict[str, str] = {}
    for event in history.find_events("key_change"):
        _version, key, value, is_last = event["change"]
        waiters = waiters_by_watch[event["id"]]
        if key == LOCK_KEY and value is not None and waiters:
            due_keys[event["id"]] = waiters[0]
        elif key.startswith(f"{LOCK_KEY}#waiter/") and value is not None and key not in waiters:
            waiters.append(key)
        elif value is None and key in waiters:
            waiters.remove(key)
        if is_last and due_keys.pop(event["id"], None) in waiters:
            yield Violation("waiter_overtaken", f"{event}, with the waiters {waiters}")


def check_daemon_calls(history: History, _: Event) -> Iterator[Violation]:
    """Uses only what the clients saw. A reply shows that the daemon has had that call's min_map_epoch."""
    replies = list_successes(history, "daemon_call")
    daemon_epoch = ConfirmedMaximum(replies, "min_map_epoch")
    fence_epochs = {event["target"]: event["epoch"] for event in history.find_events("client_fenced")}
    map_reads = list_successes(history, "map_read")
    for event in replies:
        if daemon_epoch.get_before(event["start_ns"]) >= fence_epochs.get(event["client_id"], NEVER):
            yield Violation("reply_to_fenced_client", str(event))
        later_epochs = (read["epoch"] for read in map_reads if read["start_ns"] > event["time_ns"])
        if min(later_epochs, default=NEVER) < event["min_map_epoch"]:
            yield Violation("reply_before_epoch", str(event))


def replay_map_history(history: History) -> dict[int, Event]:
    maps: dict[int, Event] = {0: {table: {} for table in MAP_TABLES}}
    current = maps[0]
    for change in history.find_events("map_epoch"):
        current = maps[change["epoch"]] = {
            table: {key: entry for key, entry in (current[table] | change[table]).items() if entry}
            for table in MAP_TABLES
        }
    return maps


def check_map_reads(history: History, _: Event) -> Iterator[Violation]:
    maps = replay_map_history(history)
    epochs = [event["epoch"] for event in history.find_events("map_epoch")]
    if epochs != list(range(1, len(epochs) + 1)):
        yield Violation("epoch_gap", f"the history has epochs {epochs}")
    for event in list_successes(history, "map_read", "followed_map"):
        if {table: event[table] for table in MAP_TABLES} != maps.get(event["epoch"]):
            yield Violation("map_differs_from_history", f"{event}: expected {maps.get(event['epoch'])}")
    confirmed = ConfirmedMaximum(list_successes(history, "map_read", "map_write", "followed_map"), "epoch")
    for event in list_successes(history, "map_read"):
        if event["epoch"] < confirmed.get_before(event["start_ns"]):
            yield Violation("stale_map", f"{event} follows {confirmed.get_before(event['start_ns'])}")
    for process in history.processes.values():
        followed = [event["epoch"] for event in process.find_events("followed_map")]
        for stop in process.find_events("stopping") if followed else []:
            if followed[-1] < confirmed.get_before(stop["time_ns"] - 5 * SECOND):
                yield Violation("stale_map", f"{process} stopped at epoch {followed[-1]}")
    for backup in history.find_events("backup"):
        first_epoch = confirmed.get_before(backup["start_ns"])
        values = {key: entry[1] for key, entry in backup["values"].items()}
        later_maps = (cluster_map for epoch, cluster_map in maps.items() if epoch >= first_epoch)
        if all(values != {key: entry[1] for key, entry in each["values"].items()} for each in later_maps):
            yield Violation("wrong_backup_map", f"{values} is in no epoch from {first_epoch}")


def check_map_writes(history: History, _: Event) -> Iterator[Violation]:
    maps = replay_map_history(history)
    results = {event["id"]: event for event in history.find_events("map_write")}
    epochs_by_value = defaultdict(list)
    for change in history.find_events("map_epoch"):
        for entry in (entry for entry in change["values"].values() if entry):
            epochs_by_value[entry[1]].append(change["epoch"])
    for request in history.find_events("map_write_request"):
        result = results.get(request["id"], {"error": "outcome_unknown"})
        expected = [result["epoch"]] if result.get("is_applied") else []
        if request["value"] is None:
            if any(request["key"] in maps[epoch]["values"] for epoch in expected):
                yield Violation("wrong_map_write", f"{result} left its key")
            continue
        epochs = epochs_by_value[request["value"]]
        if len(epochs) > 1 or (result["error"] != "outcome_unknown" and epochs != expected):
            yield Violation("wrong_map_write", f"{request} with {result} is in epochs {epochs}")
        for epoch in epochs:
            previous_entry = maps.get(epoch - 1, maps[0])["values"].get(request["key"], [0])
            actual = {"expected_map_epoch": epoch - 1, "expected_value_epoch": previous_entry[0]}
            if not request["conditions"].items() <= actual.items():
                yield Violation("map_condition_ignored", f"{request} applied with {actual}")
    fences = {event["target"]: event for event in list_successes(history, "short_fence")}
    for change in history.find_events("map_epoch"):
        for target in (target for target, epoch in change["blocklist"].items() if not epoch):
            if target not in fences and not target.startswith("client.absent"):
                yield Violation("early_fence_expiry", f"{target} had a duration of 1 hour: {change}")
            elif target in fences and change["time_ns"] < fences[target]["start_ns"] + SHORT_FENCE_NS:
                yield Violation("early_fence_expiry", f"{fences[target]}: {change}")


def check_events(history: History, final_state: Event) -> Iterator[Violation]:
    rows = final_state["events"]
    for event in history.find_events("event_list"):
        if event["events"] != rows[: len(event["events"])]:
            yield Violation("event_log_rewritten", f"the list at {event['time_ns']} is no prefix of the last")
    actors = {(kind, name, epoch): actor for _, kind, names, _, actor, epoch in rows for name in names}
    for process in history.processes.values():
        for event in process.find_events("map_write"):
            is_set = event.get("is_applied") and event["value"]
            if is_set and actors.get(("map_value", event["key"], event["epoch"])) != process.name:
                yield Violation("missing_event", f"{process}: {event}")
    for (_, old), (epoch, new) in pairwise(replay_map_history(history).items()):
        changes = [
            ("daemon", name) for name, entry in new["daemons"].items() if entry != old["daemons"].get(name)
        ]
        changes += [("blocklist", name) for name in old["blocklist"].keys() ^ new["blocklist"].keys()]
        for kind, name in changes:
            if (kind, name, epoch) not in actors:
                yield Violation("missing_event", f"{kind} {name} changed in epoch {epoch}: {old} to {new}")


def check_quotas(history: History, final_state: Event) -> Iterator[Violation]:
    def count_bytes(entries: Event) -> int:
        return sum(len(key) + len(value) + KEY_OVERHEAD_BYTES for key, (_, value) in entries.items())

    puts = history.find_events("quota_put")
    refused_values = {event["value"] for event in puts if event["error"] not in (None, "outcome_unknown")}
    for event in list_successes(history, "quota_keys"):
        if count_bytes(event["entries"]) > QUOTA_BYTES:
            yield Violation("quota_exceeded", f"{count_bytes(event['entries'])} bytes at {event['index']}")
        if refused_values & {value for _, value in event["entries"].values()}:
            yield Violation("refused_put_applied", f"at index {event['index']}")
    for event in history.find_events("quota_leases"):
        # Leases from before the quota continue.
        if event["count"] > QUOTA_LEASE_COUNT and event["time_ns"] > history.quota_start_ns + 3 * SECOND:
            yield Violation("quota_exceeded", str(event))
    for event in history.find_events("quota_delete"):
        if event["error"] == "resource_exhausted":
            yield Violation("delete_refused", str(event))
    if final_state["stored_bytes"].get(QUOTA_TENANT, 0) != count_bytes(final_state["quota"]):
        yield Violation(
            "wrong_usage", f"{final_state['stored_bytes']}, not {count_bytes(final_state['quota'])}"
        )


def measure_flag_delays(history: History) -> Iterator[int]:
    """Yields the time from the first pause until each client's map has the daemon as unavailable."""
    for fault in (fault for fault in history.faults if fault.kind == "flag_test"):
        for process in history.processes.values():
            maps = process.find_events("followed_map")
            if maps and process.start_ns < fault.start_ns:
                times = [
                    event["time_ns"] - fault.start_ns
                    for event in maps
                    if event["time_ns"] > fault.start_ns and not event["daemons"][fault.nodes[0]][3]
                ]
                yield min(times, default=NEVER)


def check_flags(history: History, _: Event) -> Iterator[Violation]:
    for delay_ns in measure_flag_delays(history):
        if delay_ns > FLAG_LIMIT_NS:
            yield Violation("late_flag", f"a paused daemon was available for {delay_ns} ns")
    for epoch, cluster_map in replay_map_history(history).items():
        causes = [cause for _, _, cause, _ in cluster_map["daemons"].values()]
        if 3 * causes.count("unanswered_probes") > len(causes):
            yield Violation("too_many_flags", f"epoch {epoch}: {cluster_map['daemons']}")
    maps = [event for event in history.find_events("followed_map") if event["time_ns"] < history.load_end_ns]
    daemons = max(maps, key=itemgetter("epoch"))["daemons"]
    if not all(is_available for *_, is_available in daemons.values()):
        yield Violation("flag_remains", str(daemons))


def check_control(history: History) -> Iterator[Violation]:
    yield from check_transactions(history)
    checks = (
        check_leases,
        check_holders,
        check_lock_order,
        check_daemon_calls,
        check_map_reads,
        check_map_writes,
        check_events,
        check_quotas,
        check_flags,
    )
    for final_state in history.find_events("final_state"):
        for check in checks:
            yield from check(history, final_state)
