"""The commands that create a cluster's files, and those that work on a stopped monitor's disk."""

import json
import os
import re
import shutil
import subprocess
import tomllib

import pytest
from processes import BINARY_DIRECTORY, SEQLINK, SOURCE_DIRECTORY, run_program, wait_until

SEQLINK_MONITOR = BINARY_DIRECTORY / "seqlink-monitor"


def run_json(cluster_directory, *arguments):
    return json.loads(run_program(SEQLINK, *arguments, "--json", "--directory", cluster_directory))


def read_usage_error(cluster_directory, *arguments):
    result = subprocess.run([SEQLINK, *arguments, "-d", cluster_directory], capture_output=True, text=True)
    assert result.returncode == 2, result.stderr
    return result.stderr


def init_cluster(cluster_directory, *options, monitor_count=1, daemon_count=0):
    sizes = [f"--monitors={monitor_count}", f"--daemons={daemon_count}"]
    run_json(cluster_directory, "cluster", "init", *sizes, *options)
    return cluster_directory


def start_monitors(process_group, cluster_directory):
    monitors = [
        process_group.start_program(SEQLINK_MONITOR, "run", "--config", config_path)
        for config_path in sorted(cluster_directory.glob("monitor.*/seqlink.toml"))
    ]
    run_json(cluster_directory, "kv", "list", "--timeout=100")
    return monitors


def test_init_refuses_ten_monitors(tmp_path):
    addresses = [f"127.0.0.1:{7000 + index}" for index in range(10)]
    assert "1 to 9 monitors, not 10" in read_usage_error(tmp_path, "cluster", "init", "--monitor", *addresses)
    assert not list(tmp_path.iterdir())


def test_backup_refuses_an_output_inside_the_data_directory(tmp_path):
    data_directory = init_cluster(tmp_path) / "monitor.0/data"
    (tmp_path / "link").symlink_to(data_directory)
    command = [SEQLINK_MONITOR, "backup", "--data-directory", data_directory, "--output"]
    result = subprocess.run([*command, tmp_path / "link/superblock"], capture_output=True, text=True)
    assert result.returncode != 0
    assert "inside --data-directory" in result.stderr
    run_program(*command, tmp_path / "monitor.0/data.backup")


def test_issue_needs_an_explicit_role(tmp_path):
    init_cluster(tmp_path)
    assert "states no role" in read_usage_error(tmp_path, "cluster", "issue", "tenant1")
    assert 'start with "client."' in read_usage_error(
        tmp_path, "cluster", "issue", "tenant1", "--role=client"
    )
    assert "has the role admin" in read_usage_error(tmp_path, "cluster", "issue", "admin.1", "--role=daemon")
    assert not (tmp_path / "tenant1").exists()
    run_json(tmp_path, "cluster", "issue", "osd.1", "--role=daemon")
    run_json(tmp_path, "cluster", "issue", "client.tenant1")


def test_issued_daemon_listens_on_loopback_only_in_a_local_cluster(tmp_path):
    run_json(tmp_path / "local", "cluster", "init", "--monitors=1", "--daemons=0")
    run_json(tmp_path / "deployment", "cluster", "init", "--monitor=192.0.2.1:7100")
    for name in ("local", "deployment"):
        run_json(tmp_path / name, "cluster", "issue", "daemon.a")
    assert (
        'host = "daemon.a"\nlisten_address = "127.' in (tmp_path / "local/daemon.a/seqlink.toml").read_text()
    )
    assert 'listen_address = "0.0.0.0:0"' in (tmp_path / "deployment/daemon.a/seqlink.toml").read_text()


def test_empty_option_value_never_takes_the_next_argument(process_group, tmp_path):
    directory = init_cluster(tmp_path / "cluster")
    start_monitors(process_group, directory)
    run_json(directory, "kv", "put", "key", "")
    assert run_json(directory, "kv", "cas", "--if-value=", "key", "new")["is_applied"]
    assert run_json(directory, "kv", "list", "--start-after=", "k")["entries"][0]["value"] == "new"
    assert "--monitors" in read_usage_error(
        tmp_path / "other", "cluster", "init", "--monitors=", "--daemons=0"
    )
    assert "--days" in read_usage_error(directory, "cluster", "renew", "--days=", "5")


@pytest.mark.parametrize("program", ["seqlink-load", "seqlink-load-tcp"])
def test_empty_option_value_of_a_load_daemon_never_takes_the_next_argument(program):
    assert "Usage" in run_program(BINARY_DIRECTORY / program, "--run-directory=", "--help")


