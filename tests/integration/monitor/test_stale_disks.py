"""Monitors start on earlier copies of their disks, and their write markers show it."""

import json
import re
import shutil
import signal
import socket
import subprocess

import pytest
from processes import SEQLINK, run_program, wait_until
from test_disk_faults import SEQLINK_MONITOR, Cluster, needs_root
from volumes import find_volume, list_write_markers, remove_write_marker, simulate_reboot


@pytest.fixture
def cluster(process_group, tmp_path):
    return Cluster(process_group, tmp_path / "cluster")


def run_command(directory, *arguments):
    return subprocess.run([SEQLINK, *arguments, "--directory", directory], capture_output=True, text=True)


def wait_for_recovery_advice(directory, stale_count):
    def is_advised():
        output = run_command(directory, "status").stdout
        return output.count("earlier copy") >= stale_count and "seqlink monitor recover --yes" in output

    wait_until(is_advised)


def assert_is_stale(cluster):
    assert "earlier copy" in cluster.start_monitor()
    wait_for_recovery_advice(cluster.directory, 1)
    cluster.stop_monitor()


def accept_loss(cluster):
    cluster.start_monitor()
    wait_for_recovery_advice(cluster.directory, 1)
    cluster.run_json("monitor", "recover", "--yes")
    cluster.run_json("status", "--wait=100")
    cluster.stop_monitor()


def test_voters_that_were_all_rolled_back_serve_only_after_a_recovery(process_group, tmp_path):
    directory = tmp_path / "cluster"
    monitors = process_group.start_monitors(directory)

    def restart_monitors(change_disk):
        for monitor in monitors:
            monitor.kill_process()
        for index, monitor in enumerate(monitors):
            change_disk(directory / f"monitor.{index}/data")
            monitors[index] = process_group.start_program(*monitor.child.args)
        wait_until(lambda: all("listens on" in monitor.read_errors() for monitor in monitors))

    def roll_back_disk(data_directory):
        shutil.rmtree(data_directory)
        data_directory.with_name("copy").rename(data_directory)

    def put_value(value):
        output = run_program(SEQLINK, "kv", "put", "key", value, "--json", "--timeout=100", "-d", directory)
        run_program(SEQLINK, "status", "--wait=100", "-d", directory)
        return json.loads(output)["index"]

    put_value("old")
    restart_monitors(lambda path: shutil.copytree(path, path.with_name("copy")))
    lost_version = put_value("new")
    for change_disk in (roll_back_disk, remove_write_marker):
        restart_monitors(change_disk)
        assert run_command(directory, "kv", "get", "key", "--timeout=2").returncode == 3
        wait_for_recovery_advice(directory, 3)
    run_program(SEQLINK, "monitor", "recover", "--yes", "-d", directory)
    assert run_program(SEQLINK, "kv", "get", "key", "--timeout=100", "-d", directory) == "old"
    assert put_value("later") > lost_version


def test_rolled_back_directory_is_stale_after_a_reboot(cluster, tmp_path):
    cluster.write_in_one_run("first")
    shutil.copytree(cluster.data_directory, tmp_path / "copy")
    cluster.write_in_one_run("second")
    original_directory = cluster.data_directory.rename(tmp_path / "original")
    (tmp_path / "copy").rename(cluster.data_directory)
    simulate_reboot(cluster.data_directory)
    assert_is_stale(cluster)

    shutil.rmtree(cluster.data_directory)
    original_directory.rename(cluster.data_directory)
    simulate_reboot(cluster.data_directory)
    cluster.assert_serves_keys(["first", "second"])


