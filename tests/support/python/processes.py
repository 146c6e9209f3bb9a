"""Starts the built programs for tests, and waits for conditions."""

import os
import re
import secrets
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import IO

SOURCE_DIRECTORY = Path(__file__).parents[3]
BUILD_DIRECTORY = Path(os.environ.get("SEQLINK_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build/release"))
BINARY_DIRECTORY = BUILD_DIRECTORY / "bin"
SEQLINK = BINARY_DIRECTORY / "seqlink"
TIMEOUT_SECONDS = 120.0


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"condition still false after {TIMEOUT_SECONDS} s"
        time.sleep(0.01)


def find_free_address() -> str:
    """Returns IP:PORT on a random loopback IP. On 127.0.0.1, another test could take the port first."""
    ip = f"127.{100 + secrets.randbelow(150)}.{secrets.randbelow(256)}.{1 + secrets.randbelow(254)}"
    with socket.create_server((ip, 0)) as listener:
        return f"{ip}:{listener.getsockname()[1]}"


def run_program(*arguments: str | Path, environment: dict[str, str] | None = None) -> str:
    """Returns the standard output of a program that must exit with status 0."""
    result = subprocess.run(arguments, capture_output=True, text=True, env=os.environ | (environment or {}))
    assert result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
    return result.stdout


class Process:
    """A child process whose standard output and error go to files."""

    def __init__(
        self,
        arguments: tuple[str | Path, ...],
        log_prefix: Path,
        input_file: IO[bytes] | None,
        output_path: Path | None,
    ) -> None:
        self.output_path = output_path or log_prefix.with_suffix(".out")
        self.error_path = log_prefix.with_suffix(".err")
        with self.output_path.open("wb") as output_file, self.error_path.open("wb") as error_file:
            self.child = subprocess.Popen(
                arguments, stdin=input_file or subprocess.PIPE, stdout=output_file, stderr=error_file
            )

    def write_input(self, data: bytes) -> None:
        assert self.child.stdin is not None
        self.child.stdin.write(data)
        self.child.stdin.flush()

    def close_input(self) -> None:
        assert self.child.stdin is not None
        self.child.stdin.close()

    def read_output(self) -> bytes:
        return self.output_path.read_bytes()

    def read_errors(self) -> str:
        return self.error_path.read_text()

    def wait_for_output_size(self, byte_count: int) -> None:
        wait_until(lambda: self.output_path.stat().st_size >= byte_count)

    def wait_for_listen_address(self) -> str:
        pattern = re.compile(r"^listening on (\S+)\n", re.MULTILINE)
        wait_until(lambda: pattern.search(self.read_errors()) or self.child.poll() is not None)
        match = pattern.search(self.read_errors())
        assert match, self.read_errors()
        return match[1]

    def assert_exit_status(self, expected_status: int) -> None:
        assert self.child.wait(TIMEOUT_SECONDS) == expected_status, self.read_errors()
        assert "Sanitizer" not in self.read_errors()

    def kill_process(self) -> None:
        self.child.kill()
        self.child.wait()


class ProcessGroup:
    """Owns the processes of one test."""

    def __init__(self, log_directory: Path) -> None:
        self.log_directory = log_directory
        self.processes: list[Process] = []

    def start_program(
        self, *arguments: str | Path, input_file: IO[bytes] | None = None, output_path: Path | None = None
    ) -> Process:
        log_prefix = self.log_directory / f"process-{len(self.processes)}"
        self.processes.append(Process(arguments, log_prefix, input_file, output_path))
        return self.processes[-1]

    def start_monitors(self, cluster_directory: Path, daemon_count: int = 0) -> list[Process]:
        """Initializes a cluster of three monitors in cluster_directory, and starts the monitors."""
        run_program(
            SEQLINK, "cluster", "init", "-d", cluster_directory, "--monitors=3", f"--daemons={daemon_count}"
        )
        return [
            self.start_program(BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", config_path)
            for config_path in sorted(cluster_directory.glob("monitor.*/seqlink.toml"))
        ]

    def kill_processes(self) -> None:
        for process in self.processes:
            process.kill_process()
            print(process.child.args, process.read_errors()[-4000:])  # pytest shows this on a failure.
