"""The key-value store: linearizability, retry-once, durability and P5.

Each result carries a log index, which proposes one total order. The checks do not trust it: they show that it
respects real time, and that replaying each key in that order gives every result. A write with an unknown
outcome may explain one otherwise unexplained change. A dump is a read of every key at its version,
and a watched change is a read of its key at its version.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate

from check_progress import find_gaps
from history import (
    DELETE,
    GET,
    IF_VALUE,
    IF_VERSION,
    NEVER,
    OK,
    OUTCOME_UNKNOWN,
    PENDING,
    PERMISSION_DENIED,
    PUT,
    RESOURCE_EXHAUSTED,
    SECOND,
    SHUTTING_DOWN,
    UNAVAILABLE,
    WOULD_BLOCK,
    Event,
    History,
    StoreRecord,
    Violation,
    format_time,
    subtract_intervals,
)

COMMIT_GAP_LIMIT_NS = 10 * SECOND
TIMEOUT_TOLERANCE_NS = 2 * SECOND
STORAGE_FAULT_KINDS = ("power_loss", "power_loss_of_all", "power_loss_in_sync", "disk_full", "file_damage")
REVOCATION_KINDS = ("certificate_revocation", "grant_removal")


def list_operations(history: History) -> list[StoreRecord]:
    return [operation for process in history.processes.values() for operation in process.operations]


class RealTimeOrder:
    def __init__(self, operations: list[StoreRecord]) -> None:
        finished = sorted(
            (operation.end_ns, operation.log_index) for operation in operations if operation.result == OK
        )
        self._end_times = [end_ns for end_ns, _ in finished]
        self._highest_indexes: list[int] = list(accumulate((index for _, index in finished), max, initial=0))

    def get_index_before(self, time_ns: int) -> int:
        """Returns the highest log index in any result that arrived before `time_ns`."""
        return self._highest_indexes[bisect_left(self._end_times, time_ns)]


def is_condition_met(write: StoreRecord, state: StoreRecord) -> bool:
    if write.condition == IF_VERSION:
        return write.expected == state.version
    return write.condition != IF_VALUE or (state.version != 0 and write.expected == state.value_id)


class KeyReplay:
    """Replays the operations of one key. `state` has the key's version, value_id and value_bytes."""

    def __init__(self, operations: list[StoreRecord], real_time_order: RealTimeOrder) -> None:
        self.finished = [operation for operation in operations if operation.result == OK]
        self.finished.sort(key=lambda operation: (operation.log_index, operation.kind == GET))
        self.unknown_writes = [
            write for write in operations if write.kind != GET and write.result in (PENDING, OUTCOME_UNKNOWN)
        ]
        self.read_value_ids = {read.version: read.value_id for read in self.finished if read.kind == GET}
        self.real_time_order = real_time_order
        self.state = StoreRecord(GET)
        self.state_index = 0  # The highest log index at which the key is known to have had `state`.

    def find_violation(self) -> Violation | None:
        for operation in self.finished:
            context = f"{operation}, but at index {self.state_index} the key had {self.state}"
            if operation.version != self.state.version and not self._apply_unknown_write(operation):
                return Violation("unexplained_version", context)
            self.state_index = operation.log_index
            if (
                self.state.kind == PUT
                and self.state.result != OK
                and self.state.version not in self.read_value_ids
            ):
                is_expected = operation.is_applied or operation.condition != 0  # The value was never read.
            elif operation.kind == GET:
                is_expected = (operation.value_id, operation.value_bytes) == (
                    self.state.value_id,
                    self.state.value_bytes,
                )
            else:
                has_effect = operation.kind == PUT or self.state.version != 0
                is_expected = operation.is_applied == (has_effect and is_condition_met(operation, self.state))
            if not is_expected:
                return Violation("wrong_result", context)
            if operation.is_applied:
                self._apply_write(operation, operation.log_index)
        return None

    def _apply_write(self, write: StoreRecord, log_index: int) -> None:
        self.state = write._replace(version=log_index) if write.kind == PUT else StoreRecord(GET)

    def _apply_unknown_write(self, witness: StoreRecord) -> bool:
        """Uses up a write with an unknown outcome that gives the version that `witness` found."""
        last_index = witness.log_index - (witness.kind != GET)
        write_index = witness.version or last_index
        if not self.state_index < write_index <= last_index:
            return False
        value_id = self.read_value_ids.get(witness.version)
        identified_ids = set(self.read_value_ids.values())
        candidates = [
            write
            for write in self.unknown_writes
            if write.kind == (PUT if witness.version else DELETE)
            and (
                write.kind == DELETE
                or (write.value_id == value_id if value_id else write.value_id not in identified_ids)
            )
            and write.start_ns < witness.end_ns
            and self.real_time_order.get_index_before(write.start_ns) < write_index
        ]
        if not candidates:
            return False
        # Any candidate also fits every later change, so the choice among several does not matter.
        self.unknown_writes.remove(candidates[0])
        self._apply_write(candidates[0], write_index)
        return True


