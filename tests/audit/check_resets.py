"""Reset notices: each ended session gets one, with the right contents, at the right time and for a cause."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from check_delivery import list_incarnations
from check_progress import GAP_LIMIT_NS, exceeds_time_limit
from history import CALL_FLAG, PENDING, SECOND, SEND, Event, History, ProcessHistory, Violation
from traffic_index import SessionKey, TrafficIndex

# open_session may return a new handle just before on_reset reads the clock.
NOTICE_START_TOLERANCE_NS = SECOND
# The longest time between a fault's end and a notice that it causes, in a session that carried no message.
CAUSE_WINDOW_NS = 20 * SECOND


def describe_notice(process: ProcessHistory, notice: Event) -> str:
    return f"{process}: " + str({key: value for key, value in notice.items() if key != "channels"})


def check_notice_count(index: TrafficIndex) -> Iterator[Violation]:
    for process in index.history.list_daemons():
        counts = Counter(notice["session_id"] for notice in process.find_events("reset"))
        for session_id, count in counts.items():
            if count > 1:
                yield Violation("repeated_notice", f"{process}: session {session_id} has {count} notices")
    for session, record in index.first_records.items():
        process = index.history.processes[session[0]]
        if process.exit_status == 0 and session not in index.notices:
            yield Violation(
                "missing_notice", f"{process} shut down with no notice for the session of {record}"
            )


def is_confirmed_call(index: TrafficIndex, process: ProcessHistory, slot: int, time_ns: int) -> bool:
    """A notice may omit a call that the receiver has confirmed, whatever is unconfirmed before it."""
    delivery = index.delivery_by_origin.get((process.process_id, slot))
    is_call = bool(process.traffic[slot].flags & CALL_FLAG)
    return is_call and delivery is not None and 0 < delivery.release_ns <= time_ns


def check_notice_contents(index: TrafficIndex) -> Iterator[Violation]:
    """With check_notice_count, this shows that a sender that lives loses nothing silently."""
    for (process_id, session_id), notice in index.notices.items():
        process = index.history.processes[process_id]
        for channel, contents in enumerate(notice["channels"]):
            stream = (process_id, session_id, channel)
            last_confirmed, unconfirmed = contents["last_confirmed"], contents["unconfirmed"]
            context = (
                f"{describe_notice(process, notice)}, channel {channel}, last_confirmed {last_confirmed}"
            )
            if index.get_confirmable_time(stream, last_confirmed) > notice["start_ns"]:
                yield Violation("confirmed_message_lost", context)
            accepted = [
                (process.traffic[slot].sequence, slot) for slot in index.accepted_slots.get(stream, [])
            ]
            listed_slots = {slot for _, slot, _ in unconfirmed}
            expected = [
                (sequence, slot)
                for sequence, slot in accepted
                if sequence > last_confirmed
                and (slot in listed_slots or not is_confirmed_call(index, process, slot, notice["start_ns"]))
            ]
            listed = [
                (sequence, slot)
                for sequence, slot, _ in unconfirmed
                if (process.traffic[slot].kind, process.traffic[slot].result) != (SEND, PENDING)
            ]
            if listed != expected:
                yield Violation(
                    "wrong_unconfirmed_list",
                    f"{context}: differs in {sorted(set(listed) ^ set(expected))[:5]}",
                )
            for sequence, slot, is_never_sent in unconfirmed:
                if is_never_sent and (process_id, slot) in index.delivery_by_origin:
                    yield Violation("never_sent_delivered", f"{context}: sequence {sequence}")
            if unconfirmed and notice["start_ns"] > index.history.shutdown_ns:
                yield Violation(
                    "never_confirmed", f"{context}: {len(unconfirmed)} messages remain after the drain"
                )


def check_notice_order(index: TrafficIndex) -> Iterator[Violation]:
    """A notice follows its session's last delivery, and precedes any use of the next session."""
    sessions_by_peer: dict[tuple[int, int, int], list[int]] = defaultdict(list)
    for (process_id, session_id), record in index.first_records.items():
        sessions_by_peer[process_id, record.peer_index, record.peer_instance].append(session_id)
    for (process_id, _, _), session_ids in sessions_by_peer.items():
        process = index.history.processes[process_id]
        previous_notice_ns = 0
        for session_id in sorted(session_ids):
            session = (process_id, session_id)
            notice_ns = index.notices[session]["start_ns"] if session in index.notices else process.end_ns
            for deliveries in index.list_session_deliveries(session):
                if not previous_notice_ns <= deliveries[0].start_ns <= deliveries[-1].start_ns <= notice_ns:
                    evidence = (
                        f"{process}: session {session_id} delivers outside {previous_notice_ns}..{notice_ns}"
                    )
                    yield Violation("delivery_outside_session", evidence)
            first_use_ns = index.first_records[session].start_ns
            if (
                index.history.get_running_time(process.name, first_use_ns, previous_notice_ns)
                > NOTICE_START_TOLERANCE_NS
            ):
                evidence = (
                    f"{process}: session {session_id} is used at {first_use_ns}, before {previous_notice_ns}"
                )
                yield Violation("session_opened_before_notice", evidence)
            previous_notice_ns = notice_ns


