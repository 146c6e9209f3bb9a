#!/usr/bin/env python3
"""Runs the messenger benchmarks and prints each figure beside its target, as a Markdown table.

The runs that a ratio compares alternate, and each ratio is taken within one repetition. A row that fails does
not stop the others, and results.md in the output directory is rewritten after each row.
Exit status: 0 if every target was met, 1 if one was missed, 2 if a run failed or had a violation.
"""

import argparse
import json
import math
import os
import re
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

REPOSITORY_DIRECTORY = Path(__file__).resolve().parent.parent

# Replace the duration_s of workloads without faults. A rate search makes about six runs.
STEADY_DURATION_S = 5
SEARCH_DURATION_S = 3

ONE_SESSION_WORKLOAD = """\
name = "one-session"
seed = 1
warmup_s = 1
duration_s = 5

[cluster]
daemons = 2
peers_per_daemon = 1

[[traffic]]
name = "recovery"
pattern = "request_reply"
concurrency = 8
sources = 1
sizes = [[4194304, 100]]
channel = 1
"""

Report = dict[str, Any]


class BenchmarkError(Exception):
    """A run failed, so its figures do not count."""


@dataclass(frozen=True)
class Figure:
    """One measured value. A figure with no limit only provides context."""

    measure: str
    value: float
    at_most: float | None = None
    at_least: float | None = None

    def format_target(self) -> str:
        if self.at_most is not None:
            return f"at most {self.at_most:g}"
        return "" if self.at_least is None else f"at least {self.at_least:g}"

    def meets_target(self) -> bool:
        return (self.at_most is None or self.value <= self.at_most) and (
            self.at_least is None or self.value >= self.at_least
        )


@dataclass
class Runner:
    """Runs `seqlink bench`, and keeps each workload file and report in output_directory."""

    binary_directory: Path
    workload_directory: Path
    output_directory: Path
    seed: int | None = None
    run_count: int = 0

    def read_workload(self, name: str) -> str:
        return (self.workload_directory / f"{name}.toml").read_text()

    def read_steady_workload(self, name: str, duration_s: int = STEADY_DURATION_S) -> str:
        return re.sub(
            r"(?m)^duration_s = .*", f"duration_s = {duration_s}", self.read_workload(name), count=1
        )

    def run_program(self, label: str, *command: str | Path) -> subprocess.CompletedProcess[str]:
        self.run_count += 1
        environment = os.environ | {"SEQLINK_BUILD_DIRECTORY": str(self.binary_directory.parent)}
        result = subprocess.run(command, stdout=subprocess.PIPE, text=True, env=environment, check=False)
        (self.output_directory / f"{self.run_count:03}-{label}.txt").write_text(result.stdout)
        return result

    def run_workload(
        self, label: str, text: str, *options: str, transport: str = "seqlink", cpu_count: int | None = None
    ) -> Report:
        self.run_count += 1
        workload_path = self.output_directory / f"{self.run_count:03}-{label}-{transport}.toml"
        workload_path.write_text(text)
        command = [str(self.binary_directory / "seqlink"), "bench", str(workload_path), "--json", *options]
        if transport != "seqlink":
            command += ["--transport", transport, "--monitors", "0"]
        if self.seed is not None:
            command += ["--seed", str(self.seed)]
        if cpu_count is not None:
            cpus = sorted(os.sched_getaffinity(0))[:cpu_count]
            command = ["taskset", "--cpu-list", ",".join(map(str, cpus)), *command]
        print(" ".join(command), file=sys.stderr)
        report_path = workload_path.with_suffix(".json")
        log_path = workload_path.with_suffix(".log")
        with report_path.open("w") as report_file, log_path.open("w") as log_file:
            exit_status = subprocess.run(command, stdout=report_file, stderr=log_file, check=False).returncode
        # Status 1 is a violated promise, such as a stall under overload. Only seqlink makes promises.
        if exit_status != 0 and (transport == "seqlink" or exit_status != 1):
            raise BenchmarkError(f"seqlink bench exited with {exit_status}; see {log_path} and {report_path}")
        report: Report = json.loads(report_path.read_text())
        for fault in report["faults"]:
            if fault["targets"] == 0 or not fault["recovered"]:
                raise BenchmarkError(
                    f"the {fault['kind']} fault had no target or no recovery; see {report_path}"
                )
        return report


