"""Runs every check on a history."""

from collections import Counter

import check_backpressure
import check_bottleneck
import check_delivery
import check_map
import check_progress
import check_resets
import check_store
from check_calls import check_calls
from check_control import check_control, measure_flag_delays
from check_dumps import check_dumps
from check_execution import check_execution, count_observations, get_longest_sampling_gap
from check_fencing import check_fences, check_locks
from check_pipe import check_pipe_transfers
from check_replication import check_replication, list_write_gaps
from check_watches import check_watches
from history import History, Violation, format_time
from traffic_index import TrafficIndex

TRAFFIC_CHECKS = (
    check_delivery.check_sequence_numbers,
    check_delivery.check_deliveries,
    check_delivery.check_confirmations,
    check_delivery.check_handler_overlap,
    check_delivery.check_incarnation_order,
    check_delivery.check_reported_incarnations,
    check_resets.check_notice_count,
    check_resets.check_notice_contents,
    check_resets.check_notice_order,
    check_resets.check_reset_causes,
    check_resets.check_abandoned_deliveries,
    check_calls,
    check_progress.check_link_progress,
    check_progress.check_isolation,
    check_progress.check_delivery_delays,
    check_progress.check_confirmation_delays,
    check_progress.check_connection_states,
    check_progress.check_handshake_durations,
    check_bottleneck.check_connection_outages,
    check_bottleneck.check_backlog_drain,
    check_backpressure.check_queue_limits,
    check_backpressure.check_process_resources,
    check_backpressure.check_send_results,
    check_backpressure.check_send_durations,
    check_backpressure.check_writable_notifications,
)
HISTORY_CHECKS = (
    check_store.check_linearizability,
    check_store.check_request_results,
    check_store.check_monitor_statuses,
    check_store.check_store_indexes,
    check_store.check_availability,
    check_map.check_map_history,
    check_map.check_detection_times,
    check_map.check_state_causes,
    check_map.check_ports,
    check_watches,
    check_pipe_transfers,
    check_replication,
    check_locks,
    check_fences,
    check_control,
    check_dumps,
    check_execution,
)
PRINTED_VIOLATIONS_PER_CHECK = 4


def find_violations(history: History) -> list[Violation]:
    index = TrafficIndex(history)
    violations = [violation for check in TRAFFIC_CHECKS for violation in check(index)]
    return violations + [violation for check in HISTORY_CHECKS for violation in check(history)]


def format_counts(counts: Counter[str]) -> str:
    return ", ".join(f"{name} {count}" for name, count in sorted(counts.items()))


def print_report(history: History) -> bool:
    """Returns whether the history has no violation."""
    violations = find_violations(history)
    print(
        "Faults that took effect:",
        format_counts(Counter(fault.kind for fault in history.faults if fault.is_verified)),
    )
    print("Observed:", format_counts(count_observations(history)))
    for line in check_bottleneck.describe_recovery(history):
        print(line)
    if longest_gap := max(list_write_gaps(history), default=None):
        print("Longest gap in healthy writes:", longest_gap[1])
    if flag_delays := list(measure_flag_delays(history)):
        print("A paused daemon was available to a client for", format_time(max(flag_delays)))
    counts: Counter[str] = Counter()
    for violation in violations:
        counts[violation.check] += 1
        if counts[violation.check] <= PRINTED_VIOLATIONS_PER_CHECK:
            print(f"VIOLATION {violation.check}: {violation.evidence}")
    if violations:
        print("Violations:", format_counts(counts))
        print("Longest gap between a daemon's samples:", format_time(get_longest_sampling_gap(history)))
        for fault in history.faults:
            interval = f"{format_time(fault.start_ns)} to {format_time(fault.end_ns)}"
            print(
                f"  {interval}: {fault.kind} of",
                *fault.nodes,
                *(["with", *fault.peers] if fault.peers else []),
            )
    return not violations
