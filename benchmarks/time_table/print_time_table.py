#!/usr/bin/env python3
"""Usage: print_time_table.py PRINT_PHASE_EVENTS FAULTS_FILE MACHINE_DIRECTORY...

Prints where the time of a run on several machines went. Each directory has that machine's `history/`, and the
output of sample_machine.py as `samples.jsonl.xz`. A machine has finished a phase when each session that its
affected daemons connect in that phase has connected once and replayed its backlog.
"""

import json
import lzma
import statistics
import subprocess
import sys
from collections import Counter
from pathlib import Path
from typing import Any

Sample = dict[str, Any]
TICK_GROUPS = {"user": (0, 1), "kernel": (2, 5, 6), "disk": (4,), "idle": (3,), "steal": (7,)}


def measure_machine(samples: list[Sample], start_s: float, end_s: float) -> dict[str, float]:
    """Returns the figures of the whole seconds that overlap the interval."""
    selected = [sample for sample in samples if start_s - 1 < sample["unix_s"] < end_s + 1]
    if len(selected) < 2:
        return {}
    first, last = selected[0], selected[-1]
    duration_s = last["unix_s"] - first["unix_s"]
    ticks = [after - before for before, after in zip(first["ticks"], last["ticks"], strict=True)]
    figures = {
        f"{name} %": 100 * sum(ticks[index] for index in indexes) / sum(ticks)
        for name, indexes in TICK_GROUPS.items()
    }
    for name in ("OutSegs", "RetransSegs"):
        figures[f"{name}/s"] = (last["tcp"][name] - first["tcp"][name]) / duration_s
    for sample in selected[1:]:
        for name, times_ms in sample["threads_ms"].items():
            for state, time_ms in zip(("running", "runnable"), times_ms, strict=True):
                key = f"{name.split('/')[0]} {state}"
                figures[key] = figures.get(key, 0) + time_ms / 1000 / duration_s
    if sockets := [sample["sockets"] for sample in selected if "sockets" in sample]:
        figures["rtt ms"] = max(entry["median_rtt_ms"] for entry in sockets)
        figures["unsent MB"] = max(entry["unsent_bytes"] for entry in sockets) / 1e6
    return figures


def print_medians(label: str, machines: list[dict[str, float]]) -> None:
    machines = [figures for figures in machines if figures]
    names = sorted({name for figures in machines for name in figures})
    medians = {name: statistics.median(figures.get(name, 0) for figures in machines) for name in names}
    print(f"  {label}:", ", ".join(f"{name} {value:.2f}" for name, value in medians.items() if value >= 0.04))


def print_phase(
    kind: str, start_s: float, ends: dict[int, tuple[float, int]], samples: dict[int, list[Sample]]
) -> None:
    """`ends` has each machine's time to finish, and the machine at the other end of its last session."""
    order = sorted(ends, key=ends.__getitem__)
    half_s, most_s, last_s = (ends[order[(len(order) - 1) * tenths // 10]][0] for tenths in (5, 9, 10))
    print(f"{kind}: {len(order)} machines; half {half_s:.1f} s, 90% {most_s:.1f} s, last {last_s:.1f} s")
    print_medians(
        "up to the 90%", [measure_machine(samples[host], start_s, start_s + most_s) for host in order]
    )
    slower_half = order[len(order) // 2 :]
    for peer_host, count in Counter(ends[host][1] for host in slower_half).most_common(2):
        figures = measure_machine(samples[peer_host], start_s, start_s + last_s)
        print_medians(
            f"host {peer_host}, the last peer of {count} of the slower {len(slower_half)}", [figures]
        )
    print_medians(
        f"host {order[-1]}, the last", [measure_machine(samples[order[-1]], start_s, start_s + last_s)]
    )


def main() -> None:
    directories = [Path(argument) for argument in sys.argv[3:]]
    command = [*sys.argv[1:3], *(str(directory / "history") for directory in directories)]
    rows: dict[str, list[list[str]]] = {"fault": [], "connected": []}
    for line in subprocess.check_output(command, text=True).splitlines():
        kind, *fields = line.split()
        rows.setdefault(kind, []).append(fields)
    hosts = {int(daemon): int(row[0]) for row in rows["host"] for daemon in row[1:]}
    samples = {}
    for directory in directories:
        host_index = int(next(directory.glob("history/manifest-*.json")).stem.removeprefix("manifest-"))
        if host_index in hosts.values():
            lines = lzma.decompress((directory / "samples.jsonl.xz").read_bytes()).splitlines()
            samples[host_index] = [json.loads(line) for line in lines]

    load_start_s, duration_s = map(float, rows["run"][0])
    first_process_s = min(float(row[1]) for row in rows["process"])
    phases = [("cold_start", first_process_s, first_process_s, set(hosts))]
    phases += [
        (row[0], float(row[1]), float(row[2]), set(map(int, row[3:]))) for row in rows["fault"] if row[3:]
    ]
    next_starts_s = [phase[1] for phase in phases[1:]] + [load_start_s + duration_s]

    quiet = {host: measure_machine(samples[host], load_start_s, next_starts_s[0] - 1) for host in samples}
    print("load before the first fault")
    print_medians("all", list(quiet.values()))
    for host in sorted(quiet, key=lambda host: -quiet[host].get("rtt ms", 0))[:4]:
        print_medians(f"host {host}", [quiet[host]])
    print("  round-trip times:", sorted(round(figures.get("rtt ms", 0)) for figures in quiet.values()))

    connections = sorted((float(row[2]), int(row[0]), int(row[1])) for row in rows["connected"])
    for (kind, _, start_s, targets), next_start_s in zip(phases, next_starts_s, strict=True):
        sessions = set()
        ends = {}
        for time_s, daemon, peer in connections:
            if start_s <= time_s < next_start_s and daemon in targets and (daemon, peer) not in sessions:
                sessions.add((daemon, peer))
                ends[hosts[daemon]] = (time_s - start_s, hosts[peer])
        if ends:
            print_phase(f"{kind}, {len(sessions)} session ends", start_s, ends, samples)


if __name__ == "__main__":
    main()
