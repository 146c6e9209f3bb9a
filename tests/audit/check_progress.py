"""P3: links that no fault affects keep delivering, and the others deliver again within 10 s."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise, product

from history import (
    CALL_CHANNEL,
    CONFIRMATION,
    CONNECTION_CHANGE,
    LARGE_CHANNEL,
    NEVER,
    OK,
    SECOND,
    SEND,
    WOULD_BLOCK,
    WRITABLE,
    Fault,
    History,
    Interval,
    Violation,
    format_time,
    subtract_intervals,
)
from traffic_index import TrafficIndex

RECONNECT_LIMIT_NS = 10 * SECOND
# Every checked channel carries tens of messages a second, so a gap this long is a stop in delivery.
GAP_LIMIT_NS = 5 * SECOND
# The promised gap in messages to a healthy peer when other peers stop.
ISOLATION_GAP_LIMIT_NS = SECOND
TIMER_TICK_NS = SECOND // 4
SCHEDULING_TOLERANCE_NS = SECOND

HARMLESS_FAULT_KINDS = ("rebind", "mark_down", "certificate_renewal", "disk_copy")
RECEIVER_FAULT_KINDS = ("handler_block", "token_hold", "delivery_pause")


def may_stop_link(history: History, fault: Fault, sender: str, receiver: str) -> bool:
    if fault.kind in HARMLESS_FAULT_KINDS:
        return False
    if fault.affects_link(receiver, sender):
        return True
    if fault.kind == "handler_block" and sender in fault.nodes:
        # The sender cannot open the next session until its on_reset has run.
        return any(
            history.node_names[notice["peer_index"]] == receiver
            and fault.start_ns < notice["start_ns"] < fault.end_ns + SECOND
            for process in history.list_daemons()
            if process.name == sender
            for notice in process.find_events("reset")
        )
    return fault.kind not in RECEIVER_FAULT_KINDS and fault.affects_link(sender, receiver)


def find_gaps(times: list[int], window: Interval) -> Iterator[Interval]:
    """Yields the intervals of `window` that contain none of the sorted `times`."""
    return pairwise(
        [window[0], *times[bisect_left(times, window[0]) : bisect_left(times, window[1])], window[1]]
    )


def exceeds_time_limit(wait: Interval, limit_ns: int, faults: list[Fault]) -> bool:
    """Returns whether `wait` lasts `limit_ns` with none of `faults`, and until over 10 s after the last."""
    for start_ns, end_ns in subtract_intervals(wait, [(fault.start_ns, fault.end_ns) for fault in faults]):
        deadlines = [fault.end_ns + RECONNECT_LIMIT_NS for fault in faults if fault.end_ns <= start_ns]
        if end_ns > max([start_ns + limit_ns, *deadlines]):
            return True
    return False


def list_checked_links(history: History) -> Iterator[tuple[str, str, list[int], list[Fault], int]]:
    """Yields a sender, a receiver, busy channels, the faults that may stop them, and a gap limit."""
    for sender, options in {process.name: process.options for process in history.list_daemons()}.items():
        for receiver in [] if options["is_sparse"] else options["target_names"]:
            link_faults = [
                fault for fault in history.faults if may_stop_link(history, fault, sender, receiver)
            ]
            # The ring depends on the other peers. So do messages above the share, if peers stop in turn.
            all_faults = [fault for fault in history.faults if fault.kind not in HARMLESS_FAULT_KINDS]
            for channel in options["ordinary_channels"]:
                is_isolated = channel in options["isolated_channels"]
                yield sender, receiver, [channel], link_faults if is_isolated else all_faults, GAP_LIMIT_NS
            if options["ring_rate"] and receiver == options["next_hop_name"]:
                yield sender, receiver, options["ring_channels"], all_faults, GAP_LIMIT_NS
            if rate := options["max_size_rate_per_peer"]:
                limit_ns = ISOLATION_GAP_LIMIT_NS + int(SECOND / rate) + SCHEDULING_TOLERANCE_NS
                yield sender, receiver, [LARGE_CHANNEL], link_faults, limit_ns


def get_ready_times(history: History) -> dict[str, int]:
    """Returns when each name's first process could connect. Its first connections get 10 s from then."""
    ready_times: dict[str, int] = {}
    for process in history.list_daemons():
        for event in process.find_events("joined" if process.options["is_cluster_member"] else "started"):
            ready_times.setdefault(process.name, event["time_ns"])
    return defaultdict(int, ready_times)