def remove_tables(text: str, pattern: str) -> str:
    """Returns the TOML `text` without the tables in which the regular expression `pattern` matches."""
    tables = re.split(r"(?m)^(?=\[)", text)
    kept_tables = [tables[0]] + [table for table in tables[1:] if not re.search(pattern, table)]
    if len(kept_tables) == len(tables):
        raise BenchmarkError(f"no table of the workload matches {pattern}")
    return "".join(kept_tables)


def divide(numerator: float, denominator: float) -> float:
    """Returns NaN, which meets no target, if `denominator` is 0."""
    return numerator / denominator if denominator else math.nan


def count_refused(report: Report) -> int:
    return sum(traffic["refused"] for traffic in report["traffic"].values())


def get_worst_figure(report: Report, key: str) -> float:
    return float(max(traffic[key] for traffic in report["traffic"].values()))


def list_recoveries(report: Report, limit_ms: float, restart_limit_ms: float | None = None) -> list[Figure]:
    return [
        Figure(
            f"recovery from {fault['kind']} at {fault['at_s']:g} s, ms",
            fault["recovery_ms"],
            at_most=restart_limit_ms if fault["kind"] == "restart" else limit_ms,
        )
        for fault in report["faults"]
    ]


def measure_storm(name: str, limit_ms: float, runner: Runner) -> list[Figure]:
    report = runner.run_workload(name, runner.read_workload(name))
    other_faults = [fault for fault in report["faults"] if not fault["kind"].endswith("_reset")]
    other_p99_ms = max(max(fault["worst_second_p99_ms"].values()) for fault in other_faults)
    return [
        Figure(
            "worst-second p99 of the worst stream, ms",
            get_worst_figure(report, "worst_second_p99_ms"),
            at_most=limit_ms,
        ),
        Figure("the same in the faults without a reset, ms", other_p99_ms, at_most=limit_ms / 2),
        Figure("refused", count_refused(report), at_most=0),
        *list_recoveries(report, 3000),
    ]


def measure_storm_cpu(runner: Runner) -> list[Figure]:
    text = remove_tables(runner.read_steady_workload("storm"), r"^\[\[fault\]\]")
    cpu_us = {
        name: runner.run_workload("storm-cpu", text, transport=name)["cpu_us_per_message"]
        for name in ("seqlink", "tcp")
    }
    return [
        *(Figure(f"CPU per message, us, {name}", value) for name, value in cpu_us.items()),
        Figure("CPU per message, ratio to tcp", divide(cpu_us["seqlink"], cpu_us["tcp"]), at_most=1.1),
    ]


def measure_failover(runner: Runner) -> list[Figure]:
    report = runner.run_workload("failover", runner.read_workload("failover"))
    detection_ms = max(fault.get("detection_ms", math.inf) for fault in report["faults"])
    return [
        Figure("worst-second p99, ms", get_worst_figure(report, "worst_second_p99_ms"), at_most=100),
        Figure("slowest detection, ms", detection_ms, at_most=100),
    ]


def measure_crash(runner: Runner) -> list[Figure]:
    report = runner.run_workload("crash", runner.read_workload("crash"))
    worst_ms = max(max(traffic["healthy_p99_ms"]) for traffic in report["timeline"]["traffic"].values())
    return [
        Figure("p99 between healthy daemons, ms", get_worst_figure(report, "healthy_p99_ms"), at_most=5),
        Figure("the same in the worst second, ms", worst_ms),
        Figure("false mark-downs", report["false_mark_downs"], at_most=0),
    ]


def measure_client_writes(runner: Runner) -> list[Figure]:
    figures = []
    for rate_scale in ("0.5", "1", "3"):
        report = runner.run_workload(
            "client-write-4m", runner.read_workload("client-write-4m"), "--rate-scale", rate_scale
        )
        counts = report["timeline"]["traffic"]["writes"]["completed"]
        rates = [statistics.mean(counts[start : start + 5]) for start in range(0, len(counts), 5)]
        writes = report["traffic"]["writes"]
        prefix = f"rate x {rate_scale}:"
        figures += [
            Figure(f"{prefix} writes/s, worst 5 s", min(rates)),
            Figure(f"{prefix} writes/s, best 5 s", max(rates)),
            Figure(f"{prefix} refused, %", 100 * divide(writes["refused"], writes["refused"] + sum(counts))),
            Figure(f"{prefix} worst 5 s, ratio to the best", divide(min(rates), max(rates)), at_least=0.8),
            Figure(f"{prefix} admitted p99, ms", get_worst_figure(report, "admitted_p99_ms"), at_most=2000),
            Figure(f"{prefix} false mark-downs", report["false_mark_downs"], at_most=0),
        ]
    return figures


