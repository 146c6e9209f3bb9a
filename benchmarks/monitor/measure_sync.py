#!/usr/bin/python3
"""Measures how fast an empty monitor copies a large store under 1,000 writes a second, and its memory.

One monitor loads the store. In each run, its files leave the page cache and a second monitor is added.
The disk's rate is that of a direct, synced copy of the same files. Each of the two directories needs about
1.2 times the store. Run with PYTHONPATH=build/release/python.
"""

import argparse
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import seqlink

MEBIBYTE = 1 << 20
WRITER_COUNT = 20
WRITES_PER_SECOND = 1000


def read_peak_mib(process: subprocess.Popen[bytes]) -> float:
    match = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())
    assert match, f"the monitor with pid {process.pid} has exited"
    return int(match[1]) / 1024


def stop_process(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.wait()


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


class SyncBenchmark:
    def __init__(self, arguments: argparse.Namespace, cleanup: ExitStack) -> None:
        self.arguments = arguments
        self.cleanup = cleanup
        self.directory, self.target_directory = (
            Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=parent)))
            for parent in (arguments.directory, arguments.target_directory or arguments.directory)
        )
        self.run_command("cluster", "init", "--monitors=1", "--daemons=0")
        self.provider = self.start_monitor("monitor.0")
        self.client = cleanup.enter_context(
            seqlink.MonitorClient(f"{self.directory}/admin.0/seqlink.toml", request_timeout=60)
        )

    def run_command(self, *arguments: str) -> str:
        command = [self.arguments.binary_directory / "seqlink", *arguments, "--directory", self.directory]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def start_monitor(self, name: str) -> subprocess.Popen[bytes]:
        program = self.arguments.binary_directory / "seqlink-monitor"
        with (self.directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen(
                [program, "run", "--config", self.directory / name / "seqlink.toml"], stderr=log
            )
        self.cleanup.callback(stop_process, process)
        return process

    def load_store(self) -> None:
        value = os.urandom(self.arguments.value_bytes)
        key_count = self.arguments.store_mib * MEBIBYTE // len(value)
        thread_count = max(1, min(64, 16 * MEBIBYTE // len(value)))

        def put_values(first_index: int) -> None:
            # The multiplication scatters the keys, so that key order is not the order on the disk.
            for index in range(first_index, key_count, thread_count):
                self.client.put_value(f"store/{index * 0x9E3779B97F4A7C15 % 2**64:016x}", value)

        start_time = time.monotonic()
        with ThreadPoolExecutor(thread_count) as executor:
            list(executor.map(put_values, range(thread_count)))
        print(
            f"Loaded {self.arguments.store_mib} MiB in {time.monotonic() - start_time:.0f} s, "
            f"with a peak of {read_peak_mib(self.provider):.0f} MiB resident.\n"
        )

    def list_store_files(self) -> list[Path]:
        return [
            path
            for path in self.directory.glob("monitor.0/data/*/db-*/*")
            if path.suffix in (".sst", ".blob")
        ]

    def evict_store(self) -> None:
        for path in self.list_store_files():
            subprocess.run(["dd", f"if={path}", "iflag=nocache", "count=0"], stderr=subprocess.DEVNULL)

    def measure_copy_rate(self) -> float:
        """Copies four files at a time. A file that a compaction has deleted does not count."""
        with tempfile.TemporaryDirectory(dir=self.target_directory) as copy_directory:

            def copy_file(path: Path) -> None:
                options = ["bs=4M", "iflag=direct", "oflag=direct", "conv=fsync"]
                command = ["dd", f"if={path}", f"of={copy_directory}/{path.name}", *options]
                subprocess.run(command, stderr=subprocess.DEVNULL)

            start_time = time.monotonic()
            with ThreadPoolExecutor(4) as executor:
                list(executor.map(copy_file, self.list_store_files()))
            duration = time.monotonic() - start_time
            return sum(path.stat().st_size for path in Path(copy_directory).iterdir()) / MEBIBYTE / duration

    def write_values(self, writer_index: int, is_finished: threading.Event) -> list[float]:
        latencies: list[float] = []
        due_time = time.monotonic() + writer_index / WRITES_PER_SECOND
        while not is_finished.wait(max(0, due_time - time.monotonic())):
            start_time = time.monotonic()
            self.client.put_value(f"live/{writer_index}/{len(latencies) % 500}", bytes(1024))
            latencies.append(time.monotonic() - start_time)
            due_time += WRITER_COUNT / WRITES_PER_SECOND
        return latencies

    def measure_sync(self, name: str) -> str:
        disk_rate = self.measure_copy_rate()
        address = find_free_address()
        self.run_command("cluster", "issue", name, "--address", address)
        data_directory = self.target_directory / name
        data_directory.mkdir()
        shutil.rmtree(self.directory / name / "data", ignore_errors=True)
        (self.directory / name / "data").symlink_to(data_directory)
        requester = self.start_monitor(name)
        self.evict_store()
        Path(f"/proc/{self.provider.pid}/clear_refs").write_text("5")  # Resets the peak. See proc(5).
        is_finished = threading.Event()
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            writers = [
                executor.submit(self.write_values, index, is_finished) for index in range(WRITER_COUNT)
            ]
            start_time = time.monotonic()
            try:
                self.run_command("monitor", "add", name, address, "--wait=3600", "--timeout=60")
            finally:
                is_finished.set()
            duration = time.monotonic() - start_time
        latencies = sorted(latency for writer in writers for latency in writer.result())
        assert "sync: verified" in (self.directory / f"{name}.log").read_text(), (
            f"{name} has not copied the store"
        )
        rate = self.arguments.store_mib / duration
        figures = [duration, rate, disk_rate, 100 * rate / disk_rate, read_peak_mib(requester)]
        figures += [read_peak_mib(self.provider), len(latencies) / duration, 1000 * latencies[-1]]
        self.run_command("monitor", "remove", name, "--timeout=60")
        stop_process(requester)
        shutil.rmtree(data_directory)
        return "| " + " | ".join(f"{figure:.{int(figure < 100)}f}" for figure in figures) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--binary-directory", type=Path, default=Path(__file__).parents[2] / "build/release/bin"
    )
    parser.add_argument(
        "--directory", type=Path, help="for the loaded monitor (default: the temporary directory)"
    )
    parser.add_argument("--target-directory", type=Path, help="for the empty monitor (default: the same)")
    parser.add_argument("--store-mib", type=int, default=4096)
    parser.add_argument("--value-bytes", type=int, default=65536)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # The cleanup then runs.
    with ExitStack() as cleanup:
        benchmark = SyncBenchmark(arguments, cleanup)
        benchmark.load_store()
        print(
            "| Sync, s | MiB/s | Disk, MiB/s | Of the disk, % | Requester, peak MiB | Provider, peak MiB "
            "| Writes/s | Slowest write, ms |\n" + "| ---: " * 8 + "|"
        )
        for run in range(arguments.runs):
            print(benchmark.measure_sync(f"monitor.{run + 1}"), flush=True)


if __name__ == "__main__":
    main()
