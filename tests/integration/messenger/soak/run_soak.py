#!/usr/bin/env python3
"""Runs `seqlink bench` and samples the memory and descriptors of its processes.

Writes report.json and samples.csv to the output directory, and prints the range of each quarter of the run.
Exit status: 1 if the run breaks a promise, or if a process's memory or descriptor count grows.
"""

import argparse
import csv
import os
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

SAMPLE_INTERVAL_S = 2
# The allocator keeps the pages of the longest queue so far, so memory rises in rare steps. A leak raises it
# in most intervals. The trend is the median change between intervals, extrapolated to the whole run.
INTERVAL_COUNT = 20
MAX_TRENDS = {"anonymous_kib": 4096, "heap_kib": 512, "descriptor_count": 2}


class Sample(NamedTuple):
    time_s: int
    pid: int
    program: str
    anonymous_kib: int  # Without the mapped history file, which grows by design.
    resident_kib: int
    heap_kib: int  # Allocated and not freed. 0 in a monitor.
    descriptor_count: int


def list_descendants(pid: int) -> list[int]:
    try:
        lists = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children")]
    except OSError:
        return []
    children = [int(child) for text in lists for child in text.split()]
    return children + [descendant for child in children for descendant in list_descendants(child)]


def read_sample(pid: int, time_s: int, heap_directory: Path) -> Sample | None:
    """Returns None if the process has ended."""
    try:
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
        status = {key: value.split() for key, value in (line.split(":", 1) for line in lines)}
        descriptor_count = len(list(Path(f"/proc/{pid}/fd").iterdir()))
        anonymous_kib, resident_kib = int(status["RssAnon"][0]), int(status["VmRSS"][0])
    except (OSError, KeyError):
        return None
    heap_path = heap_directory / str(pid)
    heap_lines = heap_path.read_text().split() if heap_path.exists() else []
    heap_kib = int(heap_lines[-1]) if heap_lines else 0
    return Sample(time_s, pid, status["Name"][0], anonymous_kib, resident_kib, heap_kib, descriptor_count)


def split_evenly(values: list[int], part_count: int) -> list[list[int]]:
    bounds = [len(values) * index // part_count for index in range(part_count + 1)]
    return [values[start:end] for start, end in pairwise(bounds)]


def check_daemon(samples: list[Sample]) -> bool:
    """Prints the median and maximum of each quarter and the trend, and returns whether the trend is flat."""
    is_flat = True
    for field, max_trend in MAX_TRENDS.items():
        values = [getattr(sample, field) for sample in samples]
        medians = [statistics.median_low(part) for part in split_evenly(values, INTERVAL_COUNT)]
        trend = (
            statistics.median_low(later - earlier for earlier, later in pairwise(medians)) * INTERVAL_COUNT
        )
        quarters = " | ".join(
            f"{statistics.median_low(part)} ({max(part)})" for part in split_evenly(values, 4)
        )
        print(f"| {samples[0].pid} | {field} | {quarters} | {trend} |")
        is_flat &= trend <= max_trend
    return is_flat


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program_directory", type=Path, help="with seqlink and heap_sampler.so")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--workload", type=Path, default=Path(__file__).with_name("lock-cycle-soak.toml"))
    arguments = parser.parse_args()
    output_directory: Path = arguments.output_directory
    heap_directory = (output_directory / "heap").resolve()
    heap_directory.mkdir(parents=True)
    command = [arguments.program_directory / "seqlink", "bench", arguments.workload, "--json"]
    environment = os.environ | {
        "LD_PRELOAD": str((arguments.program_directory / "heap_sampler.so").resolve(strict=True)),
        "SEQLINK_HEAP_DIRECTORY": str(heap_directory),
    }

    daemon_samples: dict[int, list[Sample]] = defaultdict(list)
    with (
        (output_directory / "report.json").open("w") as report_file,
        (output_directory / "samples.csv").open("w", buffering=1) as sample_file,
        subprocess.Popen(command, stdout=report_file, env=environment) as bench,
    ):
        writer = csv.writer(sample_file)
        writer.writerow(Sample._fields)
        start_time = time.monotonic()
        while bench.poll() is None:
            for pid in list_descendants(bench.pid):
                if sample := read_sample(pid, round(time.monotonic() - start_time), heap_directory):
                    writer.writerow(sample)
                    if sample.program == "seqlink-load":
                        daemon_samples[pid].append(sample)
            time.sleep(SAMPLE_INTERVAL_S)

    if min(map(len, daemon_samples.values()), default=0) < INTERVAL_COUNT:
        sys.exit(
            f"a daemon has fewer than {INTERVAL_COUNT} samples; seqlink bench returned {bench.returncode}"
        )
    print("| Daemon | Median (maximum) | Quarter 1 | 2 | 3 | 4 | Trend |\n" + "| --- " * 7 + "|")
    growing_pids = [pid for pid, samples in daemon_samples.items() if not check_daemon(samples)]
    print(f"seqlink bench returned {bench.returncode}; daemons that grow: {growing_pids}")
    return 1 if bench.returncode != 0 or growing_pids else 0


if __name__ == "__main__":
    sys.exit(main())