def get_delivery_times(index: TrafficIndex) -> dict[tuple[str, str, int], list[int]]:
    """Returns the times by sender, receiver and channel."""
    history = index.history
    times: dict[tuple[str, str, int], list[int]] = defaultdict(list)
    for (process_id, _, channel), deliveries in index.deliveries.items():
        link = (history.node_names[deliveries[0].peer_index], history.processes[process_id].name, channel)
        times[link] += [delivery.start_ns for delivery in deliveries]
    return times


def check_link_progress(index: TrafficIndex) -> Iterator[Violation]:
    history = index.history
    times = get_delivery_times(index)
    ready_times = get_ready_times(history)
    for sender, receiver, channels, faults, gap_limit_ns in list_checked_links(history):
        link_times = sorted(time_ns for channel in channels for time_ns in times[sender, receiver, channel])
        fault_intervals = [(fault.start_ns, fault.end_ns) for fault in faults]
        for window in subtract_intervals((history.load_start_ns, history.load_end_ns), fault_intervals):
            for start_ns, end_ns in find_gaps(link_times, window):
                if window[0] > history.load_start_ns:
                    connect_deadline_ns = window[0] + RECONNECT_LIMIT_NS
                elif not link_times or start_ns < link_times[0]:
                    connect_deadline_ns = max(ready_times[sender], ready_times[receiver]) + RECONNECT_LIMIT_NS
                else:
                    connect_deadline_ns = 0
                if end_ns > max(start_ns + gap_limit_ns, connect_deadline_ns):
                    evidence = (
                        f"{sender} to {receiver}, channels {channels}: no delivery from "
                        f"{format_time(start_ns)} to {format_time(end_ns)}, "
                        f"with no fault since {format_time(window[0])}"
                    )
                    yield Violation("delivery_stopped", evidence)


def crosses_bottleneck(history: History, name: str, peer: str) -> bool:
    return any(bottleneck.limits_session(name, peer) for bottleneck in history.bottlenecks)


def list_send_waits(history: History) -> dict[tuple[str, str, int], list[Interval]]:
    """Returns how long each send waited, by sender, receiver and channel, and sorted.

    The load generator does not repeat a refused send, so that wait ends with on_writable. That of an accepted
    message has no end here.
    """
    waits: dict[tuple[str, str, int], list[Interval]] = defaultdict(list)
    for process in history.list_daemons():
        writable_times: dict[int, list[int]] = defaultdict(list)
        for record in process.traffic:
            if record.kind == WRITABLE:
                writable_times[record.session_id].append(record.start_ns)
        for send in process.traffic:
            if send.kind != SEND:
                continue
            end_ns = NEVER if send.result == OK else send.end_ns
            if send.result == WOULD_BLOCK:
                times = writable_times[send.session_id]
                next_index = bisect_left(times, send.start_ns)
                end_ns = times[next_index] if next_index < len(times) else NEVER
            waits[process.name, history.node_names[send.peer_index], send.channel].append(
                (send.start_ns, end_ns)
            )
    return defaultdict(list, {link: sorted(intervals) for link, intervals in waits.items()})


def list_isolation_gaps(index: TrafficIndex) -> Iterator[tuple[int, str]]:
    """Yields how long sends waited between two deliveries on a link that had no fault in the last 10 s.

    Omits waits below a tenth of the limit. The second value is a description.
    """
    history = index.history
    delivery_times, send_waits = get_delivery_times(index), list_send_waits(history)
    for sender, options in {process.name: process.options for process in history.list_daemons()}.items():
        channels = set(options["isolated_channels"]) & set(options["ordinary_channels"])
        # A ring's channels wait for the next hop.
        channels -= set(options["ring_channels"]) if options["ring_rate"] else set()
        channels |= {LARGE_CHANNEL} if options["max_size_rate_per_peer"] else set()
        for receiver, channel in product(options["target_names"], channels):
            times, waits = (
                sorted(delivery_times[sender, receiver, channel]),
                send_waits[sender, receiver, channel],
            )
            if not times or options["is_sparse"] or crosses_bottleneck(history, sender, receiver):
                continue
            fault_intervals = [
                (fault.start_ns, fault.end_ns + RECONNECT_LIMIT_NS)
                for fault in history.faults
                if may_stop_link(history, fault, sender, receiver)
            ]
            for window in subtract_intervals((times[0], history.load_end_ns), fault_intervals):
                for start_ns, end_ns in find_gaps(times, window):
                    if end_ns - start_ns < ISOLATION_GAP_LIMIT_NS // 10:
                        continue
                    gap_waits = waits[bisect_left(waits, (start_ns, 0)) : bisect_left(waits, (end_ns, 0))]
                    idle_intervals = subtract_intervals((start_ns, end_ns), gap_waits)
                    wait_ns = end_ns - start_ns - sum(end - start for start, end in idle_intervals)
                    if wait_ns >= ISOLATION_GAP_LIMIT_NS // 10:
                        yield (
                            wait_ns,
                            f"{sender} to {receiver}, channel {channel}: sends waited {format_time(wait_ns)} "
                            f"with no delivery from {format_time(start_ns)} to {format_time(end_ns)}",
                        )


