"""A monitor's unused data directory is copied over its used one."""

import shutil
import signal
import tomllib

import pytest
from known_issues import check_promise, known_issue
from processes import wait_until
from test_disk_faults import Cluster, read_files


@pytest.fixture
def cluster(process_group, tmp_path):
    return Cluster(process_group, tmp_path / "cluster")


def write_until_log_is_trimmed(cluster, signal_number=signal.SIGTERM):
    config_path = cluster.directory / "monitor.0/seqlink.toml"
    config_path.write_text(config_path.read_text() + "\n[monitor]\nretained_log_mib = 1\n")
    cluster.start_monitor()
    value_path = cluster.directory / "value"
    value_path.write_bytes(bytes(4 << 20))

    def write_large_value():
        cluster.run_json("kv", "put", "large", "--file", value_path, "--timeout=100")
        return "trimmed the log" in cluster.monitor.read_errors()

    wait_until(write_large_value)
    cluster.stop_monitor(signal_number)


@pytest.fixture
def redeploy_unused_disk(cluster, tmp_path):
    shutil.copytree(cluster.data_directory, tmp_path / "unused")
    return lambda: shutil.copytree(tmp_path / "unused", cluster.data_directory, dirs_exist_ok=True)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_unused_disk_copied_over_its_used_state_loses_no_key(cluster, redeploy_unused_disk, signal_number):
    for key in ("first", "second"):
        cluster.write_in_one_run(key)
    redeploy_unused_disk()
    cluster.assert_serves_keys(["first", "second"])
    write_until_log_is_trimmed(cluster, signal_number)
    for _ in range(2):
        redeploy_unused_disk()
        assert "copied over another" in cluster.run_offline("dump").stderr
        cluster.assert_serves_keys(["first", "large", "second"])


# A crash while RocksDB writes its next manifest leaves a prefix of it.
def test_repair_of_an_overwritten_disk_skips_an_incomplete_manifest(cluster, redeploy_unused_disk):
    cluster.write_in_one_run("first")
    write_until_log_is_trimmed(cluster)
    store_directory = cluster.data_directory / "db-2"
    manifest = (store_directory / (store_directory / "CURRENT").read_text().strip()).read_bytes()
    for byte_count in range(0, len(manifest), 16):
        (store_directory / f"MANIFEST-{999999 - byte_count}").write_bytes(manifest[:byte_count])
    redeploy_unused_disk()
    cluster.assert_serves_keys(["first", "large"])


@pytest.mark.parametrize("pattern", ["MANIFEST-*", "*.sst", "*.blob"])
def test_overwritten_disk_with_a_damaged_store_is_refused_and_kept(cluster, redeploy_unused_disk, pattern):
    write_until_log_is_trimmed(cluster)
    for path in (cluster.data_directory / "db-2").glob(pattern):
        path.write_bytes(b"\xff" * path.stat().st_size)
    redeploy_unused_disk()
    expected_files = read_files(cluster.data_directory)
    for _ in range(2):
        assert "copied over another" in cluster.start_monitor()
        cluster.monitor.assert_exit_status(1)
        assert read_files(cluster.data_directory) == expected_files


# The disk then has the files of a new cluster that was deployed over an earlier one with the same ID.
@known_issue
def test_unused_disk_copied_over_a_replaced_one_loses_no_key(cluster, redeploy_unused_disk):
    config = tomllib.loads((cluster.directory / "monitor.0/seqlink.toml").read_text())
    shutil.rmtree(cluster.data_directory)
    assert (
        cluster.run_offline("init", "--cluster-id", config["cluster_id"], "--name=monitor.0").returncode == 0
    )
    cluster.write_in_one_run("first")
    redeploy_unused_disk()
    errors = cluster.start_monitor()
    check_promise("copied over another" not in errors, errors)
    cluster.stop_monitor()
    cluster.assert_serves_keys(["first"])


