#!/usr/bin/env python3
"""Prints cmake/hot_functions.txt from a profile of load daemons.

While `seqlink bench workloads/storm.toml` sends its load, run `perf record -a -o FILE sleep 5`.
"""

import argparse
import collections
import subprocess

# Rarer functions would add more pages to the section than they save.
MIN_SAMPLE_SHARE = 0.00004
GENERATOR_NAMESPACES = ("seqlink::bench::", "seqlink::check::")


def count_samples(profile_path: str) -> collections.Counter[str]:
    """Returns the samples of the daemons' loops for each mangled name in the program. Others count as ""."""
    command = [
        "perf",
        "script",
        "-i",
        profile_path,
        "--comms",
        "seqlink-loop",
        "-F",
        "ip,sym,dso",
        "--no-demangle",
    ]
    sample_counts: collections.Counter[str] = collections.Counter()
    for line in subprocess.check_output(command, text=True).splitlines():
        _, symbol, *_, program = line.split()
        is_in_program = symbol.startswith("_Z") and program.endswith("/seqlink-load)") and "@" not in symbol
        sample_counts[symbol.split(".")[0].split("$")[0] if is_in_program else ""] += 1
    return sample_counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile_path", metavar="FILE")
    sample_counts = count_samples(parser.parse_args().profile_path)
    min_count = MIN_SAMPLE_SHARE * sample_counts.total()
    symbols = [symbol for symbol, count in sample_counts.items() if symbol and count >= min_count]
    names = subprocess.check_output(
        ["c++filt", "--no-params"], input="\n".join(symbols), text=True
    ).splitlines()
    print("# The output of scripts/list_hot_functions.py, for group_hot_functions.sh.")
    for name in sorted(set(names)):
        if not any(namespace in name for namespace in GENERATOR_NAMESPACES):
            print(name)


if __name__ == "__main__":
    main()
