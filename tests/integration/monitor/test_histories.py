"""Operator commands that start a new history."""

import json
import shutil
import subprocess

from processes import BINARY_DIRECTORY, SEQLINK, run_program, wait_until
from test_disk_faults import Cluster


def test_reinstated_earlier_copy_reuses_no_version(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster")
    cluster.start_monitor()
    kept_version = cluster.run_json("kv", "put", "key", "initial", "--timeout=100")["index"]
    cluster.stop_monitor()
    shutil.copytree(cluster.data_directory, tmp_path / "copy")
    cluster.start_monitor()
    lost_version = cluster.run_json("kv", "put", "key", "lost", "--timeout=100")["index"]
    cluster.stop_monitor()
    shutil.rmtree(cluster.data_directory)
    (tmp_path / "copy").rename(cluster.data_directory)
    assert "earlier copy" in cluster.start_monitor()
    cluster.stop_monitor()
    assert cluster.run_offline("reinstate").returncode == 0

    cluster.start_monitor()
    later = cluster.run_json("kv", "cas", "key", "later", f"--if-version={kept_version}", "--timeout=100")
    assert later["index"] > lost_version
    command = [SEQLINK, "kv", "cas", "key", "stale", f"--if-version={lost_version}", "-d", cluster.directory]
    assert subprocess.run(command).returncode != 0
    assert cluster.run_json("kv", "get", "key")["value"] == "later"


def test_trusted_disk_brings_back_its_writes_in_a_later_history(process_group, tmp_path):
    directory = tmp_path / "cluster"
    monitors = process_group.start_monitors(directory)

    def run_json(*arguments):
        return json.loads(run_program(SEQLINK, *arguments, "--json", "--timeout=100", "-d", directory))

    def start_monitor(index):
        monitors[index] = process_group.start_program(*monitors[index].child.args)

    def recover_beside_empty_disk(source_index):
        shutil.rmtree(directory / "monitor.1/data")
        start_monitor(source_index)
        start_monitor(1)
        wait_until(
            lambda: subprocess.run([SEQLINK, "monitor", "recover", "--yes", "-d", directory]).returncode == 0
        )

    run_json("status", "--wait=100")
    monitors[2].kill_process()
    first_version = run_json("kv", "put", "key", "first")["index"]
    for monitor in monitors:
        monitor.kill_process()
    recover_beside_empty_disk(2)
    second_version = run_json("kv", "put", "key", "second")["index"]
    start_monitor(0)
    wait_until(lambda: "not serving: this disk holds writes" in monitors[0].read_errors())
    monitors[0].child.terminate()
    monitors[0].assert_exit_status(0)
    for monitor in monitors:
        monitor.kill_process()

    run_program(
        BINARY_DIRECTORY / "seqlink-monitor",
        "trust-disk",
        "--yes",
        "--config",
        directory / "monitor.0/seqlink.toml",
    )
    recover_beside_empty_disk(0)
    assert run_json("kv", "cas", "key", "third", f"--if-version={first_version}")["index"] > second_version