def test_integer_option_with_leading_zeros_is_decimal(tmp_path):
    init_cluster(tmp_path, monitor_count="01", daemon_count="010")
    assert len(list(tmp_path.glob("daemon.*"))) == 10


def test_restore_refuses_a_time_in_nanoseconds(tmp_path):
    data_directory = init_cluster(tmp_path / "cluster") / "monitor.0/data"
    run_program(
        SEQLINK_MONITOR, "backup", "--data-directory", data_directory, "--output", tmp_path / "backup"
    )
    options = ["--data-directory=restored", "--input=backup", "--name=monitor.0"]
    result = subprocess.run(
        [SEQLINK_MONITOR, "restore", *options, f"--time-us={18 * 10**17}"],
        cwd=tmp_path,
        capture_output=True,
        text=True,
    )
    assert result.returncode == 2
    assert "--time-us" in result.stderr
    assert not (tmp_path / "restored").exists()


def test_keys_and_store_are_private_despite_leftover_files(process_group, tmp_path):
    directory = init_cluster(tmp_path / "cluster")
    key_path = directory / "monitor.0/credentials/monitor.0.key"
    data_directory = directory / "monitor.0/data"
    for path in (key_path.with_suffix(".key.tmp"), tmp_path / "backup.partial"):
        path.touch()
        path.chmod(0o644)
    data_directory.chmod(0o755)
    run_json(directory, "cluster", "renew")
    run_program(
        SEQLINK_MONITOR, "backup", "--data-directory", data_directory, "--output", tmp_path / "backup"
    )
    start_monitors(process_group, directory)
    for path in (key_path, tmp_path / "backup", data_directory, *data_directory.rglob("*")):
        assert path.stat().st_mode & 0o077 == 0, path


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_commands_of_root_keep_the_owner(process_group, tmp_path):
    process_directory = init_cluster(tmp_path / "cluster") / "monitor.0"
    (process_directory / "data/disk.lock").unlink()
    run_program("chown", "-R", "4321:4322", process_directory)
    run_program(SEQLINK_MONITOR, "dump", "--data-directory", process_directory / "data")
    assert (process_directory / "data/disk.lock").stat().st_uid == 4321
    monitor = start_monitors(process_group, tmp_path / "cluster")[0]
    monitor.child.terminate()
    monitor.assert_exit_status(0)
    run_json(tmp_path / "cluster", "cluster", "renew")
    assert {(path.stat().st_uid, path.stat().st_gid) for path in process_directory.rglob("*")} == {
        (4321, 4322)
    }


def test_store_survives_a_second_deployment_of_the_unused_directory(process_group, tmp_path):
    cluster = init_cluster(tmp_path / "cluster")
    config_path = cluster / "monitor.0/seqlink.toml"
    config_path.write_text(config_path.read_text() + "\n[monitor]\nretained_log_mib = 1\n")
    shutil.copytree(cluster / "monitor.0", tmp_path / "unused")
    [monitor] = start_monitors(process_group, cluster)
    (tmp_path / "value").write_bytes(bytes(4 << 20))

    def write_large_value():
        run_json(cluster, "kv", "put", "large", "--file", tmp_path / "value", "--timeout=100")
        return "trimmed the log" in monitor.read_errors()

    wait_until(write_large_value)
    monitor.child.terminate()
    monitor.assert_exit_status(0)
    shutil.copytree(tmp_path / "unused", cluster / "monitor.0", dirs_exist_ok=True)
    monitor = process_group.start_program(SEQLINK_MONITOR, "run", "--config", config_path)
    wait_until(lambda: "listens on" in monitor.read_errors() or monitor.child.poll() is not None)
    assert "copied over another" not in monitor.read_errors()
    run_json(cluster, "kv", "get", "large", "--timeout=100")


def test_wait_of_an_addition_outlasts_an_outage(process_group, tmp_path):
    cluster = init_cluster(tmp_path / "cluster")
    [monitor] = start_monitors(process_group, cluster)
    admin_path = cluster / "admin.0/seqlink.toml"
    address = tomllib.loads(admin_path.read_text())["monitors"][0]["address"].split(":")[0] + ":7199"
    run_json(cluster, "cluster", "issue", "monitor.1", "--address", address)
    command = process_group.start_program(
        SEQLINK, "monitor", "add", "monitor.1", address, "--wait=100", "--timeout=10", "--directory", cluster
    )
    wait_until(lambda: "monitor.1" in admin_path.read_text())
    monitor.kill_process()
    with pytest.raises(subprocess.TimeoutExpired):
        command.child.wait(12)
    start_monitors(process_group, cluster)
    command.assert_exit_status(0)


