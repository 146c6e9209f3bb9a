"""Disks that `seqlink-monitor restore` has written at different times."""

import json
import re
import shutil
import subprocess
import tomllib

from known_issues import check_promise, known_issue
from processes import BINARY_DIRECTORY, SEQLINK, run_program, wait_until

SEQLINK_MONITOR = BINARY_DIRECTORY / "seqlink-monitor"


@known_issue
def test_disk_that_was_restored_last_joins_a_running_cluster(process_group, tmp_path):
    directory = tmp_path / "cluster"
    backup_path = tmp_path / "backup"

    def start_monitor(index):
        config_path = directory / f"monitor.{index}/seqlink.toml"
        return process_group.start_program(SEQLINK_MONITOR, "run", "--config", config_path)

    def get_status():
        return json.loads(
            subprocess.run([SEQLINK, "status", "--json", "-d", directory], capture_output=True).stdout
        )

    def force_recovery():
        return subprocess.run([SEQLINK, "monitor", "recover", "--yes", "-d", directory]).returncode == 0

    def get_last_monitor_state():
        return get_status()["monitors"][2]["state"]

    run_program(SEQLINK, "cluster", "init", "--monitors=3", "--daemons=0", "-d", directory)
    run_program(
        SEQLINK_MONITOR, "backup", "--data-directory", directory / "monitor.0/data", "--output", backup_path
    )
    config = tomllib.loads((directory / "monitor.0/seqlink.toml").read_text())
    members = [f"--monitor={monitor['name']}={monitor['address']}" for monitor in config["monitors"]]
    for config_path in directory.glob("*/seqlink.toml"):
        config_path.write_text(
            re.sub(r'cluster_id = ".*"', 'cluster_id = "restored"', config_path.read_text())
        )
    for index in range(3):
        data_directory = directory / f"monitor.{index}/data"
        shutil.rmtree(data_directory)
        options = ["--cluster-id=restored", f"--name=monitor.{index}", f"--input={backup_path}", *members]
        run_program(SEQLINK_MONITOR, "restore", *options, "--data-directory", data_directory)
    start_monitor(0)
    start_monitor(1)
    wait_until(lambda: get_status()["has_quorum"] or force_recovery())
    run_program(SEQLINK, "kv", "put", "key", "value", "--timeout=100", "-d", directory)
    start_monitor(2)
    wait_until(lambda: get_last_monitor_state() in ("follower", "failed"))
    check_promise(get_last_monitor_state() == "follower", "monitor.2 has stopped as failed")