def test_copy_of_a_running_monitor_is_stale_after_a_power_loss(cluster, tmp_path):
    def read_persistent_index():
        paths = list(cluster.data_directory.parent.glob("seqlink-write-marker-*"))
        return int.from_bytes(paths[0].read_bytes()[-8:], "big") if paths else 0

    cluster.start_monitor()
    cluster.put_value("first")
    shutil.copytree(cluster.data_directory, tmp_path / "copy")
    index = cluster.run_json("kv", "put", "second", "value", "--timeout=100")["index"]
    wait_until(lambda: read_persistent_index() >= index)
    cluster.stop_monitor(signal.SIGKILL)
    shutil.copytree(tmp_path / "copy", cluster.data_directory, dirs_exist_ok=True)
    simulate_reboot(cluster.data_directory)
    assert_is_stale(cluster)
    accept_loss(cluster)
    simulate_reboot(cluster.data_directory)
    cluster.assert_serves_keys(["first"])


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_current_disk_serves_after_each_reboot(cluster, signal_number):
    for key in ("a", "b", "c"):
        cluster.write_in_one_run(key, signal_number=signal_number)
        simulate_reboot(cluster.data_directory)
    cluster.assert_serves_keys(["a", "b", "c"])


def test_monitor_serves_if_the_persistent_marker_is_unusable(cluster):
    cluster.write_in_one_run("first")
    [path] = cluster.data_directory.parent.glob("seqlink-write-marker-*")
    path.unlink()
    path.symlink_to("missing/marker")
    simulate_reboot(cluster.data_directory)
    cluster.assert_serves_keys(["first"])
    assert "can go undetected" in cluster.monitor.read_errors()


def test_damaged_copy_is_stale_although_the_marker_has_no_last_index(cluster, tmp_path):
    cluster.write_in_one_run("first")
    shutil.copytree(cluster.data_directory, tmp_path / "copy", ignore=lambda *_: ["CURRENT"])
    cluster.write_in_one_run("second")
    # A marker that was taken over from format 1.
    [marker_path] = list_write_markers(str(cluster.data_directory.resolve()))
    contents = marker_path.read_bytes()
    marker_path.write_bytes(contents[:16] + bytes(8) + contents[24:])
    shutil.rmtree(cluster.data_directory)
    (tmp_path / "copy").rename(cluster.data_directory)
    assert "earlier copy" in cluster.start_monitor()
    assert run_command(cluster.directory, "kv", "get", "first", "--timeout=1").returncode == 3


def test_copy_whose_store_is_ahead_of_its_log_is_stale(cluster, tmp_path):
    cluster.write_in_one_run("first")
    shutil.copytree(find_volume(cluster.data_directory) / "db-1", tmp_path / "log")
    cluster.write_in_one_run("second")
    shutil.copytree(cluster.data_directory, tmp_path / "copy", ignore=lambda *_: ["db-1"])
    cluster.write_in_one_run("third")
    shutil.rmtree(cluster.data_directory)
    (tmp_path / "copy").rename(cluster.data_directory)
    (tmp_path / "log").rename(find_volume(cluster.data_directory) / "db-1")
    assert_is_stale(cluster)


@pytest.mark.parametrize(("subdirectory", "expected_reason"), [("db-1", "LAST_BATCH"), (".", "write marker")])
def test_earlier_copy_of_the_only_monitor_is_stale(cluster, tmp_path, subdirectory, expected_reason):
    cluster.write_in_one_run("first")
    shutil.copytree(find_volume(cluster.data_directory) / subdirectory, tmp_path / "copy")
    cluster.write_in_one_run("second", signal_number=signal.SIGKILL)
    directory = find_volume(cluster.data_directory) / subdirectory
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "copy", directory)
    assert_is_stale(cluster)
    assert expected_reason in cluster.monitor.read_errors()


@needs_root
def test_root_keeps_its_write_marker_when_it_first_works_as_the_owner(cluster):
    cluster.write_in_one_run("key")
    run_program("chown", "-R", "4321:4322", cluster.data_directory)
    assert "is_disk_current true" in cluster.start_monitor()


def test_copy_of_the_only_monitor_from_before_its_first_start_is_stale(cluster, tmp_path):
    shutil.copytree(cluster.data_directory, tmp_path / "copy")
    cluster.write_in_one_run("key")
    shutil.rmtree(cluster.data_directory)
    (tmp_path / "copy").rename(cluster.data_directory)
    assert_is_stale(cluster)


