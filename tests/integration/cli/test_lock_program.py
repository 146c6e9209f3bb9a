"""No descendant of the program of `seqlink lock` outlives the lock."""

import json
import os
import signal
from pathlib import Path

import pytest
from processes import SEQLINK, TIMEOUT_SECONDS, run_program, wait_until

# Prints the IDs of a child, and of an orphan in a session of its own.
START_DESCENDANTS = "sleep 200 & echo $!; (setsid sleep 200 & echo $!)"


def start_holder(process_group, tmp_path, script, ttl_seconds=600):
    process_group.start_monitors(tmp_path / "cluster")
    holder = process_group.start_program(
        *(SEQLINK, "lock", "key", f"--ttl={ttl_seconds}", f"--timeout={TIMEOUT_SECONDS}"),
        *("-d", tmp_path / "cluster", "--", "sh", "-c", script),
    )
    wait_until(lambda: holder.read_output().count(b"\n") == 2)
    return holder, [Path(f"/proc/{int(pid)}") for pid in holder.read_output().split()]


def list_running(descendants):
    return [path for path in descendants if path.exists()]


def test_descendants_end_with_the_lease(process_group, tmp_path):
    holder, descendants = start_holder(process_group, tmp_path, f"{START_DESCENDANTS}; wait", ttl_seconds=15)
    assert list_running(descendants) == descendants
    options = ("-d", tmp_path / "cluster", f"--timeout={TIMEOUT_SECONDS}")
    (lease,) = json.loads(run_program(SEQLINK, "lease", "list", "--json", *options))["leases"]
    run_program(SEQLINK, "lease", "revoke", lease["lease_id"], *options)
    holder.assert_exit_status(1)
    assert "is lost" in holder.read_errors()
    assert list_running(descendants) == []


@pytest.mark.parametrize("preamble", ["", "trap '' TERM;"])
def test_descendants_end_with_the_program(process_group, tmp_path, preamble):
    script = f"{preamble} {START_DESCENDANTS}; read status; exit $status"
    holder, descendants = start_holder(process_group, tmp_path, script)
    assert list_running(descendants) == descendants
    holder.write_input(b"7\n")
    holder.assert_exit_status(7)
    assert list_running(descendants) == []


def test_descendants_end_when_the_command_is_killed(process_group, tmp_path):
    holder, descendants = start_holder(process_group, tmp_path, f"trap '' TERM; {START_DESCENDANTS}; wait")
    assert list_running(descendants) == descendants
    holder.kill_process()
    wait_until(lambda: list_running(descendants) == [])


def test_descendants_end_before_the_release_when_the_helper_is_killed(process_group, tmp_path):
    holder, descendants = start_holder(process_group, tmp_path, f"{START_DESCENDANTS}; wait")
    assert list_running(descendants) == descendants
    (helper_pid,) = Path(f"/proc/{holder.child.pid}/task/{holder.child.pid}/children").read_text().split()
    os.kill(int(helper_pid), signal.SIGKILL)
    holder.assert_exit_status(128 + signal.SIGKILL)
    assert list_running(descendants) == []
