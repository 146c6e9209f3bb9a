"""Audits seqlink's promises from outside: runs each scenario under load and faults, and checks its history.

Exits with 1 on any violation. A failed scenario's directory keeps its logs, disks and history.pickle.
"""

import argparse
import os
import pickle
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks import print_report
from scenarios import SCENARIOS

SCENARIO_TIMEOUT_S = 900


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "scenarios", nargs="*", metavar="SCENARIO", help=f"any of {', '.join(SCENARIOS)} (default: all)"
    )
    parser.add_argument(
        "--seed", type=int, default=1, help="selects the settings and the faults (default: 1)"
    )
    parser.add_argument("--seed-count", type=int, default=1, help="consecutive seeds to run (default: 1)")
    parser.add_argument(
        "--jobs",
        type=int,
        default=min(6, len(os.sched_getaffinity(0))),
        help="scenarios that run at once, each on about one core",
    )
    parser.add_argument("--binary-directory", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--output-directory", type=Path, default=Path("build/audit"))
    parser.add_argument(
        "--keep", action="store_true", help="keep the history and disks of passed scenarios too"
    )
    parser.add_argument("--check", type=Path, metavar="FILE", help="only check this history.pickle again")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.scenarios) - set(SCENARIOS):
        parser.error(f"unknown scenarios {sorted(unknown_names)}: expected any of {list(SCENARIOS)}")
    if os.geteuid() != 0 and not arguments.check and arguments.scenarios != ["short"]:
        parser.error("the audit needs root, to alter packets and mount file systems in its own namespaces")
    return arguments


def run_scenario(arguments: argparse.Namespace, name: str, seed: int) -> bool:
    directory = (arguments.output_directory / f"{name}-{seed}").resolve()
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    # The kernel ends every process of the PID namespace with its first one, which ends with this one.
    command = ["setpriv", "--pdeathsig", "KILL", "unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
    command += ["--map-root-user"] if name == "short" else []
    command += [
        "timeout",
        str(SCENARIO_TIMEOUT_S),
        sys.executable,
        "-B",
        str(Path(__file__).with_name("run_scenario.py")),
    ]
    command += [name, str(seed), str(arguments.binary_directory.resolve()), str(directory)]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    (directory / "report.txt").write_text(result.stdout)
    verdict = (
        "passed"
        if result.returncode == 0
        else f"FAILED with exit status {result.returncode}, see {directory}"
    )
    print(f"=== {name} --seed {seed}: {verdict}\n{result.stdout}", end="", flush=True)
    if result.returncode == 0 and not arguments.keep:
        (directory / "history.pickle").unlink()
        shutil.rmtree(directory / "cluster")
    return result.returncode == 0


def main() -> int:
    arguments = parse_arguments()
    if arguments.check:
        return 0 if print_report(pickle.loads(arguments.check.read_bytes())) else 1
    seeds = range(arguments.seed, arguments.seed + arguments.seed_count)
    runs = [(name, seed) for seed in seeds for name in arguments.scenarios or SCENARIOS]
    print(f"Running {len(runs)} scenarios of about 2 minutes, {arguments.jobs} at a time", flush=True)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda run: run_scenario(arguments, *run), runs))
    print(
        f"Audit {'passed' if all(results) else 'FAILED'}: {sum(results)} of {len(results)} scenarios passed"
    )
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
