"""The exit status of `seqlink` when its output cannot be written."""

import os
import subprocess
from pathlib import Path

import pytest
from processes import SEQLINK, ProcessGroup, run_program


@pytest.mark.parametrize("is_pipe", [False, True])
def test_status_tells_whether_a_change_was_applied(
    process_group: ProcessGroup, tmp_path: Path, is_pipe: bool
) -> None:
    monitors = process_group.start_monitors(tmp_path / "cluster")
    run_program(SEQLINK, "status", "--wait=120", "-d", tmp_path / "cluster")
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)

    with open(write_descriptor, "w") as closed_pipe, open("/dev/full", "w") as full_file:

        def get_exit_status(*arguments: str) -> int:
            output = closed_pipe if is_pipe else full_file
            command = [str(SEQLINK), *arguments, "-d", str(tmp_path / "cluster")]
            return subprocess.run(command, stdout=output, stderr=output).returncode

        assert get_exit_status("kv", "cas", "lock", "owner", "--if-absent", "--timeout=120") == 0
        assert get_exit_status("kv", "cas", "lock", "other", "--if-absent", "--timeout=120") == 1
        assert get_exit_status("kv", "get", "missing", "--timeout=120") == 1
        if not is_pipe:
            assert get_exit_status("kv", "get", "lock", "--timeout=120") == 1
            assert get_exit_status("events", "--timeout=120") == 1
            assert get_exit_status("election", "leader", "lock", "--timeout=120") == 1
        for monitor in monitors:
            monitor.kill_process()
        assert get_exit_status("kv", "put", "key", "value", "--timeout=0.2", "--json") == 3
