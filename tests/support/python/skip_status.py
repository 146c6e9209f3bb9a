"""A pytest plugin. One file is one CTest test, which would show as passed if its cases were skipped."""

import pytest

SKIPPED_EXIT_STATUS = 77  # CTest's SKIP_RETURN_CODE.


def pytest_sessionfinish(session: pytest.Session, exitstatus: int) -> None:
    reporter = session.config.pluginmanager.get_plugin("terminalreporter")
    if exitstatus == 0 and reporter.stats.get("skipped"):
        session.exitstatus = SKIPPED_EXIT_STATUS