def test_down_in_a_copied_directory_stops_no_process_of_the_original(tmp_path):
    cluster = init_cluster(tmp_path / "cluster", daemon_count=1)
    try:
        run_json(cluster, "cluster", "up", "--timeout=100")
        shutil.copytree(cluster, tmp_path / "copy", ignore=shutil.ignore_patterns("data"))
        assert "daemon.0" not in json.dumps(run_json(tmp_path / "copy", "cluster", "down"))
        pid = int((cluster / "monitor.0/pid").read_text().split()[0])
        run_json(cluster, "kv", "put", "key", "value", "--timeout=60")
        cluster = cluster.rename(tmp_path / "moved")
    finally:
        output = run_program(SEQLINK, "cluster", "down", "--json", "--directory", cluster)
    assert "monitor.0" in output, f"process {pid} still runs"
    assert "daemon.0" in output


def run_without_threads(*arguments):
    """RLIMIT_NPROC does not apply to root, and LeakSanitizer needs a thread."""
    user_options = ["--reuid=4321", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
    command = ["setpriv", *(user_options if os.geteuid() == 0 else []), "prlimit", "--nproc=1", *arguments]
    environment = os.environ | {"ASAN_OPTIONS": "detect_leaks=0"}
    return subprocess.run(command, capture_output=True, text=True, env=environment, timeout=120)


def test_monitor_exits_with_1_at_a_thread_limit(process_group, tmp_path):
    cluster = init_cluster(tmp_path / "cluster")
    if os.geteuid() == 0:
        run_program("chown", "-R", "4321", cluster)
    result = run_without_threads(SEQLINK_MONITOR, "run", "--config", cluster / "monitor.0/seqlink.toml")
    assert result.returncode == 1, result.stderr
    assert "create thread" in result.stderr
    start_monitors(process_group, cluster)


def test_renewal_needs_no_thread(tmp_path):
    result = run_without_threads(SEQLINK, "cluster", "renew", "--directory", init_cluster(tmp_path))
    assert result.returncode == 0, result.stderr
    assert "renewed 2 certificates" in result.stdout


def test_units_restart_after_a_signal_that_systemd_calls_clean():
    units = list((SOURCE_DIRECTORY / "packaging/systemd").iterdir())
    assert [re.findall(r"^Restart=(.*)", unit.read_text(), re.MULTILINE) for unit in units] == [
        ["always"]
    ] * 2


def use_cluster(process_group, directory):
    """Boots a daemon, writes a key and kills everything. Returns the version, epoch and incarnation."""
    processes = start_monitors(process_group, directory)
    daemon_config = directory / "daemon.0/seqlink.toml"
    processes.append(
        process_group.start_program(BINARY_DIRECTORY / "seqlink-load", "--config", daemon_config)
    )
    run_json(directory, "status", "--wait=100", "--daemons=1")
    version = run_json(directory, "kv", "put", directory.name, "value")["index"]
    daemon_list = run_json(directory, "daemon", "list")
    for process in processes:
        process.kill_process()
    return version, daemon_list["epoch"], daemon_list["daemons"][0]["incarnation"]


def test_each_restore_of_a_killed_monitor_exceeds_all_earlier_counters(process_group, tmp_path):
    backup_path = tmp_path / "backup"
    old_directory = init_cluster(tmp_path / "old", daemon_count=1)
    old_version, _, _ = use_cluster(process_group, old_directory)
    run_program(
        SEQLINK_MONITOR,
        "backup",
        "--data-directory",
        old_directory / "monitor.0/data",
        "--output",
        backup_path,
    )
    earlier_counters = use_cluster(process_group, old_directory)
    for name in ("first", "second"):
        directory = init_cluster(tmp_path / name, "--restore", backup_path, monitor_count=3, daemon_count=1)
        counters = use_cluster(process_group, directory)
        assert all(new > old for new, old in zip(counters, earlier_counters, strict=True))
        earlier_counters = counters
        start_monitors(process_group, directory)
        entries = run_json(directory, "kv", "list")["entries"]
        assert {entry["key"]: entry["version"] for entry in entries} == {
            "old": old_version,
            name: counters[0],
        }