def test_original_is_an_earlier_copy_once_its_copy_has_run_at_another_path(cluster):
    cluster.write_in_one_run("first")
    shutil.copytree(cluster.data_directory, cluster.data_directory.with_name("moved"))
    config_path = cluster.directory / "monitor.0/seqlink.toml"
    original_config = config_path.read_text()
    config_path.write_text(original_config.replace('"data"', '"moved"'))
    cluster.write_in_one_run("second")
    cluster.assert_serves_keys(["first", "second"])
    config_path.write_text(original_config)
    assert_is_stale(cluster)
    accept_loss(cluster)
    cluster.assert_serves_keys(["first"])


@pytest.mark.parametrize("final_name", ["data", "renamed"])
def test_renamed_original_is_an_earlier_copy(cluster, final_name):
    cluster.write_in_one_run("first")
    shutil.copytree(cluster.data_directory, cluster.data_directory.with_name("moved"))
    renamed_directory = cluster.data_directory.rename(cluster.data_directory.with_name("renamed"))
    cluster.select_data_directory("moved")
    cluster.write_in_one_run("second")
    cluster.data_directory.rename(cluster.data_directory.with_name("unmounted"))
    cluster.select_data_directory(final_name)
    renamed_directory.rename(cluster.data_directory)
    assert_is_stale(cluster)
    accept_loss(cluster)
    cluster.assert_serves_keys(["first"])


def test_earlier_copy_of_the_only_monitor_is_stale_at_a_new_path(cluster):
    cluster.write_in_one_run("first")
    shutil.copytree(cluster.data_directory, cluster.data_directory.with_name("copy"))
    cluster.write_in_one_run("second")
    cluster.select_data_directory("copy")
    assert_is_stale(cluster)
    cluster.select_data_directory("data")
    cluster.assert_serves_keys(["first", "second"])


def test_earlier_copy_of_the_only_monitor_is_stale_at_a_former_path(cluster):
    former_directory = cluster.data_directory
    cluster.write_in_one_run("first")
    former_directory.rename(former_directory.with_name("moved"))
    cluster.select_data_directory("moved")
    cluster.write_in_one_run("second")
    shutil.copytree(cluster.data_directory, former_directory)
    cluster.write_in_one_run("third")
    cluster.select_data_directory(former_directory.name)
    assert_is_stale(cluster)
    accept_loss(cluster)
    for _ in range(2):
        cluster.assert_serves_keys(["first", "second"])


def test_write_marker_outlasts_an_empty_directory_and_a_stale_disk(cluster, tmp_path):
    cluster.write_in_one_run("first")
    shutil.copytree(cluster.data_directory, tmp_path / "copy")
    cluster.write_in_one_run("second")
    shutil.rmtree(cluster.data_directory)
    assert "the disk is empty" in cluster.start_monitor()
    wait_until(lambda: "not serving" in cluster.monitor.read_errors())
    cluster.stop_monitor()
    for _ in range(2):
        shutil.rmtree(cluster.data_directory)
        shutil.copytree(tmp_path / "copy", cluster.data_directory)
        assert_is_stale(cluster)

    # The operator accepts this loss, and no later one.
    accept_loss(cluster)
    shutil.copytree(cluster.data_directory, cluster.data_directory.with_name("recovered"))
    cluster.write_in_one_run("third")
    cluster.select_data_directory("recovered")
    assert_is_stale(cluster)


def test_given_up_copy_is_stale_after_the_recovered_original_has_run(cluster):
    cluster.write_in_one_run("first")
    shutil.copytree(cluster.data_directory, cluster.data_directory.with_name("copy"))
    cluster.select_data_directory("copy")
    # Each start advances the write ID by a random step, and one step rarely exceeds the sum of five.
    for _ in range(5):
        cluster.write_in_one_run("given_up")
    cluster.select_data_directory("data")
    assert_is_stale(cluster)
    accept_loss(cluster)
    cluster.write_in_one_run("second")
    cluster.select_data_directory("copy")
    assert_is_stale(cluster)
    cluster.select_data_directory("data")
    cluster.assert_serves_keys(["first", "second"])