def measure_overlapping_storms(runner: Runner) -> list[Figure]:
    report = runner.run_workload("storm-overlap", runner.read_workload("storm-overlap"))
    longest_wait_ms = get_worst_figure(report, "healthy_max_ms")
    return [Figure("longest wait between healthy daemons, ms", longest_wait_ms, at_most=1000)]


def measure_saturated_pause(runner: Runner) -> list[Figure]:
    report = runner.run_workload("pause-saturated", runner.read_workload("pause-saturated"), cpu_count=2)
    return list_recoveries(report, 6000)


def measure_full_storm(runner: Runner) -> list[Figure]:
    report = runner.run_workload("storm-full", runner.read_workload("storm-full"))
    return [
        *list_recoveries(report, 3000, 5000),
        Figure("cold start, ms", report["cold_start_ms"], at_most=20000),
    ]


def find_max_rate(runner: Runner, name: str, transport: str) -> Report:
    text = runner.read_steady_workload(name, SEARCH_DURATION_S)
    return runner.run_workload(
        f"{name}-max-rate", text, "--find-max-rate", "--rate-scale", "2", transport=transport
    )


def measure_latency_against_load(name: str, runner: Runner) -> list[Figure]:
    """Compares the p99 of three transports at fractions of the maximum rate of tcp."""
    text = runner.read_steady_workload(name)
    maximum = find_max_rate(runner, name, "tcp")
    figures = [Figure("maximum messages/s, tcp", maximum["messages_per_s"])]
    for percent in (20, 40, 60, 80):
        rate_scale = str(maximum["rate_scale"] * percent / 100)
        p99_ms = {}
        for transport in ("seqlink", "tcp", "zeromq"):
            report = runner.run_workload(name, text, "--rate-scale", rate_scale, transport=transport)
            p99_ms[transport] = get_worst_figure(report, "p99_ms")
        measure = f"p99 at {percent}%"
        figures += [
            *(Figure(f"{measure}, ms, {transport}", value) for transport, value in p99_ms.items()),
            Figure(f"{measure}, ratio to tcp", divide(p99_ms["seqlink"], p99_ms["tcp"]), at_most=2),
            Figure(f"{measure}, ratio to ZeroMQ", divide(p99_ms["seqlink"], p99_ms["zeromq"]), at_most=1),
        ]
    return figures


def measure_max_rate(alternatives: tuple[str, ...], min_ratio: float, runner: Runner) -> list[Figure]:
    rates = {
        transport: find_max_rate(runner, "mesh", transport)["messages_per_s"]
        for transport in ("seqlink", *alternatives)
    }
    return [
        *(Figure(f"messages/s, {transport}", rate) for transport, rate in rates.items()),
        *(
            Figure(f"ratio to {transport}", divide(rates["seqlink"], rates[transport]), at_least=min_ratio)
            for transport in alternatives
        ),
    ]


def measure_loaded_mesh(runner: Runner) -> list[Figure]:
    text = runner.read_steady_workload("mesh")
    p99_ms = {
        name: get_worst_figure(
            runner.run_workload("mesh-loaded", text, "--rate-scale", "2.4", transport=name), "p99_ms"
        )
        for name in ("seqlink", "tcp")
    }
    return [
        *(Figure(f"p99 at 2.4 times the rate, ms, {name}", value) for name, value in p99_ms.items()),
        Figure("p99, ratio to tcp", divide(p99_ms["seqlink"], p99_ms["tcp"]), at_most=2),
    ]


def measure_idle_cost(runner: Runner) -> list[Figure]:
    report = runner.run_workload("idle", runner.read_steady_workload("mesh", 1), "--idle-time", "10")
    return [Figure("% of a core, with 200 sessions", 100 * report["idle_cores_per_daemon"], at_most=0.1)]