def list_dump_reads(history: History, key_indexes: set[int]) -> Iterator[StoreRecord]:
    """An image may be old. A final dump must hold every confirmed write."""
    for dump in history.dumps:
        for key_index in key_indexes | set(dump.entries):
            entry = dump.entries.get(key_index, StoreRecord(GET, key_index=key_index))
            start_ns = dump.time_ns if dump.is_final else 0
            yield entry._replace(result=OK, log_index=dump.version, start_ns=start_ns, end_ns=NEVER)


def check_linearizability(history: History) -> Iterator[Violation]:
    operations = list_operations(history)
    operations += list_dump_reads(history, {operation.key_index for operation in operations})
    for process in history.processes.values():
        operations += [change._replace(kind=GET) for change in process.watched_changes]
    real_time_order = RealTimeOrder(operations)
    operations_by_key: dict[int, list[StoreRecord]] = defaultdict(list)
    writes_by_index: dict[int, StoreRecord] = {}
    for operation in operations:
        operations_by_key[operation.key_index].append(operation)
        if operation.result != OK:
            continue
        earlier_index = real_time_order.get_index_before(operation.start_ns)
        if operation.log_index < earlier_index + (operation.kind != GET):
            yield Violation("stale_index", f"{operation} started after a result with index {earlier_index}")
        if (
            operation.kind != GET
            and writes_by_index.setdefault(operation.log_index, operation) is not operation
        ):
            yield Violation("reused_index", f"{operation} and {writes_by_index[operation.log_index]}")
    for key_operations in operations_by_key.values():
        if violation := KeyReplay(key_operations, real_time_order).find_violation():
            yield violation


def check_request_results(history: History) -> Iterator[Violation]:
    full_disks = [fault for fault in history.faults if fault.kind == "disk_full"]
    for process in history.processes.values():
        revocations = history.find_faults(process.name, *REVOCATION_KINDS)
        for operation in process.operations:
            allowed_results = [OK, UNAVAILABLE] + ([PENDING] if process.exit_status != 0 else [])
            if operation.kind != GET:
                allowed_results += [OUTCOME_UNKNOWN] + [WOULD_BLOCK, SHUTTING_DOWN] * process.options[
                    "has_write_bursts"
                ]
            if operation.kind == PUT and any(
                fault.start_ns < operation.end_ns and operation.start_ns < fault.end_ns
                for fault in full_disks
            ):
                allowed_results.append(RESOURCE_EXHAUSTED)
            if any(fault.start_ns < operation.end_ns for fault in revocations):
                allowed_results.append(PERMISSION_DENIED)
            if operation.result == OK and any(fault.end_ns < operation.start_ns for fault in revocations):
                yield Violation("access_after_revocation", f"{process}: {operation}")
            if operation.result not in allowed_results:
                yield Violation("wrong_error", f"{process}: {operation}")
            limit_ns = process.options["request_timeout_ms"] * SECOND // 1000 + TIMEOUT_TOLERANCE_NS
            if (
                operation.end_ns - operation.start_ns
                > limit_ns
                < history.get_running_time(process.name, operation.start_ns, operation.end_ns)
            ):
                yield Violation("request_exceeds_timeout", f"{process}: {operation}")


