"""Joins the daemons' records: each send with its delivery, and each session with its reset notice."""

import itertools
from collections import defaultdict

from history import (
    ABANDONED_FLAG,
    CALL_FLAG,
    CHANNEL_COUNT,
    DEFERRABLE_FLAG,
    DELIVERY,
    NEVER,
    OK,
    PENDING,
    SEND,
    Event,
    History,
    TrafficRecord,
)

SessionKey = tuple[int, int]  # Process ID and session ID.
StreamKey = tuple[int, int, int]  # The same, and a channel.


class TrafficIndex:
    def __init__(self, history: History) -> None:
        self.history = history
        self.accepted_slots: dict[StreamKey, list[int]] = defaultdict(list)  # In sequence order.
        self.deliveries: dict[StreamKey, list[TrafficRecord]] = defaultdict(list)  # In dispatch order.
        self.delivery_by_origin: dict[tuple[int, int], TrafficRecord] = {}  # By process ID and slot.
        self.abandoned_deliveries: list[tuple[int, TrafficRecord]] = []  # With the receiver's process ID.
        self.first_records: dict[SessionKey, TrafficRecord] = {}
        self.notices: dict[SessionKey, Event] = {}
        for process in history.list_daemons():
            process_id = process.process_id
            for slot, record in enumerate(process.traffic):
                if record.kind == SEND and record.result == OK:
                    self.accepted_slots[process_id, record.session_id, record.channel].append(slot)
                elif record.kind == DELIVERY:
                    self.deliveries[process_id, record.session_id, record.channel].append(record)
                    self.delivery_by_origin[record.origin_process_id, record.origin_slot] = record
                    if record.flags & ABANDONED_FLAG:
                        self.abandoned_deliveries.append((process_id, record))
                if record.kind:
                    self.first_records.setdefault((process_id, record.session_id), record)
            for notice in process.find_events("reset"):
                self.notices[process_id, notice["session_id"]] = notice
        self._confirmable_times: dict[StreamKey, list[int]] = {}
        # By the origin of a forwarded message: a time at which send_or_defer no longer held it.
        self.deferral_end_times: dict[tuple[int, int], int] = {}
        self._assign_sequence_numbers()
        for stream, slots in self.accepted_slots.items():
            traffic = history.processes[stream[0]].traffic
            numbered = sorted((traffic[slot].sequence, slot) for slot in slots if traffic[slot].result == OK)
            slots[:] = [slot for _, slot in numbered]
        for stream, deliveries in self.deliveries.items():
            if send := self.find_send(deliveries[0]):
                times = (record.release_ns or NEVER for record in deliveries)
                sender_stream = (deliveries[0].origin_process_id, send.session_id, stream[2])
                self._confirmable_times[sender_stream] = list(itertools.accumulate(times, max))

    def _assign_sequence_numbers(self) -> None:
        """Takes the number of each send_or_defer and call from its reset notice or its delivery."""
        listed_sequences = {
            (process_id, slot): sequence
            for (process_id, _), notice in self.notices.items()
            for channel in notice["channels"]
            for sequence, slot, _ in channel["unconfirmed"]
        }
        for (process_id, session_id, _), slots in self.accepted_slots.items():
            traffic = self.history.processes[process_id].traffic
            for slot in slots:
                if not (send := traffic[slot]).flags & (DEFERRABLE_FLAG | CALL_FLAG):
                    continue
                delivery = self.delivery_by_origin.get((process_id, slot))
                sequence = listed_sequences.get((process_id, slot), delivery.sequence if delivery else 0)
                # A message that is missing from an existing notice keeps the number 0, which is a violation.
                is_known = sequence or (process_id, session_id) in self.notices
                traffic[slot] = send._replace(sequence=sequence, result=OK if is_known else PENDING)
                origin = (send.origin_process_id, send.origin_slot)
                self.deferral_end_times[origin] = self.get_latest_acceptance_time(process_id, slot)

    def get_latest_acceptance_time(self, process_id: int, slot: int) -> int:
        send = self.history.processes[process_id].traffic[slot]
        if not send.flags & DEFERRABLE_FLAG:
            return send.end_ns
        delivery = self.delivery_by_origin.get((process_id, slot))
        return delivery.start_ns if delivery else NEVER

    def find_send(self, delivery: TrafficRecord) -> TrafficRecord | None:
        sender = self.history.processes.get(delivery.origin_process_id)
        if sender and delivery.origin_slot < len(sender.traffic):
            send = sender.traffic[delivery.origin_slot]
            return send if send.kind == SEND else None
        return None

    def get_confirmable_time(self, stream: StreamKey, sequence: int) -> int:
        """Returns when the receiver had released the tokens of the sender's messages up to `sequence`."""
        times = self._confirmable_times.get(stream, [])
        return 0 if sequence == 0 else times[sequence - 1] if sequence <= len(times) else NEVER

    def list_session_deliveries(self, session: SessionKey) -> list[list[TrafficRecord]]:
        return [
            self.deliveries[*session, channel]
            for channel in range(CHANNEL_COUNT)
            if (*session, channel) in self.deliveries
        ]
