"""Transactions, lists, watches and backups, against a model that replays the transactions by their index."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import accumulate
from operator import itemgetter
from typing import Any

from history import SECOND, Event, History, Violation

State = dict[str, list[Any]]  # The version and the value of each key.
WATCH_DELAY_LIMIT_NS = 10 * SECOND


class ConfirmedMaximum:
    """The highest `field` of the results that had arrived at a given time."""

    def __init__(self, results: Iterable[Event], field: str) -> None:
        rows = sorted((result["time_ns"], result[field]) for result in results)
        self._times = [time_ns for time_ns, _ in rows]
        self._maxima: list[int] = list(accumulate((value for _, value in rows), max, initial=0))

    def get_before(self, time_ns: int) -> int:
        return self._maxima[bisect_left(self._times, time_ns)]


def list_successes(history: History, *names: str) -> list[Event]:
    return [event for event in history.find_events(*names) if not event.get("error")]


def execute_transaction(state: State, request: Event, index: int) -> tuple[State, int | None, list[Any]]:
    """Returns the next state, the index of the failed condition, and the results of the gets."""
    results = [
        state.get(key, [0, None])[kind == "value"] == expected
        for kind, key, expected in request["conditions"]
    ]
    failed_condition = None if all(results) else results.index(False)
    state, gets = dict(state), []
    for kind, key, *value in request["operations"][:-1]:
        if kind == "get":
            gets.append(state.get(key))
        elif failed_condition is None and kind == "put":
            state[key] = [index, *value]
        elif failed_condition is None:
            state = {name: entry for name, entry in state.items() if not name.startswith(key)}
    return state, failed_condition, gets


class StoreModel:
    def __init__(self, history: History, final_state: Event) -> None:
        self.requests = {event["id"]: event for event in history.find_events("transaction_request")}
        self.versions = {key.removeprefix("done/"): entry[0] for key, entry in final_state["done"].items()}
        self.indexes = [0]
        self.states: list[State] = [{}]
        self.violations: list[Violation] = []
        for transaction_id, index in sorted(self.versions.items(), key=itemgetter(1)):
            request = self.requests[transaction_id]
            state, failed_condition, _ = execute_transaction(self.states[-1], request, index)
            if failed_condition is not None or index == self.indexes[-1]:
                self.violations.append(Violation("transaction_misapplied", f"{request} at index {index}"))
            self.indexes.append(index)
            self.states.append(state)

    def get_state(self, index: int) -> State:
        return self.states[bisect_right(self.indexes, index) - 1]

    def list_changes(self, prefix: str, after_index: int) -> Iterator[list[Any]]:
        for offset in range(bisect_right(self.indexes, after_index), len(self.indexes)):
            old, new = self.states[offset - 1 : offset + 1]
            keys = sorted(key for key in old | new if key.startswith(prefix) and old.get(key) != new.get(key))
            for key in keys:
                yield [self.indexes[offset], key, new[key][1] if key in new else None, key == keys[-1]]


def check_results(history: History, model: StoreModel) -> Iterator[Violation]:
    for event in history.find_events("transaction"):
        version = model.versions.get(event["id"])
        if event["error"]:
            if version and event["error"] != "outcome_unknown":
                yield Violation("refused_transaction_applied", f"{event} has version {version}")
            continue
        if version != (event["index"] if event["is_applied"] else None):
            yield Violation("transaction_lost_or_repeated", f"{event} has version {version}")
        _, *expected = execute_transaction(model.get_state(event["index"] - 1), event, event["index"])
        if expected != [event["failed_condition"], event["gets"]]:
            yield Violation("wrong_transaction_result", f"{event}: expected {expected}")


def check_reads(history: History, model: StoreModel) -> Iterator[Violation]:
    confirmed = ConfirmedMaximum(list_successes(history, "transaction", "snapshot"), "index")
    for event in list_successes(history, "transaction", "snapshot", "backup"):
        label = f"{event['event']} at index {event['index']}, started at {event['start_ns']}"
        if event["index"] < confirmed.get_before(event["start_ns"]) + (event["event"] == "transaction"):
            yield Violation("stale_store", f"{label}, follows {confirmed.get_before(event['start_ns'])}")
        if "entries" in event and event["entries"] != model.get_state(event["index"]):
            yield Violation("wrong_snapshot", f"{label}: {event['entries']}")
        if "done" in event:
            versions = {key.removeprefix("done/"): entry[0] for key, entry in event["done"].items()}
            if versions != {key: index for key, index in model.versions.items() if index <= event["index"]}:
                yield Violation("wrong_backup", label)


def check_batches(history: History, model: StoreModel) -> Iterator[Violation]:
    changes = defaultdict(list)
    for event in history.find_events("key_change"):
        changes[event["id"]].append(event["change"])
    stops = {event["id"]: event for event in history.find_events("watch_stop")}
    confirmed = ConfirmedMaximum(list_successes(history, "transaction"), "index")
    for start in history.find_events("watch_start"):
        if not start["prefix"].startswith("data/"):
            continue
        received, expected = changes[start["id"]], list(model.list_changes(start["prefix"], start["version"]))
        if received != expected[: len(received)]:
            difference = next(
                (pair for pair in zip(received, expected, strict=False) if pair[0] != pair[1]), ""
            )
            yield Violation("wrong_batch", f"{start}: received and expected {difference}")
        elif (stop := stops.get(start["id"])) and len(expected) > len(received):
            due_index = max(stop["version"], confirmed.get_before(stop["time_ns"] - WATCH_DELAY_LIMIT_NS))
            if expected[len(received)][0] <= due_index:
                yield Violation("missing_batch", f"{stop} lacks {expected[len(received)]}")


def check_transactions(history: History) -> Iterator[Violation]:
    for final_state in history.find_events("final_state"):
        model = StoreModel(history, final_state)
        yield from model.violations
        if final_state["data"] != model.states[-1]:
            yield Violation("wrong_snapshot", f"the final keys are {final_state['data']}")
        for check in (check_results, check_reads, check_batches):
            yield from check(history, model)
