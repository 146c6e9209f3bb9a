"""The cluster map: one history of epochs, and the bounds of docs/concepts/failure-detection.md."""

from collections.abc import Iterator

from history import NEVER, SECOND, Event, History, Violation, format_time

DETECTION_LIMIT_NS = 10 * SECOND
RETIREMENT_DELAY_NS = 60 * SECOND
STALL_THRESHOLD_NS = 10 * SECOND
# A status or a map sample may take this long to appear.
REPORT_TOLERANCE_NS = 3 * SECOND
SILENCING_FAULT_KINDS = (
    *("kill", "shutdown", "wipe", "rollback", "clock_step", "second_process", "pause", "isolation"),
    *("partition", "one_way_partition", "refusal", "socket_destruction"),
)


def list_samples(history: History, name: str) -> Iterator[tuple[Event, Event]]:
    """Yields each of the observer's reads of the map, with the entry of `name`."""
    for sample in history.find_events("map"):
        yield from ((sample, entry) for entry in sample["daemons"] if entry["name"] == name)


def is_leader_stable(history: History, start_ns: int, end_ns: int) -> bool:
    """A change of leader restarts the timers, and a new leader first waits to hear from the daemons."""
    terms = {
        status["term"]
        for status in history.find_events("monitor_status")
        if start_ns - DETECTION_LIMIT_NS < status["time_ns"] < end_ns
    }
    return len(terms) <= 1


def check_map_history(history: History) -> Iterator[Violation]:
    """Every process sees the same map at an epoch, and neither epochs nor incarnations decrease."""
    maps_by_epoch: dict[int, dict[str, Event]] = {}
    for process in history.processes.values():
        entries: dict[str, Event] = {}
        epoch = 0
        for event in process.find_events("map", "map_change"):
            changes = {entry["name"]: entry for entry in event["daemons"]}
            if event["epoch"] < epoch or any(
                entry["incarnation"] < entries.get(name, entry)["incarnation"]
                for name, entry in changes.items()
            ):
                yield Violation("map_regressed", f"{process}: {event} follows epoch {epoch} with {entries}")
            entries, epoch = entries | changes, event["epoch"]
            if maps_by_epoch.setdefault(epoch, entries) != entries:
                yield Violation(
                    "map_diverged", f"{process} at epoch {epoch}: {entries}, not {maps_by_epoch[epoch]}"
                )


def check_detection_times(history: History) -> Iterator[Violation]:
    """A killed, paused or isolated daemon is down within 10 s. A blocked handler shows as stalled."""
    for fault, name in [(each, node) for each in history.faults for node in each.nodes]:
        if fault.kind in ("kill", "pause", "isolation"):
            starts = [process.start_ns for process in history.list_daemons() if process.name == name]
            end_ns = min([fault.end_ns, *(start_ns for start_ns in starts if start_ns > fault.start_ns)])
            deadline_ns = fault.start_ns + DETECTION_LIMIT_NS
        elif fault.kind == "handler_block":
            end_ns, deadline_ns = (
                fault.end_ns - SECOND,
                fault.start_ns + STALL_THRESHOLD_NS + REPORT_TOLERANCE_NS,
            )
        else:
            continue
        for sample, entry in list_samples(history, name):
            is_due = deadline_ns < sample["start_ns"] and sample["time_ns"] < end_ns
            is_detected = entry["is_stalled"] if fault.kind == "handler_block" else entry["state"] != "up"
            if is_due and not is_detected:
                if is_leader_stable(history, fault.start_ns, sample["time_ns"]):
                    yield Violation(
                        "late_detection", f"{fault}: {entry} at {format_time(sample['start_ns'])}"
                    )
                break


def has_cause(history: History, entry: Event, time_ns: int, last_up_ns: int) -> bool:
    name = entry["name"]
    if entry["cause"] == "down_timeout":
        return time_ns - last_up_ns >= RETIREMENT_DELAY_NS
    if entry["cause"] == "shutdown":
        processes = [process for process in history.list_daemons() if process.name == name]
        return any(
            event["time_ns"] < time_ns for process in processes for event in process.find_events("stopping")
        )
    if entry["cause"] == "administrator":
        faults = history.find_faults(name, "mark_down" if entry["state"] == "down" else "retirement")
    else:
        # A daemon that is cut only from the monitors stays up.
        faults = history.find_faults(name, *SILENCING_FAULT_KINDS)
        faults = [
            fault for fault in faults if not fault.peers or set(fault.peers) - set(history.monitor_names)
        ]
    return any(
        fault.start_ns < time_ns and last_up_ns < fault.end_ns + DETECTION_LIMIT_NS for fault in faults
    )


def check_state_causes(history: History) -> Iterator[Violation]:
    """No healthy daemon goes down, none is retired early, and all are up after the faults."""
    for name in history.node_names:
        last_up_ns, state_epoch = 0, NEVER
        final_entry = None
        for sample, entry in list_samples(history, name):
            if entry["state"] == "up":
                last_up_ns = sample["start_ns"]
            elif entry["state_epoch"] != state_epoch and not has_cause(
                history, entry, sample["time_ns"], last_up_ns
            ):
                yield Violation("state_without_cause", f"{entry} at {format_time(sample['time_ns'])}")
            state_epoch = entry["state_epoch"]
            final_entry = entry if sample["time_ns"] < history.shutdown_ns else final_entry
        if final_entry and (final_entry["state"] != "up" or final_entry["is_stalled"]):
            yield Violation("daemon_not_recovered", str(final_entry))


def check_ports(history: History) -> Iterator[Violation]:
    """Only a rebind changes a process's port. A mark-down does not."""
    for process in history.list_daemons():
        ports = {sample["port"] for sample in process.find_events("sample")}
        if len(ports) > 1 and not history.find_faults(process.name, "rebind"):
            yield Violation("port_changed", f"{process} listened on ports {sorted(ports)}")
