"""Starts, signals and stops the audited processes, and collects their records."""

import json
import mmap
import os
import resource
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from history import (
    RECORD_BYTES,
    STORE_LAYOUT,
    TRAFFIC_LAYOUT,
    WATCHED_CHANGE,
    Event,
    ProcessHistory,
    StoreRecord,
    TrafficRecord,
)

RECORD_CAPACITY_BYTES = 1 << 30
STOP_TIMEOUT_S = 30


def wait_until(condition: Callable[[], object], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def run_program(*arguments: object, input_text: str | None = None) -> str:
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, input=input_text, capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{' '.join(command)} exited with {result.returncode}: {result.stderr}")
    return result.stdout


class Process:
    """An audit client gets its options as one JSON argument. This object owns the memory of its records."""

    def __init__(self, history: ProcessHistory, command: list[str], log_path: Path) -> None:
        self.history = history
        self.log_path = log_path
        self._record_descriptor = os.memfd_create("records")
        os.ftruncate(self._record_descriptor, RECORD_CAPACITY_BYTES)
        self._event_descriptor = os.memfd_create("events")
        self._event_offset = 0
        self._lock = threading.Lock()
        self._is_store_client = command[-1].endswith("audit_store_client")
        if history.options:
            identity = {"process_id": history.process_id, "record_descriptor": self._record_descriptor}
            command = [*command, json.dumps(history.options | identity)]
        history.start_ns = time.monotonic_ns()
        with log_path.open("wb") as log_file:
            self._child = subprocess.Popen(
                command,
                bufsize=0,
                stdin=subprocess.PIPE,
                stdout=self._event_descriptor if history.options else log_file,
                stderr=log_file,
                pass_fds=[self._record_descriptor],
                env=os.environ | {"SEQLINK_LOG": os.environ.get("SEQLINK_LOG", "info")},
            )

    def is_running(self) -> bool:
        return self._child.poll() is None

    def send_command(self, command: str, **arguments: Any) -> None:
        assert self._child.stdin
        # Another thread may have stopped the process. An unexpected exit is reported from its exit status.
        with suppress(BrokenPipeError, ValueError):
            self._child.stdin.write(json.dumps({"command": command, **arguments}).encode() + b"\n")

    def read_events(self) -> list[Event]:
        with self._lock:
            size = os.fstat(self._event_descriptor).st_size - self._event_offset
            for line in os.pread(self._event_descriptor, size, self._event_offset).splitlines(keepends=True):
                if line.endswith(b"\n"):
                    self._event_offset += len(line)
                    self.history.events.append(json.loads(line))
        return self.history.events

    def find_last_event(self, event_name: str, after_ns: int = 0, **fields: Any) -> Event | None:
        for event in reversed(self.read_events()):
            if event["time_ns"] < after_ns:
                break
            if event["event"] == event_name and fields.items() <= event.items():
                return event
        return None

    def pause(self) -> bool:
        """Returns whether the kernel reports the process as stopped."""
        self._child.send_signal(signal.SIGSTOP)
        stat_path = Path(f"/proc/{self._child.pid}/stat")
        return wait_until(lambda: stat_path.read_text().rpartition(")")[2].split()[0] == "T", 10)

    def set_descriptor_limit(self, limit: int) -> int:
        """Returns the previous soft limit."""
        hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        return resource.prlimit(self._child.pid, resource.RLIMIT_NOFILE, (limit, hard_limit))[0]

    def resume(self) -> None:
        self._child.send_signal(signal.SIGCONT)

    def kill(self) -> bool:
        """Returns whether the signal ended the process."""
        self.history.expected_exit_statuses += (-signal.SIGKILL,)
        self._child.kill()
        return self._wait_for_exit() == -signal.SIGKILL

    def stop(self) -> bool:
        """Asks for a clean shutdown, and returns whether it succeeded."""
        assert self._child.stdin
        self._child.stdin.close()
        if not self.history.options:
            self._child.terminate()
        if not wait_until(lambda: not self.is_running(), STOP_TIMEOUT_S):
            self._child.kill()
        return self._wait_for_exit() == 0

    def _wait_for_exit(self) -> int:
        self.history.exit_status = self._child.wait()
        self.history.end_ns = min(self.history.end_ns, time.monotonic_ns())
        return self.history.exit_status

    def collect_records(self) -> None:
        self.read_events()
        with mmap.mmap(self._record_descriptor, 0) as mapping:
            data = mapping[RECORD_BYTES : RECORD_BYTES * (1 + int.from_bytes(mapping[:8], "little"))]
        os.close(self._record_descriptor)
        if self._is_store_client:
            records = [StoreRecord._make(row) for row in STORE_LAYOUT.iter_unpack(data) if row[0]]
            self.history.operations = [record for record in records if record.kind != WATCHED_CHANGE]
            self.history.watched_changes = [record for record in records if record.kind == WATCHED_CHANGE]
        else:
            self.history.traffic = [
                TrafficRecord(0),
                *map(TrafficRecord._make, TRAFFIC_LAYOUT.iter_unpack(data)),
            ]
