#!/usr/bin/env python3
"""Usage: sample_machine.py DURATION_S >>samples.jsonl

Run it on each machine of a `seqlink bench` run, for print_time_table.py. It prints one JSON line a second:
the machine's CPU ticks and TCP counters, and how long its threads have run and waited for a CPU, by name.
Every fifth line also has the round-trip times and unsent bytes of the TCP connections.
"""

import glob
import json
import os
import re
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

SOCKET_SAMPLE_PERIOD = 5


def read_thread_times() -> dict[Path, tuple[str, int, int]]:
    """Returns each thread's name, and its running and runnable nanoseconds."""
    times = {}
    # Unlike Path.glob, glob.iglob skips a directory that disappears during the scan.
    for path in map(Path, glob.iglob("/proc/[0-9]*/task/*")):
        try:
            running_ns, runnable_ns, _ = map(int, (path / "schedstat").read_text().split())
            times[path] = (path / "comm").read_text().strip(), running_ns, runnable_ns
        except (OSError, ValueError):  # The thread has ended.
            continue
    return times


def read_tcp_counters() -> dict[str, int]:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split()[1:] for line in lines if line.startswith("Tcp:"))
    return {name: int(values[names.index(name)]) for name in ("OutSegs", "RetransSegs")}


def summarize_sockets() -> dict[str, float]:
    output = subprocess.check_output(["ss", "-Htin", "state", "established"], text=True)
    round_trips_ms = sorted(map(float, re.findall(r"\brtt:([0-9.]+)", output))) or [0.0]
    return {
        "median_rtt_ms": round_trips_ms[len(round_trips_ms) // 2],
        "unsent_bytes": sum(map(int, re.findall(r"\bnotsent:([0-9]+)", output))),
    }


def main() -> None:
    os.nice(-10)
    previous_times = read_thread_times()
    for index in range(int(sys.argv[1])):
        time.sleep(1 - time.time() % 1)
        sample: dict[str, object] = {
            "unix_s": round(time.time(), 2),
            "ticks": [int(field) for field in Path("/proc/stat").read_text().split()[1:9]],
            "tcp": read_tcp_counters(),
        }
        times = read_thread_times()
        totals_ms: defaultdict[str, list[float]] = defaultdict(lambda: [0.0, 0.0])
        for path, (name, running_ns, runnable_ns) in times.items():
            _, previous_running_ns, previous_runnable_ns = previous_times.get(path, (name, 0, 0))
            totals_ms[name][0] += (running_ns - previous_running_ns) / 1e6
            totals_ms[name][1] += (runnable_ns - previous_runnable_ns) / 1e6
        previous_times = times
        sample["threads_ms"] = {
            name: [round(value) for value in total] for name, total in totals_ms.items() if sum(total) >= 2
        }
        if index % SOCKET_SAMPLE_PERIOD == 0:
            sample["sockets"] = summarize_sockets()
        print(json.dumps(sample, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
