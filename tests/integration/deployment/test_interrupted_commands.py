"""A command that was interrupted can be repeated."""

import os
import subprocess
import tomllib

import pytest
from processes import BINARY_DIRECTORY, SEQLINK, run_program, wait_until
from volumes import find_volume

SEQLINK_MONITOR = BINARY_DIRECTORY / "seqlink-monitor"


def read_error(*arguments):
    result = subprocess.run(arguments, capture_output=True, text=True)
    assert result.returncode != 0, result.stdout
    return result.stderr


def make_restore_command(data_directory, input_path):
    options = ["--name=monitor.0", "--monitor=monitor.0=127.0.0.1:7100", "--data-directory", data_directory]
    return [SEQLINK_MONITOR, "restore", *options, "--input", input_path]


@pytest.fixture
def backup_path(tmp_path):
    run_program(SEQLINK, "cluster", "init", "-d", tmp_path / "cluster", "--monitors=1", "--daemons=0")
    data_directory = tmp_path / "cluster/monitor.0/data"
    run_program(
        SEQLINK_MONITOR, "backup", "--data-directory", data_directory, "--output", tmp_path / "backup"
    )
    return tmp_path / "backup"


def interrupt_restore(process_group, data_directory, backup_path):
    """Kills a restore that waits for the last byte of its input."""
    fifo_path = backup_path.with_suffix(".fifo")
    os.mkfifo(fifo_path)
    with fifo_path.open("r+b", buffering=0) as fifo:
        fifo.write(backup_path.read_bytes()[:-1])
        restore = process_group.start_program(*make_restore_command(data_directory, fifo_path))
        wait_until(lambda: list(data_directory.glob("unfinished/db-*/CURRENT")))
        restore.kill_process()
    assert not list(data_directory.glob("volume-*"))


def test_killed_restore_can_be_repeated(process_group, backup_path, tmp_path):
    data_directory = tmp_path / "data"
    interrupt_restore(process_group, data_directory, backup_path)
    run_program(*make_restore_command(data_directory, backup_path))
    run_program(SEQLINK_MONITOR, "dump", "--data-directory", data_directory)
    assert len(list(data_directory.rglob("db-*"))) == 2
    assert "already holds" in read_error(*make_restore_command(data_directory, backup_path))
    (find_volume(data_directory) / "superblock").unlink()
    assert "already holds" in read_error(*make_restore_command(data_directory, backup_path))


def test_restore_refuses_a_disk_that_has_run_since_the_interruption(process_group, backup_path, tmp_path):
    data_directory = tmp_path / "cluster/monitor.0/data"
    data_directory.rename(tmp_path / "old_data")
    interrupt_restore(process_group, data_directory, backup_path)
    monitor = process_group.start_program(
        SEQLINK_MONITOR, "run", "--config", data_directory.with_name("seqlink.toml")
    )
    wait_until(lambda: all((data_directory / name).exists() for name in ("incarnation", "superblock")))
    monitor.kill_process()
    (find_volume(data_directory) / "superblock").unlink()
    expected_paths = set(data_directory.rglob("*"))
    assert "already holds" in read_error(*make_restore_command(data_directory, backup_path))
    assert set(data_directory.rglob("*")) == expected_paths


def test_interrupted_removal_can_be_repeated(process_group, tmp_path):
    directory = tmp_path / "cluster"
    process_group.start_monitors(directory)
    run_program(SEQLINK, "cluster", "issue", "client.0", "-d", directory)
    run_program(SEQLINK, "status", "--wait=100", "-d", directory)
    config_path = directory / "client.0/seqlink.toml"
    old_text = config_path.read_text()
    command = [SEQLINK, "monitor", "remove", "monitor.2", "--timeout=100", "-d", directory]
    run_program(*command)
    config_path.write_text(old_text)  # The state after an interruption before this file's edit.
    run_program(*command)
    assert "monitor.2" not in config_path.read_text()
    assert "not in the member list" in read_error(*command)


def test_duplicate_address_in_any_file_is_refused(tmp_path):
    run_program(SEQLINK, "cluster", "init", "-d", tmp_path, "--monitors=1", "--daemons=1")
    config_path = tmp_path / "daemon.0/seqlink.toml"
    expected_text = config_path.read_text() + '\n[[monitors]]\nname = "monitor.9"\naddress = "127.0.0.1:1"\n'
    config_path.write_text(expected_text)
    error = read_error(SEQLINK, "cluster", "set-address", "monitor.0", "127.0.0.1:1", "-d", tmp_path)
    assert "daemon.0" in error
    assert "monitor.9" in error
    assert config_path.read_text() == expected_text


def test_file_of_a_nonmember_gets_no_duplicate_of_its_own_address(tmp_path):
    run_program(SEQLINK, "cluster", "init", "-d", tmp_path, "--monitors=1", "--daemons=1")
    run_program(SEQLINK, "cluster", "issue", "monitor.1", "--address=127.0.0.1:1", "-d", tmp_path)
    config_path = tmp_path / "monitor.1/seqlink.toml"
    expected_config = tomllib.loads(config_path.read_text())
    former_table = expected_config["monitors"].pop(0)
    assert former_table["name"] == "monitor.0"
    run_program(SEQLINK, "cluster", "set-address", "monitor.0", "127.0.0.1:1", "-d", tmp_path)
    assert tomllib.loads(config_path.read_text()) == expected_config
    assert '"127.0.0.1:1"' in (tmp_path / "daemon.0/seqlink.toml").read_text()
    run_program(SEQLINK, "cluster", "set-address", "monitor.1", former_table["address"], "-d", tmp_path)


def test_displaced_monitor_lists_every_member_after_its_move(tmp_path):
    run_program(SEQLINK, "cluster", "init", "-d", tmp_path, "--monitors=1", "--daemons=1")
    run_program(SEQLINK, "cluster", "issue", "monitor.1", "--address=127.0.0.1:1", "-d", tmp_path)
    run_program(SEQLINK, "cluster", "set-address", "monitor.0", "127.0.0.1:1", "-d", tmp_path)
    run_program(SEQLINK, "cluster", "set-address", "monitor.1", "127.0.0.1:2", "-d", tmp_path)
    tables = tomllib.loads((tmp_path / "monitor.1/seqlink.toml").read_text())["monitors"]
    assert {"name": "monitor.0", "address": "127.0.0.1:1"} in tables


def test_monitor_add_completes_each_file_from_the_member_list(process_group, tmp_path):
    directory = tmp_path / "cluster"
    process_group.start_monitors(directory)
    admin_path = directory / "admin.0/seqlink.toml"
    expected_tables = tomllib.loads(admin_path.read_text())["monitors"]
    admin_path.write_text(admin_path.read_text().rpartition("[[monitors]]")[0])
    address = expected_tables[0]["address"].split(":")[0] + ":7099"
    expected_tables.append({"name": "monitor.3", "address": address})
    run_program(SEQLINK, "cluster", "issue", "monitor.3", "--address", address, "-d", directory)
    run_program(SEQLINK, "monitor", "add", "monitor.3", address, "--timeout=100", "-d", directory)
    for path in directory.glob("*/seqlink.toml"):
        tables = tomllib.loads(path.read_text())["monitors"]
        assert sorted(tables, key=lambda table: table["name"]) == expected_tables, path
