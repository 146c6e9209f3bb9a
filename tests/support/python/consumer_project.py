"""Builds and runs the outside project in tests/integration/package/consumer."""

import os
import shutil
from pathlib import Path

from processes import SOURCE_DIRECTORY, run_program

CONSUMER_DIRECTORY = SOURCE_DIRECTORY / "tests/integration/package/consumer"
# The messenger alone must not need these.
WITHOUT_MONITOR_DEPENDENCIES = [f"-DCMAKE_DISABLE_FIND_PACKAGE_{name}=ON" for name in ("RocksDB", "Protobuf")]


def build_consumer(directory: Path, *cmake_options: str) -> Path:
    """Builds a copy of the project under `directory`, and returns its build directory."""
    shutil.copytree(CONSUMER_DIRECTORY, directory / "consumer")
    run_program("cmake", "-GNinja", "-S", directory / "consumer", "-B", directory / "build", *cmake_options)
    run_program(
        "cmake", "--build", directory / "build", "--parallel", str(min(8, len(os.sched_getaffinity(0))))
    )
    return directory / "build"


def assert_survives_reconnect(program: Path) -> None:
    assert run_program(program, program.parent / "data") == "delivered 1000 misordered 0 reconnected 1\n"
    assert "rocksdb" not in run_program("ldd", program)
