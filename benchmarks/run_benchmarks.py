#!/usr/bin/env python3
"""Runs the messenger benchmarks and prints each figure beside its target, as a Markdown table.

The runs that a ratio compares alternate, and each ratio is taken within one repetition. A row that fails does
not stop the others, and results.md in the output directory is rewritten after each row.
Exit status: 0 if every target was met, 1 if one was missed, 2 if a run failed or had a violation.
"""

import argparse
import statistics
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import fault_rows
import load_rows
from runner import REPOSITORY_DIRECTORY, BenchmarkError, Figure, Runner, divide

Row = Callable[[Runner], list[Figure]]

DEFAULT_ROWS: dict[str, Row] = {
    "silent": partial(fault_rows.measure_failover, "silent", 300),
    "power-loss": partial(fault_rows.measure_failover, "power-loss", 300),
    "power-loss-leader": partial(fault_rows.measure_failover, "power-loss-leader", 1500),
    "zone-loss": partial(fault_rows.measure_failover, "zone-loss", 1500),
    "zone-link": fault_rows.measure_zone_link,
    "failover": partial(fault_rows.measure_failover, "failover", 80),
    "slow": fault_rows.measure_slow_daemons,
    "storm": partial(fault_rows.measure_storm, "storm"),
    "crash": fault_rows.measure_crash,
    "storm-overlap": fault_rows.measure_overlapping_storms,
    "pause-saturated": fault_rows.measure_saturated_pause,
    "storm-cpu": load_rows.measure_storm_cpu,
    "peak": load_rows.measure_peak,
    "peak-threads": load_rows.measure_peak_threads,
    "mesh-loaded": load_rows.measure_loaded_mesh,
    "max-rate": partial(load_rows.measure_max_rate, ("tcp",), 0.95),
    "idle": load_rows.measure_idle_cost,
    "client-write-4m": load_rows.measure_client_writes,
    "handshake": load_rows.measure_handshakes,
}

ROWS: dict[str, Row] = DEFAULT_ROWS | {
    "storm-rebind": partial(fault_rows.measure_storm, "storm-rebind"),
    "storm-threads": partial(fault_rows.measure_storm, "storm-threads"),
    "storm-full": fault_rows.measure_full_storm,
    "isolation": load_rows.measure_isolation,
    "max-rate-libraries": partial(load_rows.measure_max_rate, ("zeromq", "grpc"), 2),
    "mesh": load_rows.measure_mesh,
    "load-mesh": partial(load_rows.measure_latency_against_load, "mesh"),
    "load-mixed-large": partial(load_rows.measure_latency_against_load, "mixed-large"),
    "load-mixed-small": partial(load_rows.measure_latency_against_load, "mixed-small"),
    "peak-reserve": load_rows.measure_peak_reserve,
    "pause-overload": load_rows.measure_pause_overload,
    "recovery": load_rows.measure_recovery,
    "one-session": load_rows.measure_one_session,
    "handler-thread": load_rows.measure_handler_thread,
    "wakeup-limit": load_rows.measure_wakeup_limit,
}


def repeat_row(
    row: str, runner: Runner, repeat_count: int, first_seed: int | None
) -> tuple[list[list[Figure]], list[str]]:
    """Returns the figures of each repetition that has any, and the error of each run that failed."""
    repetitions, errors = [], []
    for index in range(repeat_count):
        runner.seed = None if first_seed is None else first_seed + index
        try:
            repetitions.append(ROWS[row](runner))
        except (BenchmarkError, OSError) as error:
            errors.append(str(error))
        except (LookupError, TypeError, ValueError) as error:
            errors.append(f"the report of run {runner.run_count} lacks a figure: {error!r}")
    errors += runner.violations
    runner.violations.clear()
    return repetitions, errors


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the machine's steal time and total time. See proc_stat(5)."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[7], sum(ticks)


def format_value(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_line(row: str, samples: tuple[Figure, ...]) -> str:
    """Formats the repetitions of one figure."""
    values = [sample.value for sample in samples]
    met_count = sum(sample.meets_target() for sample in samples)
    target = samples[0].format_target()
    result = "met" if met_count == len(samples) else f"missed in {len(samples) - met_count} of {len(samples)}"
    cells = [
        row,
        samples[0].measure,
        format_value(statistics.median(values)),
        f"{format_value(min(values))} to {format_value(max(values))}",
        target,
        result if target else "",
    ]
    return f"| {' | '.join(cells)} |"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary-directory", type=Path, default=REPOSITORY_DIRECTORY / "build/release/bin")
    parser.add_argument("--workload-directory", type=Path, default=REPOSITORY_DIRECTORY / "workloads")
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY_DIRECTORY / "build/benchmarks")
    parser.add_argument(
        "--rows",
        nargs="+",
        choices=ROWS,
        default=list(DEFAULT_ROWS),
        metavar="ROW",
        help=f"default: {' '.join(DEFAULT_ROWS)}; others: {' '.join(list(ROWS)[len(DEFAULT_ROWS) :])}",
    )
    parser.add_argument("--repeats", type=int, default=1, help="repetitions of each row (default: 1)")
    parser.add_argument(
        "--seed", type=int, help="replaces the seed of every workload, and increases by 1 in each repetition"
    )
    arguments = parser.parse_args()
    if arguments.repeats < 1:
        parser.error(f"--repeats {arguments.repeats} is below 1")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    runner = Runner(arguments.binary_directory, arguments.workload_directory, arguments.output_directory)
    lines = [
        "| Row | Measure | Median | Range | Target | Result |",
        "| --- | --- | ---: | ---: | --- | --- |",
    ]
    exit_status = 0
    for row in arguments.rows:
        start_time = time.monotonic()
        start_steal_ticks, start_ticks = read_cpu_ticks()
        repetitions, errors = repeat_row(row, runner, arguments.repeats, arguments.seed)
        steal_ticks, ticks = read_cpu_ticks()
        steal_percent = 100 * divide(steal_ticks - start_steal_ticks, ticks - start_ticks)
        print(f"{row} took {time.monotonic() - start_time:.0f} s", file=sys.stderr)
        lines += [format_line(row, samples) for samples in zip(*repetitions, strict=True)]
        lines.append(format_line(row, (Figure("steal time, %", steal_percent),)))
        lines += [f"| {row} | {error} | | | | failed |" for error in errors]
        if errors:
            exit_status = 2
        elif not all(figure.meets_target() for figures in repetitions for figure in figures):
            exit_status = max(exit_status, 1)
        (arguments.output_directory / "results.md").write_text("\n".join(lines) + "\n")
    print("\n".join(lines))
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
