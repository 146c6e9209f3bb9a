"""Expected failures for copied and reverted data directories: open issues, and limits of the fault model."""

import shutil
import signal
import subprocess

import pytest
from known_issues import check_promise, known_issue, proven_limit
from processes import SEQLINK, find_free_address
from test_disk_faults import SEQLINK_MONITOR, Cluster, extract_released_disks, read_files
from volumes import remove_write_marker


@pytest.fixture
def cluster(process_group, tmp_path):
    return Cluster(process_group, tmp_path / "cluster")


def run_as_new_client(directory, *arguments):
    for path in (directory / "admin.0").rglob("cluster-directory"):
        path.unlink()
    command = [SEQLINK, *arguments, "--timeout=60", "--config", directory / "admin.0/seqlink.toml"]
    return subprocess.run(command, capture_output=True, text=True)


def revert_directory(directory, copy_directory):
    shutil.rmtree(directory)
    copy_directory.rename(directory)


def check_overwritten_value_is_not_served(cluster):
    remove_write_marker(cluster.data_directory)
    assert "listens on" in cluster.start_monitor()
    result = run_as_new_client(cluster.directory, "kv", "get", "key")
    check_promise(result.stdout != "old", "a client has read an overwritten value")


# See journal/bug-019-lost-end-of-the-log.md.
@proven_limit
def test_reverted_machine_of_the_only_monitor_serves_no_overwritten_value(cluster, tmp_path):
    cluster.write_in_one_run("key", "old")
    shutil.copytree(cluster.directory / "monitor.0", tmp_path / "copy", symlinks=True)
    cluster.write_in_one_run("key", "new")
    revert_directory(cluster.directory / "monitor.0", tmp_path / "copy")
    check_overwritten_value_is_not_served(cluster)


# See journal/bug-151-stale-disk-of-a-former-only-voter.md.
@proven_limit
def test_machine_reverted_to_before_the_growth_serves_no_overwritten_value(cluster, tmp_path):
    cluster.write_in_one_run("key", "old")
    shutil.copytree(cluster.directory, tmp_path / "copy", symlinks=True)
    cluster.start_monitor()
    for name in ("monitor.1", "monitor.2"):
        address = find_free_address()
        cluster.run_json("cluster", "issue", name, "--address", address)
        config_path = cluster.directory / name / "seqlink.toml"
        cluster.process_group.start_program(SEQLINK_MONITOR, "run", "--config", config_path)
        cluster.run_json("monitor", "add", name, address, "--wait=100", "--timeout=100")
    cluster.put_value("key", "new")
    cluster.process_group.kill_processes()
    for name in ("monitor.0", "admin.0"):
        revert_directory(cluster.directory / name, tmp_path / "copy" / name)
    check_overwritten_value_is_not_served(cluster)


# The copy has the name of the live volume, which only a start or a clean stop changes.
@known_issue
def test_copy_of_a_running_monitor_changes_nothing_after_its_kill(cluster, tmp_path):
    cluster.start_monitor()
    cluster.put_value("first")
    shutil.copytree(cluster.data_directory, tmp_path / "copy")
    cluster.put_value("confirmed-key")
    cluster.stop_monitor(signal.SIGKILL)
    assert b"confirmed-key" in b"".join(read_files(cluster.data_directory).values())
    shutil.copytree(tmp_path / "copy", cluster.data_directory, dirs_exist_ok=True)
    contents = b"".join(read_files(cluster.data_directory).values())
    check_promise(b"confirmed-key" in contents, "no file holds a confirmed write")


# No disk that release 0.1.0 has written equals this mix: its store has the tables of two database IDs.
def test_disk_of_release_0_1_copied_over_another_is_refused(cluster, tmp_path):
    fixtures = extract_released_disks(tmp_path / "fixtures", "0.1.0")
    shutil.rmtree(cluster.data_directory)
    shutil.copytree(fixtures / "killed/monitor.0", cluster.data_directory)
    assert cluster.run_offline("dump").returncode == 0
    shutil.copytree(fixtures / "clean/monitor.1", cluster.data_directory, dirs_exist_ok=True)
    result = cluster.run_offline("dump")
    assert result.returncode == 1
    assert "copied over another" in result.stderr


def test_disk_of_release_0_1_that_has_replaced_every_table_is_refused(cluster, tmp_path):
    fixtures = extract_released_disks(tmp_path / "fixtures", "0.1.0")
    shutil.rmtree(cluster.data_directory)
    shutil.copytree(fixtures / "killed/monitor.0", cluster.data_directory)
    for path in cluster.data_directory.glob("db-2/*.sst"):
        path.unlink()
    shutil.copytree(fixtures / "clean/monitor.1", cluster.data_directory, dirs_exist_ok=True)
    result = cluster.run_offline("dump")
    assert result.returncode == 1
    assert "copied over another" in result.stderr


# The fixture "0.2.0-unused" is a data directory from that release's `seqlink cluster init`.
@pytest.mark.parametrize("name", ["clean", "killed"])
def test_unused_disk_of_release_0_2_copied_over_another_is_refused(cluster, tmp_path, name):
    unused_directory = extract_released_disks(tmp_path / "unused", "0.2.0-unused") / "data"
    shutil.rmtree(cluster.data_directory)
    shutil.copytree(unused_directory, cluster.data_directory)
    assert cluster.run_offline("dump").returncode == 0
    fixtures = extract_released_disks(tmp_path / "fixtures", "0.2.0")
    for directory in (fixtures / name / "monitor.0", unused_directory):
        shutil.copytree(directory, cluster.data_directory, dirs_exist_ok=True)
    result = cluster.run_offline("dump")
    assert result.returncode == 1
    assert "copied over another" in result.stderr


# A crash during an open leaves such a file.
def test_released_disk_with_an_unfinished_manifest_opens(cluster, tmp_path):
    fixtures = extract_released_disks(tmp_path / "fixtures", "0.2.0")
    shutil.rmtree(cluster.data_directory)
    shutil.copytree(fixtures / "clean/monitor.0", cluster.data_directory)
    (cluster.data_directory / "db-2/MANIFEST-000018").touch()
    assert cluster.run_offline("dump").returncode == 0
