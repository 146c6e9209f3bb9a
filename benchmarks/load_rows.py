"""The benchmarks of steady load, overload and connections."""

import re
import statistics

from runner import (
    REPOSITORY_DIRECTORY,
    SEARCH_DURATION_S,
    BenchmarkError,
    Figure,
    Report,
    Runner,
    count_refused,
    divide,
    get_worst_figure,
    remove_tables,
)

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


def measure_storm_cpu(runner: Runner) -> list[Figure]:
    text = remove_tables(runner.read_steady_workload("storm"), r"^\[\[fault\]\]")
    cpu_us = {
        name: runner.run_workload("storm-cpu", text, transport=name)["cpu_us_per_message"]
        for name in ("seqlink", "tcp")
    }
    return [
        *(Figure(f"CPU per message, us, {name}", value) for name, value in cpu_us.items()),
        Figure("CPU per message, ratio to tcp", divide(cpu_us["seqlink"], cpu_us["tcp"]), at_most=1.2),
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
    return compare_designs(runner, "limit_wakeups = true", (1, 2.5))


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
