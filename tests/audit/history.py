"""The record of one audit scenario, which is the only input of the checks.

All times are nanoseconds of CLOCK_MONOTONIC. The record layouts are those of client/traffic.h and
client/store_client_main.cc.
"""

import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

SECOND = 1_000_000_000
NEVER = 1 << 63
MEBIBYTE = 1 << 20
MESSAGE_OVERHEAD_BYTES = 256

PENDING, OK, WOULD_BLOCK, SESSION_RESET, MESSAGE_TOO_LARGE, SHUTTING_DOWN, TIMED_OUT = range(7)
PERMISSION_DENIED, UNAVAILABLE, OUTCOME_UNKNOWN = 11, 12, 13
RESOURCE_EXHAUSTED = 18

SEND, DELIVERY, CONFIRMATION, FLUSH, WRITABLE, CONNECTION_CHANGE, CALL_RESULT = range(1, 8)
CORRUPT_FLAG, PAUSED_DELIVERY_FLAG, REPLAYING_FLAG = 1, 2, 4
DEFERRABLE_FLAG, CALL_FLAG, ABANDONED_FLAG = 8, 16, 32
LARGE_CHANNEL, CALL_CHANNEL, CHANNEL_COUNT = 3, 6, 8

GET, PUT, DELETE, WATCHED_CHANGE = range(1, 5)
UNCONDITIONAL, IF_VERSION, IF_VALUE = range(3)
CORRUPT_VALUE_ID = (1 << 64) - 1

RECORD_BYTES = 72
TRAFFIC_LAYOUT = struct.Struct("<4B3I6Q2I")
STORE_LAYOUT = struct.Struct("<4BI7Q8x")

Event = dict[str, Any]
Interval = tuple[int, int]


class TrafficRecord(NamedTuple):
    kind: int
    channel: int = 0
    result: int = PENDING
    flags: int = 0
    peer_index: int = 0
    peer_instance: int = 0
    payload_bytes: int = 0
    start_ns: int = 0
    end_ns: int = 0
    release_ns: int = 0
    session_id: int = 0
    sequence: int = 0
    peer_incarnation: int = 0
    origin_process_id: int = 0
    origin_slot: int = 0


class StoreRecord(NamedTuple):
    kind: int
    condition: int = UNCONDITIONAL
    result: int = PENDING
    is_applied: int = 0
    key_index: int = 0
    start_ns: int = 0
    end_ns: int = 0
    log_index: int = 0
    version: int = 0
    value_id: int = 0
    expected: int = 0
    value_bytes: int = 0


class Violation(NamedTuple):
    check: str
    evidence: str


@dataclass
class ProcessHistory:
    """One run of a program. `traffic` is indexed by slot, and slot 0 is unused."""

    process_id: int
    name: str
    start_ns: int = 0
    end_ns: int = NEVER
    exit_status: int = 0
    expected_exit_statuses: tuple[int, ...] = (0,)
    options: dict[str, Any] = field(default_factory=dict)
    traffic: list[TrafficRecord] = field(default_factory=list)
    operations: list[StoreRecord] = field(default_factory=list)
    watched_changes: list[StoreRecord] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)

    def find_events(self, *names: str) -> list[Event]:
        return [event for event in self.events if event["event"] in names]

    def __str__(self) -> str:
        return f"{self.name} (process {self.process_id})"


@dataclass
class Fault:
    """Affects `nodes`. If `peers` is not empty, it affects only their links with those."""

    kind: str
    nodes: tuple[str, ...]
    start_ns: int
    end_ns: int = NEVER
    peers: tuple[str, ...] = ()
    is_verified: bool = False

    def affects_link(self, node: str, peer: str) -> bool:
        return node in self.nodes and (not self.peers or peer in self.peers)


@dataclass
class StoreDump:
    """A monitor's store, from `seqlink-monitor dump`. `entries` maps a key index to a get of that key."""

    name: str
    time_ns: int
    is_final: bool
    applied_index: int
    digest: str
    entries: dict[int, StoreRecord]
    version: int  # The index that a client's results give for this state.
    # The version and the value of each key outside `key/`, as control_client.py records them.
    other_entries: dict[str, list[Any]] = field(default_factory=dict)


@dataclass
class PipeTransfer:
    """One run of `seqlink pipe`. `outcome` is complete, sender_killed or receiver_killed."""

    outcome: str
    input_bytes: int
    output_bytes: int
    is_output_prefix: bool
    sender_status: int
    receiver_status: int
    sender_message: str


@dataclass
class Bottleneck:
    """One direction of a network link with limited capacity: all traffic from `senders` to `receivers`."""

    interface: str
    senders: list[str]
    receivers: list[str]
    bytes_per_second: int
    queue_bytes: int
    # The router's counters `bytes`, `drops` and `backlog`, during History.backlog_interval.
    queue_samples: list[dict[str, int]] = field(default_factory=list)

    def limits_session(self, name: str, peer: str) -> bool:
        """Returns whether it carries that session's messages or acks."""
        return (name in self.senders and peer in self.receivers) or (
            peer in self.senders and name in self.receivers
        )


@dataclass
class History:
    node_names: list[str] = field(default_factory=list)
    monitor_names: list[str] = field(default_factory=list)
    processes: dict[int, ProcessHistory] = field(default_factory=dict)
    faults: list[Fault] = field(default_factory=list)
    bottlenecks: list[Bottleneck] = field(default_factory=list)
    dumps: list[StoreDump] = field(default_factory=list)
    pipe_transfers: list[PipeTransfer] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)  # Timeouts and failed commands of the orchestrator.
    required_observations: list[str] = field(default_factory=list)
    load_start_ns: int = 0
    load_end_ns: int = 0
    quota_start_ns: int = 0
    shutdown_ns: int = NEVER
    # With `bottlenecks`: from the end of the fault until the send queues were short again.
    backlog_interval: Interval = (0, 0)

    def list_daemons(self) -> list[ProcessHistory]:
        return [process for process in self.processes.values() if process.name in self.node_names]

    def find_events(self, *names: str) -> Iterator[Event]:
        for process in self.processes.values():
            yield from process.find_events(*names)

    def find_faults(self, node: str, *kinds: str) -> list[Fault]:
        return [fault for fault in self.faults if fault.kind in kinds and node in fault.nodes]

    def get_max_message_sizes(self) -> dict[str, int]:
        """Returns each name's largest payload on LARGE_CHANNEL."""
        return {
            process.name: event["max_message_bytes"]
            for process in self.list_daemons()
            for event in process.find_events("started")
        }

    def get_running_time(self, node: str, start_ns: int, end_ns: int) -> int:
        """Returns the length of the interval, less the time that `node` was paused in it."""
        pauses = [(fault.start_ns, fault.end_ns) for fault in self.find_faults(node, "pause")]
        return sum(end - start for start, end in subtract_intervals((start_ns, end_ns), pauses))


def subtract_intervals(whole: Interval, parts: Iterable[Interval]) -> Iterator[Interval]:
    position, whole_end = whole
    for start, end in sorted(parts):
        if min(start, whole_end) > position:
            yield position, min(start, whole_end)
        position = max(position, end)
    if position < whole_end:
        yield position, whole_end


def format_time(time_ns: int) -> str:
    return f"{time_ns / SECOND:.3f} s"
