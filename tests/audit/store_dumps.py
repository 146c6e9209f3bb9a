"""Reads the monitors' disks, and the images taken whenever one was stopped, with `seqlink-monitor dump`."""

import subprocess
import time
from pathlib import Path

from deployment import Deployment
from history import CORRUPT_VALUE_ID, GET, StoreDump, StoreRecord

FIRST_KEY_NUMBER = 1_000_000


def parse_entry(key: str, version: int, value: bytes) -> StoreRecord:
    is_intact = value and value == value[:8] * (len(value) // 8)
    return StoreRecord(
        GET,
        key_index=int(key.removeprefix("key/")) - FIRST_KEY_NUMBER,
        version=version,
        value_id=int.from_bytes(value[:8], "little") if is_intact else CORRUPT_VALUE_ID,
        value_bytes=len(value),
    )


def dump_store(deployment: Deployment, name: str, directory: Path, is_final: bool) -> None:
    program = deployment.binary_directory / "seqlink-monitor"
    result = subprocess.run([program, "dump", "--data-directory", directory], capture_output=True, text=True)
    rows = [line.split() for line in result.stdout.splitlines()]
    if rows[-1:] != [["end"]]:
        # An image may hold no complete store, and then nothing is printed.
        if is_final or rows:
            deployment.history.failures.append(f"dump of {directory} failed: {result.stderr}")
        return
    fields = {row[0]: row[-1] for row in rows}
    label = f"{name}/{directory.name}"
    applied_index, version = int(fields["applied_index"]), int(fields["version"])
    dump = StoreDump(label, time.monotonic_ns(), is_final, applied_index, fields["digest"], {}, version)
    for key_hex, key_version, value_hex in (row[2:] for row in rows if row[:2] == ["entry", "kv"]):
        key, value = bytes.fromhex(key_hex).decode(), bytes.fromhex(value_hex.strip("-"))
        if key.startswith("key/"):
            entry = parse_entry(key, int(key_version), value)
            dump.entries[entry.key_index] = entry
        else:
            dump.other_entries[key] = [int(key_version), value.decode(errors="backslashreplace")]
    deployment.history.dumps.append(dump)


def dump_stores(deployment: Deployment) -> None:
    for monitor in deployment.monitors:
        for image in monitor.disk_images:
            dump_store(deployment, monitor.name, image, is_final=False)
        dump_store(deployment, monitor.name, monitor.data_directory, is_final=True)