def test_store_with_an_outdated_manifest_is_kept_and_can_be_reinstated(cluster, tmp_path):
    store_directory = cluster.data_directory / "db-2"
    shutil.copytree(store_directory, tmp_path / "unused")
    cluster.write_in_one_run("first")
    write_until_log_is_trimmed(cluster)
    shutil.copytree(tmp_path / "unused", store_directory, dirs_exist_ok=True)
    expected_files = read_files(store_directory)
    cluster.assert_quarantines("but the log starts after")
    assert read_files(store_directory) == expected_files
    assert cluster.run_offline("reinstate").returncode == 0
    cluster.assert_serves_keys(["first", "large"])


@pytest.mark.parametrize("truncated_pattern", [None, "CURRENT", "MANIFEST-*"])
def test_store_without_the_copied_manifest_can_be_reinstated(cluster, tmp_path, truncated_pattern):
    store_directory = cluster.data_directory / "db-2"
    shutil.copytree(store_directory, tmp_path / "unused")
    cluster.write_in_one_run("first")
    shutil.copy(tmp_path / "unused/CURRENT", store_directory)
    if truncated_pattern:
        [path] = (tmp_path / "unused").glob(truncated_pattern)
        (store_directory / path.name).write_bytes(path.read_bytes()[:10])
    cluster.assert_quarantines("db-2")
    assert cluster.run_offline("reinstate").returncode == 0
    cluster.assert_serves_keys(["first"])


def test_selection_of_a_manifest_keeps_the_proof_of_a_lost_log_end(cluster, tmp_path):
    log_directory = cluster.data_directory / "db-1"
    cluster.write_in_one_run("first")
    shutil.copytree(log_directory, tmp_path / "copy")
    cluster.write_in_one_run("second", signal_number=signal.SIGKILL)
    shutil.rmtree(log_directory)
    shutil.copytree(tmp_path / "copy", log_directory)
    (cluster.data_directory / "db-2/CURRENT").write_bytes(b"")
    cluster.assert_quarantines("CURRENT")
    assert cluster.run_offline("reinstate").returncode == 0
    cluster.assert_quarantines("LAST_BATCH")


def test_failed_reinstate_leaves_the_store_unchanged(cluster, tmp_path):
    store_directory = cluster.data_directory / "db-2"
    shutil.copytree(store_directory, tmp_path / "unused", ignore=lambda *_: ["LAST_BATCH"])
    cluster.write_in_one_run("first")
    write_until_log_is_trimmed(cluster)
    for path in store_directory.glob("MANIFEST-*"):
        path.write_bytes(b"")
    shutil.copytree(tmp_path / "unused", store_directory, dirs_exist_ok=True)
    cluster.assert_quarantines("but the log starts after")
    expected_files = read_files(store_directory)
    assert cluster.run_offline("reinstate").returncode == 1
    assert read_files(store_directory) == expected_files


@pytest.mark.parametrize("omitted_names", [[], ["superblock"]])
def test_backup_distrusts_the_last_batch_of_a_redeployed_restore(cluster, tmp_path, omitted_names):
    config = tomllib.loads((cluster.directory / "monitor.0/seqlink.toml").read_text())
    source_cluster = Cluster(cluster.process_group, tmp_path / "source")
    assert source_cluster.run_offline("backup", "--output", tmp_path / "seed").returncode == 0
    shutil.rmtree(cluster.data_directory)
    options = ["--input", tmp_path / "seed", "--cluster-id", config["cluster_id"], "--name=monitor.0"]
    assert cluster.run_offline("restore", *options).returncode == 0
    assert cluster.run_offline("backup", "--output", tmp_path / "restored").returncode == 0
    shutil.copytree(cluster.data_directory, tmp_path / "unused", ignore=lambda *_: omitted_names)
    cluster.write_in_one_run("confirmed-key")
    shutil.copytree(tmp_path / "unused", cluster.data_directory, dirs_exist_ok=True)
    result = cluster.run_offline("backup", "--output", tmp_path / "backup")
    # It needs no option if a later log write has recorded the entry as settled.
    if result.returncode != 0:
        assert "--uncommitted" in result.stderr
        result = cluster.run_offline("backup", "--output", tmp_path / "backup", "--uncommitted=include")
    assert result.returncode == 0, result.stderr
    assert b"confirmed-key" in (tmp_path / "backup").read_bytes()