def check_isolation(index: TrafficIndex) -> Iterator[Violation]:
    for length_ns, description in list_isolation_gaps(index):
        if length_ns > ISOLATION_GAP_LIMIT_NS:
            yield Violation("isolation_gap", description)


def check_delivery_delays(index: TrafficIndex) -> Iterator[Violation]:
    """Each message must meet the limits by itself if traffic is sparse, or if it bypasses the bottlenecks."""
    history = index.history
    for (process_id, slot), delivery in index.delivery_by_origin.items():
        sender, send = history.processes.get(process_id), index.find_send(delivery)
        if not (sender and send and send.result == OK and delivery.start_ns > send.end_ns + GAP_LIMIT_NS):
            continue
        receiver = history.node_names[send.peer_index]
        if sender.options["is_sparse"] or (
            history.bottlenecks and not crosses_bottleneck(history, sender.name, receiver)
        ):
            faults = [
                fault for fault in history.faults if may_stop_link(history, fault, sender.name, receiver)
            ]
            if not any(
                fault.start_ns < delivery.start_ns < fault.end_ns + RECONNECT_LIMIT_NS for fault in faults
            ):
                yield Violation("late_delivery", f"{sender}: slot {slot} sent at {send.end_ns}: {delivery}")


def check_confirmation_delays(index: TrafficIndex) -> Iterator[Violation]:
    """A finished message is confirmed within a third of connection_timeout, also while handlers block."""
    history = index.history
    backlog_start_ns, backlog_end_ns = history.backlog_interval
    for process in history.list_daemons():
        limit_ns = process.options["messenger"].get("connection_timeout_s", 6) * SECOND // 3
        limit_ns += TIMER_TICK_NS + SCHEDULING_TOLERANCE_NS
        for sample in process.traffic:
            if sample.kind != CONFIRMATION:
                continue
            stream = (process.process_id, sample.session_id, sample.channel)
            finished_ns = index.get_confirmable_time(stream, sample.sequence + 1)
            for slot in index.accepted_slots.get(stream, [])[sample.sequence : sample.sequence + 1]:
                finished_ns = max(finished_ns, index.deferral_end_times.get((process.process_id, slot), 0))
            notice = index.notices.get(stream[:2])
            if (
                sample.start_ns < finished_ns + limit_ns
                or not notice
                or notice["start_ns"] < history.shutdown_ns
            ):
                continue
            peer = history.node_names[sample.peer_index]
            # The limit is promised for idle sessions. On a saturated link, an ack waits behind data.
            is_during_backlog = backlog_start_ns < sample.start_ns < backlog_end_ns
            if is_during_backlog and crosses_bottleneck(history, process.name, peer):
                continue
            faults = [
                fault
                for fault in history.faults
                if fault.kind not in RECEIVER_FAULT_KINDS
                and may_stop_link(history, fault, process.name, peer)
            ]
            if sample.channel == CALL_CHANNEL:
                # A deferred reply holds its request.
                faults += history.find_faults(process.name, "handler_block")
            if not any(
                fault.start_ns < sample.start_ns < fault.end_ns + RECONNECT_LIMIT_NS + limit_ns
                for fault in faults
            ):
                yield Violation("late_confirmation", f"{process}: {sample}, finished at {finished_ns}")


def check_connection_states(index: TrafficIndex) -> Iterator[Violation]:
    """After the drain, on_connection_change has last reported `connected` for each session with a daemon."""
    history = index.history
    for process in history.list_daemons():
        last_changes = {
            record.session_id: record
            for record in process.traffic
            if record.kind == CONNECTION_CHANGE and record.start_ns < history.shutdown_ns
        }
        for session_id, change in last_changes.items():
            notice = index.notices.get((process.process_id, session_id))
            is_open = notice and notice["start_ns"] > history.shutdown_ns
            if is_open and change.result != OK and not change.peer_instance:
                yield Violation("stale_connection_state", f"{process}: {change}")


def check_handshake_durations(index: TrafficIndex) -> Iterator[Violation]:
    for process in index.history.list_daemons():
        timeout_ns = process.options["messenger"].get("handshake_timeout_s", 5) * SECOND
        longest_ns = max((sample["max_handshake_ns"] for sample in process.find_events("sample")), default=0)
        if longest_ns > timeout_ns + TIMER_TICK_NS + SCHEDULING_TOLERANCE_NS:
            yield Violation("slow_handshake", f"{process}: an attempt took {format_time(longest_ns)}")
