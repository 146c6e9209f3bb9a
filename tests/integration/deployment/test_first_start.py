"""`init` and `restore` write one disk under a new cluster ID, and the other monitors start empty."""

import json
import re
import shutil
import subprocess

import pytest
from processes import BINARY_DIRECTORY, SEQLINK, run_program, wait_until

SEQLINK_MONITOR = BINARY_DIRECTORY / "seqlink-monitor"


def run_json(directory, *arguments):
    return json.loads(run_program(SEQLINK, *arguments, "--json", "-d", directory))


def start_monitor(process_group, directory, index):
    config_path = directory / f"monitor.{index}/seqlink.toml"
    return process_group.start_program(SEQLINK_MONITOR, "run", "--config", config_path)


def replace_disk(directory, index, *arguments):
    data_directory = directory / f"monitor.{index}/data"
    shutil.rmtree(data_directory, ignore_errors=True)
    command = [SEQLINK_MONITOR, *arguments, f"--name=monitor.{index}", "--data-directory", data_directory]
    config_text = (directory / "admin.0/seqlink.toml").read_text()
    for name, address in re.findall(r'name = "(monitor.*)"\naddress = "(.*)"', config_text):
        command.append(f"--monitor={name}={address}")
    return subprocess.run(command, capture_output=True, text=True)


@pytest.fixture
def directory(tmp_path):
    run_json(tmp_path / "cluster", "cluster", "init", "--monitors=3", "--daemons=0")
    return tmp_path / "cluster"


@pytest.fixture
def backup_path(process_group, tmp_path):
    run_json(tmp_path / "old", "cluster", "init", "--monitors=1", "--daemons=0")
    monitor = start_monitor(process_group, tmp_path / "old", 0)
    run_json(tmp_path / "old", "kv", "put", "key", "value", "--timeout=100")
    run_json(tmp_path / "old", "backup", "--output", tmp_path / "backup")
    monitor.kill_process()
    return tmp_path / "backup"


def test_no_command_forms_a_second_cluster_under_an_existing_id(process_group, directory, backup_path):
    cluster_id = re.search('cluster_id = "(.*)"', (directory / "admin.0/seqlink.toml").read_text())[1]
    for arguments in [["init"], ["restore", "--input", backup_path]]:
        refusal = replace_disk(directory, 1, *arguments, "--cluster-id", cluster_id)
        assert refusal.returncode == 2
        assert "start the other monitors on empty data directories" in refusal.stderr
        assert not (directory / "monitor.1/data").exists()
        assert replace_disk(directory, 1, *arguments).returncode == 0
        monitor = start_monitor(process_group, directory, 1)
        monitor.assert_exit_status(1)
        assert cluster_id in monitor.read_errors()


# A kept copy of such a disk would take its list from the configuration file, and could form a second cluster.
def test_first_disk_needs_a_member_list(tmp_path, backup_path):
    for arguments in [["init"], ["restore", "--input", backup_path]]:
        command = [SEQLINK_MONITOR, *arguments, "--name=monitor.0", "--data-directory", tmp_path / "data"]
        refusal = subprocess.run(command, capture_output=True, text=True)
        assert refusal.returncode != 0
        assert "--monitor NAME=HOST:PORT must list each member" in refusal.stderr
        assert not (tmp_path / "data").exists()


def test_one_restored_disk_starts_the_configured_monitors(process_group, directory, backup_path):
    output = replace_disk(directory, 2, "restore", "--input", backup_path).stdout
    cluster_id = re.search("^cluster_id (.*)", output, re.MULTILINE)[1]
    shutil.rmtree(directory / "monitor.0/data")
    for path in directory.glob("*/seqlink.toml"):
        path.write_text(re.sub("cluster_id = .*", f'cluster_id = "{cluster_id}"', path.read_text()))
    for index in range(3):
        start_monitor(process_group, directory, index)
    run_json(directory, "status", "--wait=100")
    assert run_json(directory, "kv", "get", "key")["value"] == "value"


@pytest.mark.parametrize("is_restored", [False, True])
def test_monitor_that_misses_the_first_start_joins_later(process_group, tmp_path, backup_path, is_restored):
    directory = tmp_path / "cluster"
    options = ["--restore", backup_path] if is_restored else []
    run_json(directory, "cluster", "init", "--monitors=3", "--daemons=0", *options)
    for index in range(2):
        start_monitor(process_group, directory, index)
    wait_until(
        lambda: subprocess.run([SEQLINK, "monitor", "recover", "--yes", "-d", directory]).returncode == 0
    )
    run_json(directory, "kv", "put", "later", "value", "--timeout=100")
    start_monitor(process_group, directory, 2)
    run_json(directory, "status", "--wait=100")
    keys = [entry["key"] for entry in run_json(directory, "kv", "list")["entries"]]
    assert keys == (["key", "later"] if is_restored else ["later"])
