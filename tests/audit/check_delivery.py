"""P1 and P2: what is dispatched and confirmed, and in which order."""

from collections import defaultdict
from collections.abc import Iterator

from history import (
    CALL_RESULT,
    CONFIRMATION,
    CONNECTION_CHANGE,
    CORRUPT_FLAG,
    DEFERRABLE_FLAG,
    DELIVERY,
    FLUSH,
    OK,
    PAUSED_DELIVERY_FLAG,
    PENDING,
    SEND,
    WRITABLE,
    ProcessHistory,
    TrafficRecord,
    Violation,
)
from traffic_index import SessionKey, TrafficIndex


def check_sequence_numbers(index: TrafficIndex) -> Iterator[Violation]:
    """Accepted messages are numbered from 1, in the real-time order of their calls."""
    for process in index.history.list_daemons():
        # A call that SIGKILL interrupted may have taken a number.
        pending_count = sum(record.kind == SEND and record.result == PENDING for record in process.traffic)
        for stream, slots in index.accepted_slots.items():
            previous = TrafficRecord(SEND)
            latest_start_ns = latest_deferrable_start_ns = 0
            for position, slot in enumerate(slots if stream[0] == process.process_id else [], 1):
                send = process.traffic[slot]
                # A send may overtake a deferred message, but another send_or_defer may not.
                is_deferrable = send.flags & DEFERRABLE_FLAG
                if not previous.sequence < send.sequence <= position + pending_count or send.end_ns < (
                    latest_deferrable_start_ns if is_deferrable else latest_start_ns
                ):
                    yield Violation("sequence_number", f"{process}: {send} follows {previous}")
                    break
                previous, latest_start_ns = send, max(latest_start_ns, send.start_ns)
                if is_deferrable:
                    latest_deferrable_start_ns = max(latest_deferrable_start_ns, send.start_ns)


def check_deliveries(index: TrafficIndex) -> Iterator[Violation]:
    """A session's deliveries are an unaltered prefix of what one session of the named peer accepted."""
    history = index.history
    partners: dict[SessionKey, SessionKey] = {}
    for (process_id, session_id, _), deliveries in index.deliveries.items():
        receiver = history.processes[process_id]
        for expected_sequence, delivery in enumerate(deliveries, 1):
            send = index.find_send(delivery)
            sessions = (process_id, session_id), (delivery.origin_process_id, send.session_id if send else 0)
            if delivery.flags & CORRUPT_FLAG or not send or send.payload_bytes != delivery.payload_bytes:
                check = "altered_message"
            elif delivery.flags & PAUSED_DELIVERY_FLAG:
                check = "delivery_while_paused"
            elif send.result not in (OK, PENDING):
                check = "refused_message_delivered"
            elif index.delivery_by_origin[delivery.origin_process_id, delivery.origin_slot] is not delivery:
                check = "duplicate"
            elif delivery.sequence != expected_sequence or (
                send.result == OK and send.sequence != expected_sequence
            ):
                check = "gap_or_reordering"
            elif (
                history.node_names[send.peer_index] != receiver.name
                or history.node_names[delivery.peer_index]
                != history.processes[delivery.origin_process_id].name
                or partners.setdefault(sessions[0], sessions[1]) != sessions[1]
                or partners.setdefault(sessions[1], sessions[0]) != sessions[0]
            ):
                check = "wrong_session"
            else:
                continue
            yield Violation(
                check, f"{receiver}: expected sequence {expected_sequence}, got {delivery} of {send}"
            )
            break


