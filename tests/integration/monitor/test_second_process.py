"""A second process starts under the name of a voter."""

import json
import re
import shutil
import time

import pytest
from known_issues import check_promise, known_issue
from processes import BINARY_DIRECTORY, SEQLINK, run_program, wait_until

SEQLINK_MONITOR = BINARY_DIRECTORY / "seqlink-monitor"
SUPERSESSION_LINE = "another process runs"
SUCCESSOR_TIMEOUT_SECONDS = 30  # What a voter leaves a running process to replace it.


def put_value(directory):
    run_program(SEQLINK, "kv", "put", "key", "value", "--timeout=100", "--directory", directory)


def start_second_process(process_group, directory, name, unreachable_names=()):
    config = (directory / name / "seqlink.toml").read_text()
    for moved_name in (name, *unreachable_names):
        config = re.sub(rf'(name = "{moved_name}"\naddress = "127)\.\d+', r"\1.255", config)
    config_path = directory / name / "second.toml"
    config_path.write_text(config.replace('"data"', '"second_data"'))
    process = process_group.start_program(SEQLINK_MONITOR, "run", "--config", config_path)
    wait_until(lambda: "listens on 127.255" in process.read_errors())
    return process


def start_two_of_three_monitors(process_group, directory):
    """The second process of a name cannot recover while monitor.2 is down."""
    monitors = process_group.start_monitors(directory)
    run_program(SEQLINK, "status", "--wait=100", "--directory", directory)
    monitors[2].kill_process()
    put_value(directory)
    return monitors


@pytest.mark.parametrize("is_leader", [False, True])
def test_process_with_an_empty_disk_waits_until_it_can_recover(process_group, tmp_path, is_leader):
    directory = tmp_path / "cluster"
    monitors = start_two_of_three_monitors(process_group, directory)
    members = run_program(SEQLINK, "monitor", "list", "--json", "--timeout=100", "--directory", directory)
    index = int((json.loads(members)["leader"] == "monitor.1") == is_leader)
    voter = monitors[index]
    second_process = start_second_process(process_group, directory, f"monitor.{index}")
    wait_until(
        lambda: (
            "the quorum needs it" in second_process.read_errors() or SUPERSESSION_LINE in voter.read_errors()
        )
    )
    put_value(directory)
    assert SUPERSESSION_LINE not in voter.read_errors()

    process_group.start_program(*monitors[2].child.args)
    voter.assert_exit_status(3)
    wait_until(lambda: "recovery is complete" in second_process.read_errors())
    put_value(directory)


def test_voter_returns_once_the_second_process_is_dead(process_group, tmp_path):
    directory = tmp_path / "cluster"
    monitors = process_group.start_monitors(directory)
    leader = json.loads(run_program(SEQLINK, "status", "--wait=100", "--json", "--directory", directory))[
        "leader"
    ]
    index, other_index = (index for index in range(3) if f"monitor.{index}" != leader)
    # With an empty disk and only one peer, it cannot recover.
    second_process = start_second_process(
        process_group, directory, f"monitor.{index}", [f"monitor.{other_index}"]
    )
    wait_until(lambda: SUPERSESSION_LINE in monitors[index].read_errors())
    second_process.kill_process()
    start_time = time.monotonic()
    run_program(SEQLINK, "status", "--wait=100", "--directory", directory)
    assert time.monotonic() - start_time < SUCCESSOR_TIMEOUT_SECONDS * 0.8


@known_issue
def test_process_with_a_copied_disk_leaves_the_voter_connected(process_group, tmp_path):
    directory = tmp_path / "cluster"
    monitors = start_two_of_three_monitors(process_group, directory)
    monitors[1].kill_process()
    shutil.copytree(directory / "monitor.1/data", directory / "monitor.1/second_data")
    voter = process_group.start_program(*monitors[1].child.args)
    put_value(directory)
    second_process = start_second_process(process_group, directory, "monitor.1")
    deadline = time.monotonic() + 60
    wait_until(lambda: SUPERSESSION_LINE in voter.read_errors() or time.monotonic() > deadline)
    put_value(directory)
    assert "recovery is complete" not in second_process.read_errors()
    check_promise(SUPERSESSION_LINE not in voter.read_errors(), "monitor.1 was disconnected")
