"""The dumped keys of the control and fencing scenarios. check_store.py covers those under `key/`."""

from collections.abc import Iterator
from itertools import chain, combinations, product
from typing import NamedTuple

from check_transactions import State, StoreModel, list_successes
from history import NEVER, History, Violation

FINAL_PREFIXES = ("data", "done", "lease", "quota")
# The key that each event of a lock's holder has written.
WRITTEN_KEYS = {
    "conditional_write": "lock/data",
    "plain_write": "lock/data",
    "locked_write": "lock/data",
    "holder_write": "lock/unconditional",
    "client_fenced": "lock/barrier",
}


class Listing(NamedTuple):
    """All keys with `prefix` at `version`."""

    version: int
    name: str
    prefix: str
    entries: State


def select_prefix(entries: State, prefix: str) -> State:
    return {key: entry for key, entry in entries.items() if key.startswith(prefix)}


def list_differing_keys(left: State, right: State) -> list[str]:
    return sorted(key for key in left | right if left.get(key) != right.get(key))


def compare_listings(history: History) -> Iterator[Violation]:
    """A key whose version does not exceed that of an earlier listing has been unchanged since that one."""
    dumps = [Listing(dump.version, dump.name, "", dump.other_entries) for dump in history.dumps]
    reads = [
        Listing(event["index"], "a client's list", "quota/", event["entries"])
        for event in list_successes(history, "quota_keys")
    ]
    for left, right in chain(combinations(dumps, 2), product(dumps, reads)):
        earlier, later = (left, right) if left.version <= right.version else (right, left)
        old, new = (select_prefix(listing.entries, right.prefix) for listing in (earlier, later))
        if keys := [
            key
            for key in list_differing_keys(old, new)
            if earlier.version == later.version or new.get(key, [NEVER])[0] <= earlier.version
        ]:
            yield Violation("dumps_diverge", f"{earlier[:2]} and {later[:2]} differ in {keys[:5]}")


def compare_with_model(history: History) -> Iterator[Violation]:
    """A dump holds exactly the transactions up to its version, and a final one the final state."""
    for final_state in history.find_events("final_state"):
        model = StoreModel(history, final_state)
        for dump in history.dumps:
            done = {key: entry for key, entry in final_state["done"].items() if entry[0] <= dump.version}
            expected_states = [("data", model.get_state(dump.version)), ("done", done)]
            expected_states += [(name, final_state[name]) for name in FINAL_PREFIXES if dump.is_final]
            for name, expected in expected_states:
                if keys := list_differing_keys(select_prefix(dump.other_entries, f"{name}/"), expected):
                    yield Violation("wrong_dump", f"{dump.name} at version {dump.version}: {keys[:5]}")


def compare_with_holder_writes(history: History) -> Iterator[Violation]:
    for write, dump in product(history.find_events(*WRITTEN_KEYS), history.dumps):
        is_due = write.get("is_applied", True) and (dump.is_final or write["version"] <= dump.version)
        if is_due and dump.other_entries.get(WRITTEN_KEYS[write["event"]], [0])[0] < write["version"]:
            yield Violation("dump_lacks_write", f"{dump.name} at version {dump.version}: {write}")


def check_dumps(history: History) -> Iterator[Violation]:
    for check in (compare_listings, compare_with_model, compare_with_holder_writes):
        yield from check(history)
