"""Expected failures for the known issues, and for the limits that docs/concepts/ states.

A test with `known_issue` passes only if `check_promise` fails in it. Any other failure is a broken test, and
a success means that the issue is gone. Both fail the run.
"""

import sys
from collections.abc import Callable

import pytest

KNOWN_ISSUE_EXIT_STATUS = 10


class BrokenPromiseError(Exception):
    pass


known_issue = pytest.mark.xfail(strict=True, raises=BrokenPromiseError)
# No implementation can pass such a test. journal/limits-0.5.0.md links the proofs.
proven_limit = known_issue(reason="a proven limit")


def check_promise(is_kept: bool, measurement: str) -> None:
    if not is_kept:
        raise BrokenPromiseError(measurement)


def run_scenario(scenario: Callable[[], None]) -> None:
    """The entry point of a script of namespaces.run_isolated, which raises its BrokenPromiseError again."""
    try:
        scenario()
    except BrokenPromiseError as error:
        print(error, flush=True)
        sys.exit(KNOWN_ISSUE_EXIT_STATUS)
