#!/usr/bin/env python3
"""Removes one rule at a time from a temporary copy of the source tree, and runs the monitor simulator.

Prints a Markdown table of the first seed that detects each mutation. Exit status: 1 if one survives.
"""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = SCRIPT_DIRECTORY.parents[2]


@dataclass(frozen=True)
class Mutation:
    name: str
    file: str
    old: str
    new: str
    subject: str = "core"


def apply_mutation(text: str, mutation: Mutation) -> str:
    """Replaces the one occurrence of mutation.old, ignoring differences in whitespace."""
    pattern = r"\s+".join(re.escape(word) for word in mutation.old.split())
    mutated_text, match_count = re.subn(pattern, lambda _: mutation.new, text)
    if match_count != 1:
        sys.exit(f"{mutation.name}: `old` occurs {match_count} times in {mutation.file}, expected 1")
    return mutated_text


def find_violation(tree: Path, subject: str, seed_count: int, job_count: int) -> tuple[int, str] | None:
    """Builds the simulator in `tree` and returns the lowest failing seed with its property."""
    build_command = ["ninja", "-C", "build/release", f"-j{job_count}", "monitor_simulator"]
    build = subprocess.run(build_command, cwd=tree, capture_output=True, text=True, check=False)
    if build.returncode != 0:
        sys.exit(build.stdout)
    command = [
        str(tree / "build/release/bin/monitor_simulator"),
        f"--subject={subject}",
        f"--seed-count={seed_count}",
        f"--jobs={job_count}",
        "--max-violations=1",
    ]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode == 0:
        return None
    return min((int(seed), name) for seed, name in re.findall(r"^seed (\d+): (\w+)", result.stdout, re.M))


def run_mutations(tree: Path, mutations: list[Mutation], seed_count: int, job_count: int) -> bool:
    """Returns whether every mutation was detected."""
    print("| Mutation | Subject | First failing seed | Property |\n| --- | --- | --- | --- |")
    survivor_count = 0
    for mutation in mutations:
        path = tree / mutation.file
        original_text = path.read_text()
        path.write_text(apply_mutation(original_text, mutation))
        violation = find_violation(tree, mutation.subject, seed_count, job_count)
        path.write_text(original_text)
        seed, name = violation or (f"none of {seed_count}", "")
        print(f"| `{mutation.name}` | {mutation.subject} | {seed} | {name} |", flush=True)
        survivor_count += violation is None
    return survivor_count == 0


def main() -> int:
    with (SCRIPT_DIRECTORY / "mutations.toml").open("rb") as file:
        mutations = {name: Mutation(name, **fields) for name, fields in tomllib.load(file).items()}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutations from mutations.toml (default: all)")
    parser.add_argument("--seed-count", type=int, default=300_000, help="limit for each mutation")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--check", action="store_true", help="only verify that each mutation applies")
    arguments = parser.parse_args()
    if unknown_names := sorted(set(arguments.names) - mutations.keys()):
        parser.error(f"unknown mutations: {', '.join(unknown_names)}")
    selected = [mutations[name] for name in arguments.names or mutations]
    for mutation in selected:
        apply_mutation((SOURCE_DIRECTORY / mutation.file).read_text(), mutation)
    if arguments.check:
        return 0

    with tempfile.TemporaryDirectory(prefix="seqlink-mutation-") as directory:
        tree = Path(directory) / "tree"
        shutil.copytree(SOURCE_DIRECTORY, tree, ignore=shutil.ignore_patterns("build", ".git"))
        configure_command = ["cmake", "--preset=release", "-DCMAKE_COMPILE_WARNING_AS_ERROR=OFF"]
        subprocess.run(configure_command, cwd=tree, stdout=subprocess.DEVNULL, check=True)
        for subject in sorted({mutation.subject for mutation in selected}):
            if violation := find_violation(tree, subject, 200, arguments.jobs):
                sys.exit(f"seed {violation[0]} of subject {subject} fails without a mutation")
        return 0 if run_mutations(tree, selected, arguments.seed_count, arguments.jobs) else 1


if __name__ == "__main__":
    sys.exit(main())
