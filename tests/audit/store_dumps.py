"""Reads the monitors' disks, and the images taken whenever one was stopped, with `seqlink-monitor dump`."""

import subprocess
import time
from pathlib import Path

from deployment import Deployment
from history import CORRUPT_VALUE_ID, GET, StoreDump, StoreRecord

FIRST_KEY_NUMBER = 1_000_000
# The keys of the fencing and control scenarios, which have their own checks.
OTHER_PREFIXES = (b"lock/", b"data/", b"done/", b"lease/", b"quota/")


def parse_entry(key_hex: str, version: str, value_hex: str) -> StoreRecord:
    value = bytes.fromhex(value_hex.strip("-"))
    is_intact = value and value == value[:8] * (len(value) // 8)
    return StoreRecord(
        GET,
        key_index=int(bytes.fromhex(key_hex).partition(b"/")[2]) - FIRST_KEY_NUMBER,
        version=int(version),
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
    key_rows = [row[2:] for row in rows if row[:2] == ["entry", "kv"]]
    entries = [parse_entry(*row) for row in key_rows if not bytes.fromhex(row[0]).startswith(OTHER_PREFIXES)]
    by_key = {entry.key_index: entry for entry in entries}
    label = f"{name}/{directory.name}"
    applied_index, version = int(fields["applied_index"]), int(fields["version"])
    dump = StoreDump(label, time.monotonic_ns(), is_final, applied_index, fields["digest"], by_key, version)
    deployment.history.dumps.append(dump)


def dump_stores(deployment: Deployment) -> None:
    for monitor in deployment.monitors:
        for image in monitor.disk_images:
            dump_store(deployment, monitor.name, image, is_final=False)
        dump_store(deployment, monitor.name, monitor.data_directory, is_final=True)
