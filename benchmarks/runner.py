"""Runs one benchmark program, and holds a measured figure with its target."""

import json
import math
import os
import re
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

REPOSITORY_DIRECTORY = Path(__file__).resolve().parent.parent

# Replace the duration_s of workloads without faults. A rate search makes about six runs.
STEADY_DURATION_S = 5
SEARCH_DURATION_S = 3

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
    # Runs that violated a promise. Their figures are still reported.
    violations: list[str] = field(default_factory=list)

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
        if exit_status not in (0, 1):
            raise BenchmarkError(f"seqlink bench exited with {exit_status}; see {log_path} and {report_path}")
        if exit_status == 1 and transport == "seqlink":
            self.violations.append(f"a promise was violated; see {report_path}")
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
