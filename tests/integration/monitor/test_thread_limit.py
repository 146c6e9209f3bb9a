"""Running monitors that can create no further thread keep all their functions."""

import json
import os
import secrets
import signal
from pathlib import Path

import pytest
from processes import BINARY_DIRECTORY, SEQLINK, run_program, wait_until

SEQLINK_MONITOR = BINARY_DIRECTORY / "seqlink-monitor"


def run_json(directory, *arguments):
    return json.loads(run_program(SEQLINK, *arguments, "--json", "--directory", directory))


def get_monitor_status(directory, index):
    return run_json(directory, "status", "--wait=100")["monitors"][index]


def put_values(directory, value_path, count):
    for index in range(count):
        run_json(directory, "kv", "put", f"key/{index}", "--file", value_path, "--timeout=100")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_monitors_write_sync_and_log_at_a_thread_limit(process_group, tmp_path):
    directory = tmp_path / "cluster"
    run_json(directory, "cluster", "init", "--monitors=3", "--daemons=0")
    for path in directory.glob("monitor.*/seqlink.toml"):
        path.write_text(path.read_text() + "\n[monitor]\nretained_log_mib = 0.5\n")
    # RLIMIT_NPROC does not apply to root.
    user_id = 100_000 + secrets.randbelow(100_000)
    run_program("chown", "-R", str(user_id), *directory.glob("monitor.*"))
    as_user = ["setpriv", f"--reuid={user_id}", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
    monitors = [
        process_group.start_program(*as_user, SEQLINK_MONITOR, "run", "--config", path)
        for path in sorted(directory.glob("monitor.*/seqlink.toml"))
    ]
    leader = run_json(directory, "status", "--wait=100")["leader"]
    for monitor in monitors:
        run_program(*as_user, "prlimit", f"--pid={monitor.child.pid}", "--nproc=1:")

    # The store buffers values of this size, and inserts them in the background.
    value_path = Path(tmp_path / "value")
    value_path.write_bytes(os.urandom(300_000))
    index = 1 if leader == "monitor.0" else 0
    monitors[index].child.send_signal(signal.SIGSTOP)

    def has_trimmed_every_log():
        put_values(directory, value_path, 8)
        others = [monitor for monitor in monitors if monitor is not monitors[index]]
        return all(monitor.read_errors().count("trimmed the log") >= 50 for monitor in others)

    wait_until(has_trimmed_every_log)
    monitors[index].child.send_signal(signal.SIGCONT)
    wait_until(lambda: "sync: installed" in monitors[index].read_errors())
    put_values(directory, value_path, 8)
    assert get_monitor_status(directory, index)["completed_sync_count"] >= 1
    assert [monitor.child.poll() for monitor in monitors] == [None] * 3