def check_confirmations(index: TrafficIndex) -> Iterator[Violation]:
    """get_confirmed_sequence and flush report only messages whose tokens were released."""
    for process in index.history.list_daemons():
        sends_by_session: dict[int, list[TrafficRecord]] = defaultdict(list)  # Since the last flush.
        for record in process.traffic:
            confirmed: list[TrafficRecord] = []
            if record.kind == SEND and record.result == OK:
                sends_by_session[record.session_id].append(record)
            elif record.kind == CONFIRMATION:
                confirmed = [record]
            elif record.kind == FLUSH and record.result == OK:
                confirmed = [
                    send
                    for send in sends_by_session.pop(record.session_id, [])
                    if send.end_ns < record.start_ns
                ]
            for message in confirmed:
                stream = (process.process_id, message.session_id, message.channel)
                if (finished_ns := index.get_confirmable_time(stream, message.sequence)) > record.end_ns:
                    evidence = f"{process}: {record} confirms {message}, finished at {finished_ns}"
                    yield Violation("early_confirmation", evidence)
                    break


def check_handler_overlap(index: TrafficIndex) -> Iterator[Violation]:
    for process in index.history.list_daemons():
        calls = [
            (record.start_ns, record.end_ns or process.end_ns, record.peer_index, record.peer_instance)
            for record in process.traffic
            if record.kind in (DELIVERY, WRITABLE, CONNECTION_CHANGE, CALL_RESULT)
        ]
        calls += [
            (notice["start_ns"], notice["time_ns"], notice["peer_index"], notice["peer_instance"])
            for notice in process.find_events("reset")
        ]
        end_times: dict[tuple[int, int], int] = {}
        for start_ns, end_ns, peer_index, peer_instance in sorted(calls):
            if start_ns < end_times.get((peer_index, peer_instance), 0):
                yield Violation(
                    "handler_overlap", f"{process}: two handlers for peer {peer_index} at {start_ns}"
                )
            end_times[peer_index, peer_instance] = end_ns


def list_incarnations(process: ProcessHistory) -> set[int]:
    return {event["incarnation"] for event in process.find_events("started", "incarnation", "joined")}


def list_sending_incarnations(process: ProcessHistory) -> set[int]:
    """A cluster member talks to no other daemon until its boot is committed."""
    if process.options["is_cluster_member"]:
        return {event["incarnation"] for event in process.find_events("joined")}
    return list_incarnations(process)


def check_incarnation_order(index: TrafficIndex) -> Iterator[Violation]:
    """P2, by the numbers that the library reports and by the order in which the processes were started."""
    history = index.history
    latest_by_process: dict[int, dict[int, tuple[int, int]]] = {}
    for process in history.list_daemons():
        latest = latest_by_process[process.process_id] = {}
        for earlier in history.list_daemons() if process.options["is_cluster_member"] else []:
            if earlier.name == process.name and earlier.end_ns < process.start_ns:
                latest.update(latest_by_process[earlier.process_id])
        for record in process.traffic:
            if record.kind != DELIVERY or history.node_names[record.peer_index].startswith("client."):
                continue
            identity = (record.peer_incarnation, record.origin_process_id)
            previous = latest.get(record.peer_index, (0, 0))
            if identity != previous:
                if identity[0] <= previous[0] or identity[1] < previous[1]:
                    evidence = f"{process}: {record} follows incarnation and process {previous}"
                    yield Violation("old_incarnation_after_new", evidence)
                latest[record.peer_index] = identity


def check_reported_incarnations(index: TrafficIndex) -> Iterator[Violation]:
    """Delivery.peer_incarnation is constant in a session, and is one that the sender could send with."""
    for session in index.first_records:
        streams = index.list_session_deliveries(session)
        incarnations = {delivery.peer_incarnation for deliveries in streams for delivery in deliveries}
        sender = index.history.processes.get(streams[0][0].origin_process_id) if streams else None
        # A killed sender may not have recorded its last incarnation, and a client has one for each session.
        is_known = sender and sender.exit_status == 0 and not sender.name.startswith("client.")
        if len(incarnations) > 1 or (
            sender and is_known and not incarnations <= list_sending_incarnations(sender)
        ):
            yield Violation("wrong_incarnation", f"session {session} reports {incarnations} for {sender}")
