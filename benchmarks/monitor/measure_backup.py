#!/usr/bin/python3
"""Measures `seqlink backup` on three local monitors: its duration, its memory, and the latency of writes.

Usage: PYTHONPATH=build/release/python measure_backup.py BINARY_DIRECTORY VALUE_BYTES STORE_MIB...
"""

import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import seqlink


def read_resident_mib(process: subprocess.Popen[bytes]) -> float:
    match = re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())
    return int(match[1]) / 1024 if match else 0


def measure_writes(client: seqlink.MonitorClient, should_continue: Callable[[], bool]) -> str:
    latencies_ms: list[float] = []
    while not latencies_ms or should_continue():
        start_time = time.monotonic()
        client.put_value("probe", "value")
        latencies_ms.append(1000 * (time.monotonic() - start_time))
    latencies_ms.sort()
    median_ms, p99_ms = (latencies_ms[int(len(latencies_ms) * share)] for share in (0.5, 0.99))
    return f"median {median_ms:.1f} ms, p99 {p99_ms:.1f} ms, max {latencies_ms[-1]:.0f} ms"


def measure_backup(
    command: list[str], client: seqlink.MonitorClient, monitors: list[subprocess.Popen[bytes]]
) -> str:
    start_time = time.monotonic() + 2
    idle_latencies = measure_writes(client, lambda: time.monotonic() < start_time)
    initial_mib = [read_resident_mib(monitor) for monitor in monitors]
    backup = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    command_mib = growth_mib = 0.0
    with ThreadPoolExecutor(1) as executor:
        latencies = executor.submit(measure_writes, client, lambda: backup.returncode is None)
        while backup.poll() is None:
            command_mib = max(command_mib, read_resident_mib(backup))
            for monitor, mib in zip(monitors, initial_mib, strict=True):
                growth_mib = max(growth_mib, read_resident_mib(monitor) - mib)
            time.sleep(0.005)
    assert backup.returncode == 0, f"the backup has exit status {backup.returncode}"
    return (
        f"{time.monotonic() - start_time:.2f} s, command {command_mib:.0f} MiB, "
        f"monitor +{growth_mib:.0f} MiB; writes before: {idle_latencies}; during: {latencies.result()}"
    )


def run_benchmark(directory: str, binary_directory: str, value_bytes: int, sizes_mib: list[int]) -> None:
    os.environ["SEQLINK_DIRECTORY"] = directory
    subprocess.run(
        [f"{binary_directory}/seqlink", "cluster", "init", "--monitors=3", "--daemons=0"], check=True
    )
    monitors = [
        subprocess.Popen(
            [f"{binary_directory}/seqlink-monitor", "run", "--config", path], stderr=subprocess.DEVNULL
        )
        for path in Path(directory).glob("monitor.*/seqlink.toml")
    ]
    command = [f"{binary_directory}/seqlink", "backup", "--output", f"{directory}/backup"]
    value = os.urandom(value_bytes)
    key_count = 0
    try:
        with seqlink.MonitorClient(f"{directory}/admin.0/seqlink.toml", request_timeout=60) as client:
            for size_mib in sizes_mib:
                indexes = range(key_count, key_count := (size_mib << 20) // value_bytes)
                with ThreadPoolExecutor(8 if value_bytes > 65536 else 64) as executor:
                    list(executor.map(lambda index: client.put_value(f"key/{index}", value), indexes))
                for _ in range(3):
                    print(f"{size_mib} MiB: {measure_backup(command, client, monitors)}", flush=True)
                    Path(command[-1]).unlink()
    finally:
        for monitor in monitors:
            monitor.kill()
            monitor.wait()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_benchmark(
            temporary_directory, sys.argv[1], int(sys.argv[2]), [int(size) for size in sys.argv[3:]]
        )
