"""A pytest plugin that runs a part of a file's cases, so that CTest can run the parts in parallel."""

import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--shard", default="1/1", help="NUMBER/COUNT, with NUMBER from 1")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    shard_number, shard_count = map(int, config.getoption("shard").split("/"))
    items[:] = items[shard_number - 1 :: shard_count]