def test_only_monitor_follows_its_directory_through_renames(cluster):
    for name in ("a", "b", "data", "a"):
        cluster.data_directory.rename(cluster.data_directory.with_name(name))
        cluster.select_data_directory(name)
        cluster.write_in_one_run(name, signal_number=signal.SIGKILL)
    cluster.assert_serves_keys(["a", "b", "data"])


def test_moved_directory_serves_after_its_first_log_write_has_failed(cluster):
    cluster.write_in_one_run("first")
    cluster.data_directory.rename(cluster.data_directory.with_name("moved"))
    cluster.select_data_directory("moved")
    # The store's files fit into this limit, and a new log segment does not.
    command = ["env", "--ignore-signal=XFSZ", "prlimit", "--fsize=65536", SEQLINK_MONITOR, "run"]
    config_path = cluster.directory / "monitor.0/seqlink.toml"
    monitor = cluster.process_group.start_program(*command, "--config", config_path)
    monitor.assert_exit_status(1)
    assert "listens on" in monitor.read_errors()
    cluster.assert_serves_keys(["first"])


def kill_monitor_in_first_log_write(cluster):
    """Leaves that write in the log, and no marker of it."""
    if subprocess.run(["strace", "--output=/dev/null", "true"]).returncode != 0:
        pytest.skip("needs ptrace")
    # strace needs a path that the start does not rename.
    link = find_volume(cluster.data_directory) / "db-1"
    link.symlink_to(link.rename(cluster.directory / "log"))
    last_segment = cluster.list_segments()[-1].resolve()
    next_segment = last_segment.with_stem(f"{int(last_segment.stem) + 1:012}")
    tracer = ["strace", "-f", "-P", next_segment, "--trace=fdatasync", "--inject=fdatasync:signal=KILL"]
    config_path = cluster.directory / "monitor.0/seqlink.toml"
    command = ["setpriv", "--pdeathsig=KILL", SEQLINK_MONITOR, "run", "--config", config_path]
    cluster.process_group.start_program(*tracer, *command).assert_exit_status(-signal.SIGKILL)
    assert next_segment.stat().st_size > 0
    link = find_volume(cluster.data_directory) / "db-1"
    link.unlink()
    next_segment.parent.rename(link)


@pytest.mark.parametrize("killed_directory", ["original", "copy"])
@pytest.mark.parametrize("is_path_shared", [False, True])
def test_directory_whose_start_was_killed_cannot_serve_after_its_copy(
    cluster, killed_directory, is_path_shared
):
    cluster.write_in_one_run("key")
    # Independent random steps would give the killed start the higher write ID in half of the trials.
    for trial_index in range(5):
        copy_directory = cluster.data_directory.with_name(f"copy{trial_index}")
        shutil.copytree(cluster.data_directory, copy_directory)
        directories = [cluster.data_directory, copy_directory]
        stale_directory, current_directory = directories[:: 1 if killed_directory == "original" else -1]
        cluster.select_data_directory(stale_directory.name)
        kill_monitor_in_first_log_write(cluster)
        if is_path_shared:
            stale_directory = stale_directory.rename(stale_directory.with_name(f"stale{trial_index}"))
            current_directory = current_directory.rename(cluster.data_directory)
        cluster.select_data_directory(current_directory.name)
        cluster.write_in_one_run("key")
        cluster.select_data_directory(stale_directory.name)
        assert_is_stale(cluster)
        cluster.select_data_directory(current_directory.name)


def test_original_stays_current_if_its_copy_cannot_bind_the_metrics_port(cluster):
    cluster.write_in_one_run("first")
    shutil.copytree(cluster.data_directory, cluster.data_directory.with_name("moved"))
    config_path = cluster.directory / "monitor.0/seqlink.toml"
    original_config = config_path.read_text()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        config = re.sub(r"metrics_address = .*", "", original_config).replace('"data"', '"moved"')
        config_path.write_text(f'metrics_address = "127.0.0.1:{listener.getsockname()[1]}"\n{config}')
        cluster.start_monitor()
        cluster.monitor.assert_exit_status(1)
    assert "serve metrics" in cluster.monitor.read_errors()
    config_path.write_text(original_config)
    cluster.assert_serves_keys(["first"])
