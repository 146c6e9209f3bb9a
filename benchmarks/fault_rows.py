"""The benchmarks of faults. docs/reference/reports.md defines the keys of a report."""

import math

from runner import Figure, Report, Runner, count_refused, divide, get_worst_figure


def format_fault(fault: Report) -> str:
    return f"{fault['kind']} at {fault['at_s']:g} s"


def get_worst_stream(fault: Report, key: str) -> float:
    """Returns the highest `key` of the streams. Without any it is NaN, which meets no target."""
    return float(max((value for value in fault[key].values() if value is not None), default=math.nan))


def list_guards(report: Report) -> list[Figure]:
    return [
        Figure("false mark-downs", report["false_mark_downs"], at_most=0),
        Figure("false verdicts", report["false_unresponsive"], at_most=0),
        Figure("quiet p99, ms", get_worst_figure(report, "quiet_p99_ms")),
        Figure("CPU per message, us", report["cpu_us_per_message"]),
    ]


def list_recoveries(report: Report, limit_ms: float, restart_limit_ms: float | None = None) -> list[Figure]:
    return [
        Figure(
            f"recovery from {format_fault(fault)}, ms",
            fault["recovery_ms"],
            at_most=restart_limit_ms if fault["kind"] == "restart" else limit_ms,
        )
        for fault in report["faults"]
    ]


def measure_failover(name: str, limit_ms: float, runner: Runner) -> list[Figure]:
    """Measures the main number: the surviving writes' p99 in the worst second of each fault."""
    report = runner.run_workload(name, runner.read_workload(name))
    figures = []
    for fault in report["faults"]:
        label = format_fault(fault)
        figures += [
            Figure(
                f"{label}: worst-second p99, ms",
                get_worst_stream(fault, "surviving_worst_second_p99_ms"),
                at_most=limit_ms,
            ),
            Figure(f"{label}: refused", get_worst_stream(fault, "surviving_refused"), at_most=0),
        ]
    return [*figures, *list_recoveries(report, 10000, 3000), *list_guards(report)]


def measure_zone_link(runner: Runner) -> list[Figure]:
    report = runner.run_workload("zone-link", runner.read_workload("zone-link"))
    (fault,) = report["faults"]
    return [
        Figure(
            "longest wait in the zone that continues, ms",
            get_worst_stream(fault, "surviving_max_ms"),
            at_most=10000,
        ),
        Figure("refused", get_worst_stream(fault, "surviving_refused")),
        *list_guards(report),
    ]


def measure_slow_daemons(runner: Runner) -> list[Figure]:
    report = runner.run_workload("slow", runner.read_workload("slow"))
    quiet_p99_ms = get_worst_figure(report, "quiet_p99_ms")
    figures = []
    for fault in report["faults"]:
        label = format_fault(fault)
        p99_ms = get_worst_stream(fault, "surviving_after_verdict_p99_ms")
        figures += [
            Figure(f"{label}: verdict, ms", fault.get("unresponsive_ms", math.inf), at_most=2000),
            Figure(f"{label}: later p99, ratio to a quiet one", divide(p99_ms, quiet_p99_ms), at_most=2),
        ]
    return [*figures, *list_guards(report)]


def measure_storm(name: str, runner: Runner) -> list[Figure]:
    report = runner.run_workload(name, runner.read_workload(name))
    quiet_p99_ms = get_worst_figure(report, "quiet_p99_ms")
    figures = []
    for fault in report["faults"]:
        label = format_fault(fault)
        p99_ms = get_worst_stream(fault, "surviving_worst_second_p99_ms")
        figures += [
            Figure(f"{label}: worst-second p99, ms", p99_ms),
            Figure(f"{label}: ratio to a quiet p99", divide(p99_ms, quiet_p99_ms), at_most=3),
        ]
    return [
        *figures,
        Figure("refused", count_refused(report), at_most=0),
        *list_recoveries(report, 3000),
        *list_guards(report),
    ]


def measure_crash(runner: Runner) -> list[Figure]:
    report = runner.run_workload("crash", runner.read_workload("crash"))
    worst_ms = max(max(traffic["healthy_p99_ms"]) for traffic in report["timeline"]["traffic"].values())
    return [
        Figure("p99 between healthy daemons, ms", get_worst_figure(report, "healthy_p99_ms"), at_most=5),
        Figure("the same in the worst second, ms", worst_ms),
        Figure("false mark-downs", report["false_mark_downs"], at_most=0),
    ]


def measure_overlapping_storms(runner: Runner) -> list[Figure]:
    report = runner.run_workload("storm-overlap", runner.read_workload("storm-overlap"))
    longest_wait_ms = get_worst_figure(report, "healthy_max_ms")
    return [
        Figure("longest wait between healthy daemons, ms", longest_wait_ms, at_most=1000),
        Figure("refused", count_refused(report)),
    ]


def measure_saturated_pause(runner: Runner) -> list[Figure]:
    report = runner.run_workload("pause-saturated", runner.read_workload("pause-saturated"), cpu_count=2)
    return list_recoveries(report, 6000)


def measure_full_storm(runner: Runner) -> list[Figure]:
    report = runner.run_workload("storm-full", runner.read_workload("storm-full"))
    return [
        *list_recoveries(report, 3000, 5000),
        Figure("cold start, ms", report["cold_start_ms"], at_most=20000),
        Figure("refused", count_refused(report)),
    ]