def measure_mesh(runner: Runner) -> list[Figure]:
    text = runner.read_steady_workload("mesh")
    reports = {
        name: runner.run_workload("mesh", text, transport=name) for name in ("seqlink", "tcp", "zeromq")
    }
    p99_ms = {name: report["traffic"]["replication"]["p99_ms"] for name, report in reports.items()}
    cpu_us = {name: report["cpu_us_per_message"] for name, report in reports.items()}
    return [
        *(Figure(f"p99, ms, {name}", value) for name, value in p99_ms.items()),
        Figure("p99, ratio to ZeroMQ", divide(p99_ms["seqlink"], p99_ms["zeromq"]), at_most=0.5),
        *(Figure(f"CPU per message, us, {name}", value) for name, value in cpu_us.items()),
        Figure("CPU per message, ratio to tcp", divide(cpu_us["seqlink"], cpu_us["tcp"]), at_most=1.2),
    ]


def measure_peak(runner: Runner) -> list[Figure]:
    report = runner.run_workload("peak", runner.read_steady_workload("peak"))
    return [
        Figure("messages/s delivered to the hottest daemon", report["hottest_daemon_messages_per_s"]),
        Figure("cores of the hottest daemon", report["hottest_daemon_cores"], at_most=1.2),
        Figure("p99, ms", report["traffic"]["peak"]["p99_ms"], at_most=2),
        Figure("refused", count_refused(report), at_most=0),
    ]


def measure_peak_reserve(runner: Runner) -> list[Figure]:
    report = runner.run_workload("peak-reserve", runner.read_steady_workload("peak"), "--rate-scale", "4")
    return [
        Figure("messages/s delivered to the hottest daemon", report["hottest_daemon_messages_per_s"]),
        Figure("cores of the hottest daemon", report["hottest_daemon_cores"]),
        Figure("p99, ms", report["traffic"]["peak"]["p99_ms"], at_most=5),
        Figure("refused", count_refused(report), at_most=0),
    ]


def measure_peak_threads(runner: Runner) -> list[Figure]:
    text = f"{runner.read_steady_workload('peak')}\n[application]\nsender_threads = 4\n"
    report = runner.run_workload("peak-threads", text)
    reserve_report = runner.run_workload("peak-threads", text, "--rate-scale", "4")
    return [
        Figure("cores of the hottest daemon", report["hottest_daemon_cores"], at_most=1.2),
        Figure("p99 at 4 times the rate, ms", get_worst_figure(reserve_report, "p99_ms"), at_most=2),
    ]


def compare_replication(
    runner: Runner, name: str, key: str, pattern: str, removed: str, limit: float
) -> list[Figure]:
    """Compares `key` of the replication stream with a run without the tables that match `pattern`."""
    text = runner.read_workload(name)
    value = runner.run_workload(name, text)["traffic"]["replication"][key]
    control = runner.run_workload(f"{name}-control", remove_tables(text, pattern))["traffic"]["replication"][
        key
    ]
    return [
        Figure(f"replication {key}", value),
        Figure(f"replication {key} with no {removed}", control),
        Figure(f"ratio to the run with no {removed}", divide(value, control), at_most=limit),
    ]


def measure_pause_overload(runner: Runner) -> list[Figure]:
    return compare_replication(runner, "pause-overload", "healthy_p99_ms", r"^\[\[fault\]\]", "faults", 2)


def measure_recovery(runner: Runner) -> list[Figure]:
    return compare_replication(runner, "recovery", "p99_ms", r'name = "recovery"', "recovery traffic", 3)


def measure_one_session(runner: Runner) -> list[Figure]:
    report = runner.run_workload("one-session", ONE_SESSION_WORKLOAD)
    return [Figure("encrypted 4 MiB messages, GB/s", report["payload_bytes_per_s"] / 1e9, at_least=1)]


def compare_designs(runner: Runner, setting: str, rate_scales: tuple[float, ...]) -> list[Figure]:
    """Runs `mesh` with the defaults and with the [application] line `setting`."""
    text = runner.read_steady_workload("mesh")
    designs = {"default": text, setting: f"{text}\n[application]\n{setting}\n"}
    figures = []
    for rate_scale in rate_scales:
        for name, design_text in designs.items():
            report = runner.run_workload("design", design_text, "--rate-scale", str(rate_scale))
            figures += [
                Figure(f"rate x {rate_scale:g}, {name}: p99, ms", report["traffic"]["replication"]["p99_ms"]),
                Figure(f"rate x {rate_scale:g}, {name}: CPU per message, us", report["cpu_us_per_message"]),
            ]
    return figures


