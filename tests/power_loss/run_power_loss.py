#!/usr/bin/env python3
"""Cuts the power of a QEMU guest that runs the programs, and checks what the next boot finds on its disk.

A scenario is a script in scenarios/, which runs once in each boot. It checks the state that the previous
boot has left, does its work, and calls allow_power_loss. A line "CONFIRMED N" of its output sets
$confirmed_count for the later boots.

The guest loses its page cache. The virtual disk keeps every write that it has received, so a device that
reorders or drops unflushed writes is not covered.
"""

import argparse
import random
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from guest import Guest, extract_kernel

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"


class Scenario(NamedTuple):
    boot_count: int
    max_delay_seconds: float = 0  # From allow_power_loss to the power loss.


SCENARIOS = {
    "cluster_files": Scenario(4),
    "first_start": Scenario(2),
    "log": Scenario(3),
    "writes": Scenario(6, max_delay_seconds=8),
    "migration": Scenario(3),
    "sync_switch": Scenario(2),
    "offline_backup": Scenario(3),
    "online_backup": Scenario(4, max_delay_seconds=3),
    "process_files": Scenario(2),
}


def run_scenario(guest: Guest, file_system: str, name: str, seed: int) -> bool:
    generator = random.Random(f"{seed} {file_system} {name}")
    scenario = SCENARIOS[name]
    variables: dict[str, object] = {"file_system": file_system, "scenario": name, "confirmed_count": 0}
    with tempfile.NamedTemporaryFile() as image:
        image.truncate(2 << 30)
        subprocess.run([f"/sbin/mkfs.{file_system}", "-q", image.name], check=True, capture_output=True)
        for boot_index in range(scenario.boot_count):
            delay_seconds = generator.uniform(0, scenario.max_delay_seconds)
            has_passed, output = guest.run_until_power_loss(
                Path(image.name), variables | {"boot_index": boot_index}, delay_seconds
            )
            if not has_passed:
                print(f"FAIL {file_system} {name}, boot {boot_index}:\n{output}", flush=True)
                return False
            if counts := re.findall(r"CONFIRMED (\d+)\n", output):
                variables["confirmed_count"] = counts[-1]
    print(f"PASS {file_system} {name}, confirmed_count {variables['confirmed_count']}", flush=True)
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary-directory", type=Path, default=BUILD_DIRECTORY / "release/bin")
    parser.add_argument(
        "--kernel-directory",
        type=Path,
        default=BUILD_DIRECTORY / "guest-kernel",
        help="an extracted kernel package; Debian's is downloaded if it is missing",
    )
    parser.add_argument("--file-systems", nargs="+", default=["ext4", "xfs", "btrfs"])
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--seed", type=int, default=1, help="selects the delays of the power losses")
    parser.add_argument("--jobs", type=int, default=1, help="concurrent guests, with 3 GiB of memory each")
    arguments = parser.parse_args()
    if not (arguments.kernel_directory / "boot").exists():
        extract_kernel(arguments.kernel_directory)
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(arguments.jobs) as executor:
        guest = Guest(Path(directory), arguments.kernel_directory.resolve(), arguments.binary_directory)
        results = [
            executor.submit(run_scenario, guest, file_system, name, arguments.seed)
            for file_system in arguments.file_systems
            for name in arguments.scenarios
        ]
    return 0 if all(result.result() for result in results) else 1


if __name__ == "__main__":
    sys.exit(main())
