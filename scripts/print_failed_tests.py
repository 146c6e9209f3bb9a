#!/usr/bin/env python3
"""Prints an excerpt of each failed test's output, or only their names.

Usage: print_failed_tests.py [--names] FILE... Each FILE is build/STAGE.xml, from `ctest --output-junit`.
"""

import argparse
import re
from pathlib import Path
from xml.etree import ElementTree

# How GoogleTest, pytest, a Python traceback and the sanitizers start their reports.
ERROR_PATTERN = re.compile(r': Failure$|^> |^  File "|Sanitizer: |runtime error:')
CONTEXT_LINE_COUNT = 3
MAX_ERROR_LINE_COUNT = 20
LAST_LINE_COUNT = 5
MAX_LINE_LENGTH = 200


def has_failed(test: ElementTree.Element) -> bool:
    """CTest also records a test that it could not start as skipped."""
    skipped = test.find("skipped")
    if skipped is not None:
        return not skipped.attrib["message"].startswith("SKIP_")
    return test.attrib["status"] == "fail"


def format_excerpt(output: str) -> str:
    """Returns the first error reports and the last lines, which are often the logs of a process."""
    lines = output.splitlines()
    error_indexes = {
        index + offset
        for index, line in enumerate(lines)
        if ERROR_PATTERN.search(line)
        for offset in range(CONTEXT_LINE_COUNT + 1)
    }
    first_error_indexes = set(sorted(error_indexes)[:MAX_ERROR_LINE_COUNT])
    return "\n".join(
        f"  {index + 1}: {line[:MAX_LINE_LENGTH]}"
        for index, line in enumerate(lines)
        if index in first_error_indexes or index >= len(lines) - LAST_LINE_COUNT
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--names", action="store_true")
    parser.add_argument("files", nargs="*", type=Path)
    arguments = parser.parse_args()
    for path in arguments.files:
        for test in filter(has_failed, ElementTree.parse(path).iterfind("testcase")):
            print(f"FAILED in {path.stem}: {test.attrib['name'][:MAX_LINE_LENGTH]}")
            if not arguments.names:
                print(format_excerpt(test.findtext("system-out", "")))


if __name__ == "__main__":
    main()