def measure_handler_thread(runner: Runner) -> list[Figure]:
    return compare_designs(runner, "separate_handler_thread = true", (1,))


def measure_wakeup_limit(runner: Runner) -> list[Figure]:
    return compare_designs(runner, "limit_wakeups = false", (1, 2.5))


def measure_handshakes(runner: Runner) -> list[Figure]:
    result = runner.run_program("handshake", runner.binary_directory / "seqlink-handshake-benchmark")
    medians = re.findall(r"(?m)^(.+?) +(\d+) MiB overwritten: median (\d+) us$", result.stdout)
    if result.returncode != 0 or not medians:
        raise BenchmarkError(f"the benchmark exited with {result.returncode} after {len(medians)} figures")
    return [
        Figure(f"{design}, {mib} MiB overwritten, us", int(us), at_most=200 if design == "resumed" else None)
        for design, mib, us in medians
    ]


def measure_isolation(runner: Runner) -> list[Figure]:
    """The figures of each case are in the run's file in the output directory."""
    result = runner.run_program(
        "isolation", REPOSITORY_DIRECTORY / "benchmarks/messenger/isolation/run_matrix.sh"
    )
    cases = re.findall(r"(?m)^(PASS|MISS) .*; (\d+) violations$", result.stdout)
    miss_count = sum(verdict == "MISS" for verdict, _ in cases)
    violation_count = sum(int(count) for _, count in cases)
    # xargs exits with 123 if a case did with 1, which is a miss.
    if not cases or violation_count > 0 or result.returncode != (123 if miss_count > 0 else 0):
        raise BenchmarkError(
            f"the matrix exited with {result.returncode}: {len(cases)} cases, {violation_count} violations"
        )
    return [Figure("cases", len(cases)), Figure("cases that missed their target", miss_count, at_most=0)]


Row = Callable[[Runner], list[Figure]]

DEFAULT_ROWS: dict[str, Row] = {
    "storm": partial(measure_storm, "storm", 8),
    "storm-rebind": partial(measure_storm, "storm-rebind", 8),
    "storm-threads": partial(measure_storm, "storm-threads", 10),
    "failover": measure_failover,
    "crash": measure_crash,
    "storm-overlap": measure_overlapping_storms,
    "pause-saturated": measure_saturated_pause,
    "storm-cpu": measure_storm_cpu,
    "peak": measure_peak,
    "peak-threads": measure_peak_threads,
    "mesh-loaded": measure_loaded_mesh,
    "max-rate": partial(measure_max_rate, ("tcp",), 0.95),
    "idle": measure_idle_cost,
    "client-write-4m": measure_client_writes,
    "handshake": measure_handshakes,
}

ROWS: dict[str, Row] = DEFAULT_ROWS | {
    "storm-full": measure_full_storm,
    "isolation": measure_isolation,
    "max-rate-libraries": partial(measure_max_rate, ("zeromq", "grpc"), 2),
    "mesh": measure_mesh,
    "load-mesh": partial(measure_latency_against_load, "mesh"),
    "load-mixed-large": partial(measure_latency_against_load, "mixed-large"),
    "load-mixed-small": partial(measure_latency_against_load, "mixed-small"),
    "peak-reserve": measure_peak_reserve,
    "pause-overload": measure_pause_overload,
    "recovery": measure_recovery,
    "one-session": measure_one_session,
    "handler-thread": measure_handler_thread,
    "wakeup-limit": measure_wakeup_limit,
}


def repeat_row(
    row: str, runner: Runner, repeat_count: int, first_seed: int | None
) -> tuple[list[list[Figure]], list[str]]:
    """Returns the figures of each repetition that succeeded, and the error of each that failed."""
    repetitions, errors = [], []
    for index in range(repeat_count):
        runner.seed = None if first_seed is None else first_seed + index
        try:
            repetitions.append(ROWS[row](runner))
        except (BenchmarkError, OSError) as error:
            errors.append(str(error))
        except (LookupError, TypeError, ValueError) as error:
            errors.append(f"the report of run {runner.run_count} lacks a figure: {error!r}")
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