def has_injected_failure(history: History, status: Event) -> bool:
    kinds_by_reason = {
        "storage error": STORAGE_FAULT_KINDS,
        "another process has replaced": ("duplicate_monitor",),
    }
    return any(
        fault.start_ns < status["time_ns"]
        and status["start_ns"] < fault.end_ns
        and status["wait_reason"].startswith(reason)
        for reason, kinds in kinds_by_reason.items()
        for fault in history.find_faults(status["name"], *kinds)
    )


def check_monitor_statuses(history: History) -> Iterator[Violation]:
    digests = {dump.applied_index: (dump.digest, dump.name) for dump in history.dumps}
    leaders: dict[int, str] = {}
    for status in history.find_events("monitor_status"):
        if status["digest"]:
            digest, name = digests.setdefault(status["applied_index"], (status["digest"], status["name"]))
            if digest != status["digest"]:
                yield Violation("digest_mismatch", f"{status}, but {name} has {digest}")
        if (
            status["state"] == "leader"
            and leaders.setdefault(status["term"], status["name"]) != status["name"]
        ):
            yield Violation("two_leaders", f"{status}, but {leaders[status['term']]} led that term")
        if status["state"] == "failed" and not has_injected_failure(history, status):
            yield Violation("monitor_failed", str(status))
        if status["sync_requesters"] and (status["state"] == "syncing" or status["sync_provider"]):
            yield Violation("sync_from_incomplete_store", str(status))


def check_store_indexes(history: History) -> Iterator[Violation]:
    """A running monitor's applied index never decreases, so no sync installs an older store."""
    statuses = list(history.find_events("monitor_status"))
    for process in history.processes.values():
        duplications = history.find_faults(process.name, "duplicate_monitor")
        applied_indexes: dict[int, int] = defaultdict(int)
        for status in statuses if process.name in history.monitor_names else []:
            if (
                status["name"] == process.name
                and process.start_ns < status["start_ns"]
                and status["time_ns"] < process.end_ns
            ):
                # While two processes have one name, the incarnation tells their statuses apart.
                is_ambiguous = any(
                    fault.start_ns < status["time_ns"] < fault.end_ns for fault in duplications
                )
                key = status["incarnation"] if is_ambiguous else 0
                if status["applied_index"] < applied_indexes[key]:
                    yield Violation(
                        "store_index_decreased", f"{process}: {status} follows {applied_indexes[key]}"
                    )
                applied_indexes[key] = status["applied_index"]


def check_availability(history: History) -> Iterator[Violation]:
    """Writes commit within 10 s of each change in the faults, whenever those affect only a minority."""
    tolerated_count = (len(history.monitor_names) - 1) // 2
    faults = [fault for fault in history.faults if set(fault.nodes) & set(history.monitor_names)]
    commit_times = sorted(
        write.end_ns for write in list_operations(history) if write.kind != GET and write.result == OK
    )
    changes = [(time_ns, time_ns) for fault in faults for time_ns in (fault.start_ns, fault.end_ns)]
    for window in (
        subtract_intervals((history.load_start_ns, history.load_end_ns), changes)
        if history.monitor_names
        else []
    ):
        affected = {
            node for fault in faults if fault.start_ns <= window[0] < fault.end_ns for node in fault.nodes
        }
        for start_ns, end_ns in find_gaps(commit_times, window) if len(affected) <= tolerated_count else []:
            if end_ns - start_ns > COMMIT_GAP_LIMIT_NS:
                evidence = f"no commit from {format_time(start_ns)} to {format_time(end_ns)}"
                yield Violation("store_unavailable", f"{evidence}, with faults on {affected}")