def has_remote_cause(index: TrafficIndex, session: SessionKey, notice: Event) -> bool:
    """For peer_restarted, peer_closed and session_timeout."""
    history = index.history
    process, peer_name = history.processes[session[0]], history.node_names[notice["peer_index"]]
    notice_ns, reason = notice["start_ns"], notice["reason"]
    streams = index.list_session_deliveries(session)
    sends = [send for deliveries in streams if (send := index.find_send(deliveries[-1]))]
    if sends and reason == "session_timeout":
        # A connection existed after the last of these sends began.
        timeout_ns = process.options["messenger"]["session_timeout_s"] * SECOND
        if notice_ns < max(send.start_ns for send in sends) + timeout_ns:
            return False
    elif sends:
        delivery = streams[0][0]
        peer = history.processes[delivery.origin_process_id]
        if reason == "peer_closed":
            peer_notice = index.notices.get((peer.process_id, sends[0].session_id))
            return str(peer_notice["reason"]) != "peer_closed" if peer_notice else peer.exit_status != 0
        return max(list_incarnations(peer), default=0) > delivery.peer_incarnation or any(
            other.name == peer_name and peer.start_ns < other.start_ns < notice_ns
            for other in history.processes.values()
        )
    if reason == "peer_closed" and any(
        history.processes[process_id].name == peer_name
        and history.node_names[peer_notice["peer_index"]] == process.name
        and peer_notice["reason"] != "peer_closed"
        and abs(peer_notice["start_ns"] - notice_ns) < CAUSE_WINDOW_NS
        for (process_id, _), peer_notice in index.notices.items()
    ):
        return True
    return any(
        (fault.affects_link(process.name, peer_name) or fault.affects_link(peer_name, process.name))
        and fault.start_ns < notice_ns < fault.end_ns + CAUSE_WINDOW_NS
        for fault in history.faults
    )


def has_oversized_message(history: History, sender: str, receiver: str) -> bool:
    """Returns whether the options let `sender` send a message above the maximum of `receiver`."""
    max_bytes = history.get_max_message_sizes()
    sends_large = any(
        process.options["large_rate"] for process in history.list_daemons() if process.name == sender
    )
    return sends_large and max_bytes[sender] > max_bytes[receiver]


def has_cause(index: TrafficIndex, session: SessionKey, notice: Event) -> bool:
    history = index.history
    process, peer_name = history.processes[session[0]], history.node_names[notice["peer_index"]]
    own_faults = history.find_faults(
        process.name, "wipe", "rollback", "second_process", "retirement", "isolation"
    )
    is_replaced = any(fault.start_ns < notice["start_ns"] for fault in own_faults)
    match notice["reason"]:
        case "shutdown":
            return any(event["time_ns"] < notice["start_ns"] for event in process.find_events("stopping"))
        case "local_close":
            return any(event["session_id"] == session[1] for event in process.find_events("closing"))
        case "superseded":
            return is_replaced
        case "incarnation_changed":
            return is_replaced or bool(process.find_events("advancing"))
        case "peer_retired":
            peer_faults = history.find_faults(peer_name, "retirement", "isolation")
            return any(fault.start_ns < notice["start_ns"] for fault in peer_faults)
        case "delivery_abandoned":
            return any(
                session == (process_id, delivery.session_id)
                or (
                    (send := index.find_send(delivery))
                    and session == (delivery.origin_process_id, send.session_id)
                )
                for process_id, delivery in index.abandoned_deliveries
            )
        case "message_too_large":
            return any(
                has_oversized_message(history, sender, receiver)
                for sender, receiver in ((process.name, peer_name), (peer_name, process.name))
            )
        case "peer_restarted" | "peer_closed" | "session_timeout":
            return has_remote_cause(index, session, notice)
    return False


def check_reset_causes(index: TrafficIndex) -> Iterator[Violation]:
    """A lost connection, a pause, a rebind or a mark-down never ends a session."""
    for session, notice in index.notices.items():
        if not has_cause(index, session, notice):
            yield Violation(
                "reset_without_cause", describe_notice(index.history.processes[session[0]], notice)
            )


def check_abandoned_deliveries(index: TrafficIndex) -> Iterator[Violation]:
    """A dropped confirmation ends its session. check_notice_contents shows that the message is returned."""
    for process_id, delivery in index.abandoned_deliveries:
        process = index.history.processes[process_id]
        notice = index.notices.get((process_id, delivery.session_id), {"start_ns": process.end_ns})
        kinds = ("pause", "handler_block", "token_hold", "token_retention", "delivery_pause")
        faults = index.history.find_faults(process.name, *kinds)
        if exceeds_time_limit((delivery.start_ns, notice["start_ns"]), GAP_LIMIT_NS, faults):
            yield Violation("abandoned_without_reset", f"{process}: {delivery}")
