"""Expected failures for the README's known issues of monitors that need real connections."""

import re
import time

from known_issues import check_promise, known_issue
from processes import BINARY_DIRECTORY, SEQLINK, run_program, wait_until

SEQLINK_MONITOR = BINARY_DIRECTORY / "seqlink-monitor"


@known_issue
def test_second_process_that_cannot_recover_leaves_the_voter_connected(process_group, tmp_path):
    directory = tmp_path / "cluster"
    monitors = process_group.start_monitors(directory)
    run_program(SEQLINK, "status", "--wait=100", "--directory", directory)
    # An empty disk cannot recover while another voter is down.
    monitors[2].kill_process()
    run_program(SEQLINK, "kv", "put", "key", "value", "--timeout=100", "--directory", directory)
    config = (directory / "monitor.1/seqlink.toml").read_text()
    config = re.sub(r'(name = "monitor.1"\naddress = "127)\.\d+', r"\1.255", config)
    config_path = directory / "monitor.1/second.toml"
    config_path.write_text(config.replace('"data"', '"second_data"'))
    second_process = process_group.start_program(SEQLINK_MONITOR, "run", "--config", config_path)
    wait_until(lambda: "listens on 127.255" in second_process.read_errors())
    deadline = time.monotonic() + 60
    wait_until(lambda: "another process runs" in monitors[1].read_errors() or time.monotonic() > deadline)
    run_program(SEQLINK, "kv", "put", "key", "value", "--timeout=100", "--directory", directory)
    assert "recovery is complete" not in second_process.read_errors()
    check_promise("another process runs" not in monitors[1].read_errors(), "monitor.1 was disconnected")
