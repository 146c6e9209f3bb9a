#!/usr/bin/env python3
"""Removes one rule at a time from a temporary copy of the source tree, and runs a simulator.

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

SOURCE_DIRECTORY = Path(__file__).resolve().parents[3]
CLUSTER_TARGET = "cluster_simulation_test"


@dataclass(frozen=True)
class Mutation:
    name: str
    file: str
    old: str
    new: str
    subject: str = ""  # The value of the simulator's --subject, if it has that option.
    test: str = ""  # A GoogleTest target that runs in place of the seeds, for a state that no seed reaches.


def apply_mutation(text: str, mutation: Mutation) -> str:
    """Replaces the one occurrence of mutation.old, ignoring differences in whitespace."""
    pattern = r"\s+".join(re.escape(word) for word in mutation.old.split())
    mutated_text, match_count = re.subn(pattern, lambda _: mutation.new, text)
    if match_count != 1:
        sys.exit(f"{mutation.name}: `old` occurs {match_count} times in {mutation.file}, expected 1")
    return mutated_text


@dataclass(frozen=True)
class Simulator:
    tree: Path
    target: str
    job_count: int

    def find_violation(self, subject: str, test: str, seed_count: int) -> tuple[int | None, str] | None:
        """Builds the simulator or `test`, and returns the lowest failing seed with its property."""
        target = test or self.target
        build_command = ["ninja", "-C", "build/release", f"-j{self.job_count}", target]
        build = subprocess.run(build_command, cwd=self.tree, capture_output=True, text=True, check=False)
        if build.returncode != 0:
            sys.exit(build.stdout)
        if test or target == CLUSTER_TARGET:
            return self.find_failing_test(target)
        command = [
            str(self.tree / "build/release/bin" / self.target),
            f"--seed-count={seed_count}",
            f"--jobs={self.job_count}",
            "--max-violations=1",
            *([f"--subject={subject}"] if subject else []),
        ]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode == 0:
            return None
        matches = re.findall(r"^seed (\d+): (\w+)", result.stdout, re.M)
        return min((int(seed), name) for seed, name in matches)

    def find_failing_test(self, target: str) -> tuple[int | None, str] | None:
        """Runs a GoogleTest program, and returns the seed, if any, and the name of its first failing test."""
        command = [str(self.tree / "build/release/bin" / target), "--gtest_fail_fast"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode == 0:
            return None
        seeds = re.findall(r"(?:SEQLINK_FIRST_SEED=|GetParam\(\) = |^seed )(\d+)", result.stdout, re.M)
        return int(seeds[0]) if seeds else None, re.findall(r"FAILED +\] \S+\.(\w+)", result.stdout)[0]


def run_mutations(simulator: Simulator, mutations: list[Mutation], seed_count: int) -> bool:
    """Returns whether every mutation was detected."""
    print("| Mutation | First failing seed | Property |\n| --- | --- | --- |")
    survivor_count = 0
    for mutation in mutations:
        path = simulator.tree / mutation.file
        original_text = path.read_text()
        path.write_text(apply_mutation(original_text, mutation))
        violation = simulator.find_violation(mutation.subject, mutation.test, seed_count)
        path.write_text(original_text)
        seed, name = violation or (f"none of {seed_count}", "")
        print(f"| `{mutation.name}` | {'scripted' if seed is None else seed} | {name} |", flush=True)
        survivor_count += violation is None
    return survivor_count == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "simulator", choices=["cluster", "monitor", "session"], help="a directory in tests/simulation"
    )
    parser.add_argument("names", nargs="*", help="mutations from its mutations.toml (default: all)")
    parser.add_argument("--seed-count", type=int, default=400_000, help="limit for each mutation")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--check", action="store_true", help="only verify that each mutation applies")
    arguments = parser.parse_args()
    with (SOURCE_DIRECTORY / "tests/simulation" / arguments.simulator / "mutations.toml").open("rb") as file:
        mutations = {name: Mutation(name, **fields) for name, fields in tomllib.load(file).items()}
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
        target = CLUSTER_TARGET if arguments.simulator == "cluster" else f"{arguments.simulator}_simulator"
        simulator = Simulator(tree, target, arguments.jobs)
        for subject, test in sorted({(mutation.subject, mutation.test) for mutation in selected}):
            if violation := simulator.find_violation(subject, test, 200):
                sys.exit(f"{violation[1]} (seed {violation[0]}) fails without a mutation")
        return 0 if run_mutations(simulator, selected, arguments.seed_count) else 1


if __name__ == "__main__":
    sys.exit(main())
