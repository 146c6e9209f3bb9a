"""P3 over a network link of limited capacity: connections return and stay, and the backlog drains."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from check_progress import GAP_LIMIT_NS, RECONNECT_LIMIT_NS, may_stop_link
from history import (
    CONNECTION_CHANGE,
    NEVER,
    OK,
    REPLAYING_FLAG,
    SECOND,
    SEND,
    Bottleneck,
    Fault,
    History,
    Violation,
    format_time,
)
from traffic_index import TrafficIndex

# The part of a link's capacity that the sessions must use while they have a backlog.
MIN_UTILIZATION = 0.8
# An allowance for each message's header and its part of the frame, TLS and TCP/IP headers.
WIRE_OVERHEAD_BYTES = 128


class Outage(NamedTuple):
    """A time without a connection, as on_connection_change reported it to `name`."""

    name: str
    peer: str
    start_ns: int
    end_ns: int
    fault: Fault | None  # Affected this session, and had ended at most 10 s before `start_ns`.


class Transfer(NamedTuple):
    accepted_ns: int
    end_ns: int
    cost_bytes: int


class Drain(NamedTuple):
    """The durations count from the end of the fault."""

    backlog_bytes: int
    load_bytes_per_second: float
    duration_ns: int  # Until the last delivery that took longer than GAP_LIMIT_NS.
    minimum_ns: int  # At the full capacity, with no time to reconnect.
    limit_ns: int


def list_outages(history: History) -> Iterator[Outage]:
    for process in history.list_daemons():
        changes: dict[int, list[tuple[int, bool]]] = defaultdict(list)
        for record in process.traffic:
            if record.kind == CONNECTION_CHANGE and record.start_ns < history.shutdown_ns:
                is_connected = record.result == OK or record.flags == REPLAYING_FLAG
                changes[record.peer_index].append((record.start_ns, is_connected))
        for peer_index, peer_changes in changes.items():
            peer, start_ns, was_connected = history.node_names[peer_index], None, False
            for time_ns, is_connected in [*peer_changes, (history.shutdown_ns, True)]:
                if was_connected and not is_connected:
                    start_ns = time_ns
                elif is_connected and start_ns is not None:
                    causes = [
                        fault
                        for fault in history.faults
                        if may_stop_link(history, fault, process.name, peer)
                        and fault.start_ns < start_ns < fault.end_ns + RECONNECT_LIMIT_NS
                    ]
                    cause = max(causes, key=lambda fault: fault.end_ns, default=None)
                    yield Outage(process.name, peer, start_ns, time_ns, cause)
                    start_ns = None
                was_connected = is_connected


def check_connection_outages(index: TrafficIndex) -> Iterator[Violation]:
    """A session lacks a connection only during a fault that affects it, and in the 10 s after that."""
    if not index.history.bottlenecks:
        return
    for name, peer, start_ns, end_ns, fault in list_outages(index.history):
        evidence = (
            f"{name} had no connection with {peer} from {format_time(start_ns)} to {format_time(end_ns)}"
        )
        if not fault:
            yield Violation("connection_lost", f"{evidence}, with no fault between them in the 10 s before")
        elif end_ns > fault.end_ns + RECONNECT_LIMIT_NS:
            delay = format_time(end_ns - fault.end_ns)
            yield Violation("slow_reconnect", f"{evidence}, {delay} after the {fault.kind} ended")


def list_transfers(index: TrafficIndex, bottleneck: Bottleneck) -> Iterator[Transfer]:
    history = index.history
    for process in history.list_daemons():
        for slot, send in enumerate(process.traffic if process.name in bottleneck.senders else []):
            if (
                send.kind == SEND
                and send.result == OK
                and history.node_names[send.peer_index] in bottleneck.receivers
            ):
                # A message that was never delivered leaves the queue with its session's reset notice.
                delivery = index.delivery_by_origin.get((process.process_id, slot))
                notice = index.notices.get((process.process_id, send.session_id), {"start_ns": NEVER})
                end_ns = delivery.start_ns if delivery else notice["start_ns"]
                yield Transfer(send.end_ns, end_ns, send.payload_bytes + WIRE_OVERHEAD_BYTES)


def measure_drain(index: TrafficIndex, bottleneck: Bottleneck) -> Drain:
    history = index.history
    start_ns = history.backlog_interval[0]
    transfers = list(list_transfers(index, bottleneck))
    backlog_bytes = sum(cost for accepted, delivered, cost in transfers if accepted <= start_ns < delivered)
    new_bytes = sum(cost for accepted, _, cost in transfers if start_ns < accepted < history.load_end_ns)
    load = new_bytes * SECOND / (history.load_end_ns - start_ns)
    late_times = [delivered for accepted, delivered, _ in transfers if delivered > accepted + GAP_LIMIT_NS]

    def compute_duration(utilization: float) -> int:
        return int(backlog_bytes * SECOND / (utilization * bottleneck.bytes_per_second - load))

    duration_ns = min(max([start_ns, *late_times]), history.shutdown_ns) - start_ns
    limit_ns = RECONNECT_LIMIT_NS + compute_duration(MIN_UTILIZATION)
    return Drain(backlog_bytes, load, duration_ns, compute_duration(1), limit_ns)


def describe_drain(bottleneck: Bottleneck, drain: Drain) -> str:
    return (
        f"{bottleneck.interface}: {drain.backlog_bytes / 1e6:.1f} MB of backlog, "
        f"with {drain.load_bytes_per_second / 1e6:.1f} MB/s of new load: messages were over 5 s late for "
        f"{format_time(drain.duration_ns)}, limit {format_time(drain.limit_ns)} "
        f"(empty after {format_time(drain.minimum_ns)} at full capacity)"
    )


def check_backlog_drain(index: TrafficIndex) -> Iterator[Violation]:
    """After the 10 s for reconnects, the backlog drains at the capacity that the new load leaves free."""
    for bottleneck in index.history.bottlenecks:
        drain = measure_drain(index, bottleneck)
        if drain.duration_ns > drain.limit_ns:
            yield Violation("slow_drain", describe_drain(bottleneck, drain))


def describe_recovery(history: History) -> Iterator[str]:
    """Yields the measured values behind these checks, so that a passed run shows its margins."""
    if history.backlog_interval == (0, 0):
        return
    index = TrafficIndex(history)
    for bottleneck in history.bottlenecks:
        samples = bottleneck.queue_samples
        peak_s = max(sample["backlog"] for sample in samples) / bottleneck.bytes_per_second
        yield (
            f"Bottleneck {bottleneck.interface}: {bottleneck.bytes_per_second / 1e6:.1f} MB/s, "
            f"queue of {bottleneck.queue_bytes / bottleneck.bytes_per_second:.2f} s; after the fault, "
            f"peak queue {peak_s:.2f} s and {samples[-1]['drops'] - samples[0]['drops']} dropped packets"
        )
        yield f"Drain {describe_drain(bottleneck, measure_drain(index, bottleneck))}"
    start_ns, end_ns = history.backlog_interval
    yield f"Send queues short again: {format_time(end_ns - start_ns)} after the fault"
    delays = [outage.end_ns - outage.fault.end_ns for outage in list_outages(history) if outage.fault]
    yield f"Last reconnect: {format_time(max(delays, default=0))} after the fault"
