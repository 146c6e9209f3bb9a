#!/usr/bin/python3
"""Times the C API and the C++ API alternately, and prints a Markdown table of medians."""

import argparse
import contextlib
import statistics
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

BINARY_DIRECTORY = Path(__file__).parents[2] / "build/release/bin"
BENCHMARK = BINARY_DIRECTORY / "c_api_benchmark"
# Operation, size in bytes, and operations in flight.
CASES = [
    ("call", 64, 1),
    ("call", 64, 64),
    ("call", 4096, 64),
    ("call", 4 << 20, 4),
    ("put", 64, 1),
    ("put", 64, 256),
    ("put", 1 << 20, 4),
    ("get", 64, 1),
    ("get", 64, 256),
    ("get", 1 << 20, 4),
]


def run_program(*arguments: object) -> str:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True).stdout


@contextlib.contextmanager
def start_program(*arguments: str | Path) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.kill()


def run_trial(directory: Path, api: str, case: tuple[str, int, int], seconds: float) -> list[float]:
    """Returns the operations per second, and the client's CPU microseconds for each."""
    client = (BENCHMARK, api, directory / "admin.benchmark/seqlink.toml")
    with contextlib.ExitStack() as stack:
        if case[0] == "call":
            client = (BENCHMARK, api, directory / "client.benchmark/seqlink.toml")
            server = stack.enter_context(
                start_program(BENCHMARK, api, directory / "daemon.0/seqlink.toml", "serve")
            )
            assert server.stdout is not None
            assert server.stdout.readline() == b"joined\n"
        output = run_program(*client, *case, seconds)
    return list(map(float, output.split()))


def format_comparison(cpp_values: list[float], c_values: list[float], digit_count: int) -> str:
    medians = [statistics.median(values) for values in (cpp_values, c_values)]
    ratios = sorted(c_value / cpp_value for cpp_value, c_value in zip(cpp_values, c_values, strict=True))
    ratio_text = f"{statistics.median(ratios):.2f} ({ratios[0]:.2f}-{ratios[-1]:.2f})"
    return " | ".join([*(f"{median:,.{digit_count}f}" for median in medians), ratio_text])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=2)
    parser.add_argument("--operations", nargs="+", default=["call", "put", "get"])
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory, contextlib.ExitStack() as stack:
        directory = Path(temporary_directory) / "cluster"
        seqlink = BINARY_DIRECTORY / "seqlink"
        run_program(seqlink, "cluster", "init", "-d", directory, "--monitors=3", "--daemons=1")
        for name in ("client.benchmark", "admin.benchmark"):
            run_program(seqlink, "cluster", "issue", "-d", directory, name)
        for config_path in directory.glob("monitor.*/seqlink.toml"):
            stack.enter_context(
                start_program(BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", config_path)
            )
        print(
            "| Operation | Bytes | In flight | C++, 1/s | C, 1/s | Ratio | C++, CPU µs | C, CPU µs | Ratio |"
        )
        print("| --- " * 9 + "|")
        for case in (case for case in CASES if case[0] in arguments.operations):
            if case[0] == "get":
                run_trial(directory, "cpp", ("put", case[1], 1), 0.01)
            trials: dict[str, list[list[float]]] = {"cpp": [], "c": []}
            for _ in range(arguments.repeats):
                for api, results in trials.items():
                    results.append(run_trial(directory, api, case, arguments.seconds))
            cells = [f"`{case[0]}`", f"{case[1]:,}", str(case[2])]
            for column in (0, 1):
                cpp_values, c_values = ([result[column] for result in results] for results in trials.values())
                cells.append(format_comparison(cpp_values, c_values, digit_count=column))
            print(f"| {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
