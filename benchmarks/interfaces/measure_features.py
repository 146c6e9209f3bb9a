"""Times transactions, leases, locks, map values and fences through C++, C, Python and the command.

Usage: PYTHONPATH=build/release/python /usr/bin/python3 benchmarks/interfaces/measure_features.py
Prints a Markdown table of median milliseconds, with one request at a time.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

import seqlink

BINARY_DIRECTORY = Path(__file__).parents[2] / "build/release/bin"
KEY = "feature"
CLIENT_ID = "client.absent@0123456789abcdef"
HISTORY_EPOCH_COUNT = 500
PAUSE_SECONDS = 0.025  # Otherwise a change of the map waits for the leader's minimum interval.


class Case(NamedTuple):
    title: str
    feature: str
    key_count: int = 0
    value_bytes: int = 0


CASES = [
    Case("Transaction of 2 keys of 64 B", "transaction", 2, 64),
    Case("Transaction of 128 keys of 1 KiB", "transaction", 128, 1 << 10),
    Case("Transaction of 128 keys of 64 KiB", "transaction", 128, 64 << 10),
    Case("Grant and revoke a lease", "lease"),
    Case("Acquire and release a lock of 64 B", "lock", value_bytes=64),
    Case("Acquire and release a lock of 64 KiB", "lock", value_bytes=64 << 10),
    Case("Blocklist a client", "blocklist"),
    Case("Set a map value of 64 B", "map_value", value_bytes=64),
    Case("Set a map value of 250 KiB", "map_value", value_bytes=250 << 10),
    Case("Read 500 epochs of 64 B", "history", value_bytes=64),
    Case("Read 500 epochs of 64 KiB", "history", value_bytes=64 << 10),
]


def run_program(name: str, *arguments: object) -> bytes:
    command = [str(BINARY_DIRECTORY / name), *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout


def run_with_python(client: seqlink.MonitorClient, case: Case, value: bytes) -> None:
    if case.feature == "transaction":
        puts = [seqlink.PutValue(f"{KEY}/{index}", value) for index in range(case.key_count)]
        assert client.commit_transaction(puts, conditions=[seqlink.KeyVersionEquals("absent", 0)]).is_applied
    elif case.feature == "lease":
        client.grant_lease(60).revoke()
    elif case.feature == "lock":
        client.acquire_lock(KEY, value).release()
    elif case.feature == "blocklist":
        client.blocklist_client(CLIENT_ID)
    elif case.feature == "map_value":
        client.set_map_value(KEY, value)
    else:
        assert len(client.list_map_changes()) == HISTORY_EPOCH_COUNT


def run_with_command(directory: Path, case: Case, value: bytes) -> None:
    def run_command(group: str, *arguments: object) -> bytes:
        return run_program("seqlink", *group.split(), f"--directory={directory}", *arguments)

    value_path = directory / "value"
    value_path.write_bytes(value)
    if case.feature == "transaction":
        puts = [
            word for index in range(case.key_count) for word in ("--put-file", f"{KEY}/{index}", value_path)
        ]
        run_command("kv transaction", "--if-absent", "absent", *puts)
    elif case.feature == "lease":
        run_command("lease revoke", run_command("lease grant", 60).decode().strip())
    elif case.feature == "lock":
        run_command("lock", KEY, "--value", value.decode(), "--", "true")
    elif case.feature == "blocklist":
        run_command("blocklist add", CLIENT_ID)
    elif case.feature == "map_value":
        run_command("map set", KEY, "--file", value_path)
    else:
        run_command("map history")


def make_value(case: Case) -> bytes:
    """Each differs, so that the map gets a new epoch."""
    return os.urandom(case.value_bytes // 2).hex().encode()


def measure_median_ms(run_case: Callable[[Case, bytes], None], case: Case, repeat_count: int) -> float:
    durations = []
    for _ in range(repeat_count + 1):
        value = make_value(case)
        time.sleep(PAUSE_SECONDS)
        start_time = time.perf_counter()
        run_case(case, value)
        durations.append(time.perf_counter() - start_time)
    return statistics.median(durations[1:]) * 1e3


def print_table(directory: Path, cases: list[Case], repeat_count: int) -> None:
    config_path = directory / "admin.0/seqlink.toml"
    print("| Milliseconds | C++ | C | Python | Command |\n" + "| --- " * 5 + "|")
    with seqlink.MonitorClient(config_path) as client:
        for case in cases:
            for _ in range(HISTORY_EPOCH_COUNT if case.feature == "history" else 0):
                client.set_map_value(KEY, make_value(case))
            durations = [
                float(run_program("feature_benchmark", api, config_path, *case[1:], repeat_count))
                for api in ("cpp", "c")
            ]
            for run_case in (partial(run_with_python, client), partial(run_with_command, directory)):
                durations.append(measure_median_ms(run_case, case, repeat_count))
            print(f"| {case.title} | {' | '.join(f'{duration:.1f}' for duration in durations)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=21)
    parser.add_argument("--features", nargs="+", default=[case.feature for case in CASES])
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory) / "cluster"
        run_program("seqlink", "cluster", "up", "--monitors=3", "--daemons=0", "-d", directory)
        try:
            print_table(
                directory, [case for case in CASES if case.feature in arguments.features], arguments.repeats
            )
        finally:
            run_program("seqlink", "cluster", "down", "-d", directory)


if __name__ == "__main__":
    main()
