"""The monitor disks and the backups that earlier releases wrote open whole. See write_fixtures.sh."""

import json
import operator
import re
import shutil
import subprocess
import time

import pytest
from known_issues import check_promise, proven_limit
from processes import BINARY_DIRECTORY, SEQLINK, run_program, wait_until

SEQLINK_MONITOR = BINARY_DIRECTORY / "seqlink-monitor"


@pytest.fixture(params=["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.5.1"])
def release(request):
    return request.param


def run_json(cluster_directory, *arguments):
    return json.loads(run_program(SEQLINK, *arguments, "--json", "--directory", cluster_directory))


def run_command(cluster_directory, *arguments):
    return subprocess.run([SEQLINK, *arguments, "-d", cluster_directory], capture_output=True, text=True)


def confirm_member_list(cluster_directory, names):
    """Runs the command that `seqlink status` prints, once every monitor of `names` waits for it."""
    expected_text = f"an operator must confirm [{', '.join(names)}]\n"
    wait_until(lambda: run_command(cluster_directory, "status").stdout.count(expected_text) == len(names))
    assert "seqlink monitor recover --yes" in run_command(cluster_directory, "status").stdout
    assert f"[{', '.join(names)}]" in run_command(cluster_directory, "monitor", "recover").stderr
    run_json(cluster_directory, "monitor", "recover", "--yes")


def start_monitors(process_group, cluster_directory, needs_confirmation=False):
    monitors = [
        process_group.start_program(SEQLINK_MONITOR, "run", "--config", config_path)
        for config_path in cluster_directory.glob("monitor.*/seqlink.toml")
    ]
    if needs_confirmation:
        confirm_member_list(cluster_directory, ["monitor.0", "monitor.1", "monitor.2"])
    run_json(cluster_directory, "status", "--wait", "100")
    return monitors


def decode_field(entry, name):
    return entry[name].encode() if name in entry else bytes.fromhex(entry[f"{name}_hex"])


def assert_store_equals(cluster_directory, expected_directory, release, is_restored=False):
    entries = [
        [decode_field(entry, "key").hex(), entry["version"], decode_field(entry, "value").hex()]
        for entry in run_json(cluster_directory, "kv", "list")["entries"]
    ]
    assert entries == json.loads((expected_directory / "expected.json").read_text())
    client_config = cluster_directory / "client.0/seqlink.toml"
    if not client_config.exists():
        run_json(cluster_directory, "cluster", "issue", "client.0")
    # Every certificate keeps its earlier access. Release 0.1.0 had no grants.
    result = subprocess.run(
        [SEQLINK, "kv", "get", "overwritten", "--config", client_config], capture_output=True, text=True
    )
    assert result.stdout == (expected_directory.name if release == "0.1.0" else "")
    fields = ("name", "host", "address", "state", "cause")
    daemons = run_json(cluster_directory, "daemon", "list")["daemons"]
    expected_daemons = json.loads((expected_directory / "daemons.json").read_text())["daemons"]
    assert [[daemon[field] for field in fields] for daemon in daemons] == [
        [daemon[field] for field in fields] for daemon in expected_daemons
    ]
    compare = operator.gt if is_restored else operator.eq
    for daemon, expected in zip(daemons, expected_daemons, strict=True):
        assert compare(daemon["incarnation"], expected["incarnation"])


def create_released_cluster(cluster_directory, fixture_directory, fixture_name):
    run_json(cluster_directory, "cluster", "init", "--monitors=3", "--daemons=0")
    cluster_id = (fixture_directory / "cluster_id").read_text().strip()
    for path in cluster_directory.glob("*/seqlink.toml"):
        path.write_text(re.sub(r'cluster_id = ".*"', f'cluster_id = "{cluster_id}"', path.read_text()))
    for directory in cluster_directory.glob("monitor.*"):
        shutil.rmtree(directory / "data")
        (fixture_directory / fixture_name / directory.name).rename(directory / "data")


@pytest.mark.parametrize("fixture_name", ["clean", "killed"])
def test_cluster_starts_on_released_disks(process_group, tmp_path, release, fixture_directory, fixture_name):
    cluster_directory = tmp_path / "cluster"
    create_released_cluster(cluster_directory, fixture_directory, fixture_name)

    # The second start reads what the first one migrated.
    for needs_confirmation in (release == "0.1.0", False):
        monitors = start_monitors(process_group, cluster_directory, needs_confirmation)
        assert_store_equals(cluster_directory, fixture_directory / fixture_name, release)
        assert (
            run_json(cluster_directory, "kv", "put", "new", "value")["index"] < 1_000_000
        )  # No new history.
        run_json(cluster_directory, "kv", "delete", "new")
        for monitor in monitors:
            monitor.child.terminate()
        for monitor in monitors:
            monitor.assert_exit_status(0)
            assert "empty store" not in monitor.read_errors()
            assert "sync: " not in monitor.read_errors()


def omit_monitor(config_path, name):
    config_path.write_text(
        re.sub(rf'\[\[monitors]]\nname = "{name}"\naddress = .*\n', "", config_path.read_text())
    )


def start_monitor(process_group, cluster_directory, index):
    config_path = cluster_directory / f"monitor.{index}/seqlink.toml"
    return process_group.start_program(SEQLINK_MONITOR, "run", "--config", config_path)


def wait_for_log_text(monitor, text):
    wait_until(lambda: text in monitor.read_errors())


@pytest.mark.parametrize("release", ["0.1.0"])
def test_released_disk_refuses_a_list_that_omits_its_vote(process_group, tmp_path, fixture_directory):
    cluster_directory = tmp_path / "cluster"
    create_released_cluster(cluster_directory, fixture_directory, "killed")
    config_path = cluster_directory / "monitor.0/seqlink.toml"
    original_text = config_path.read_text()
    omit_monitor(config_path, "monitor.2")
    command = [SEQLINK_MONITOR, "run", "--config", config_path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode != 0
    assert "belongs to a cluster of at least 3" in result.stderr

    config_path.write_text(original_text)
    start_monitors(process_group, cluster_directory, needs_confirmation=True)
    assert_store_equals(cluster_directory, fixture_directory / "killed", "0.1.0")


# No disk of the fixture "clean" has voted for monitor.2.
@pytest.mark.parametrize("release", ["0.1.0"])
def test_released_disks_refuse_a_list_that_omits_a_running_monitor(
    process_group, tmp_path, fixture_directory
):
    cluster_directory = tmp_path / "cluster"
    create_released_cluster(cluster_directory, fixture_directory, "clean")
    original_texts = {path: path.read_text() for path in cluster_directory.glob("monitor.[01]/seqlink.toml")}
    for path in original_texts:
        omit_monitor(path, "monitor.2")
    monitors = [start_monitor(process_group, cluster_directory, 2)]
    for index in (0, 1):
        monitors.append(start_monitor(process_group, cluster_directory, index))
        wait_for_log_text(monitors[-1], "[monitor.0, monitor.1] omits monitor.2")
    result = run_command(cluster_directory, "monitor", "recover", "--yes", "--timeout=3")
    assert result.returncode == 2
    assert "omits monitor.2" in result.stderr
    assert run_command(cluster_directory, "kv", "put", "key", "value", "--timeout=6").returncode == 3

    for monitor in monitors:
        monitor.child.terminate()
        monitor.assert_exit_status(0)
    for path, text in original_texts.items():
        path.write_text(text)
    start_monitors(process_group, cluster_directory, needs_confirmation=True)
    assert_store_equals(cluster_directory, fixture_directory / "clean", "0.1.0")


@pytest.mark.parametrize("release", ["0.1.0"])
def test_status_is_unhealthy_when_an_omitted_monitor_starts_late(process_group, tmp_path, fixture_directory):
    cluster_directory = tmp_path / "cluster"
    create_released_cluster(cluster_directory, fixture_directory, "clean")
    for index in (0, 1):
        omit_monitor(cluster_directory / f"monitor.{index}/seqlink.toml", "monitor.2")
        monitor = start_monitor(process_group, cluster_directory, index)
    assert run_command(cluster_directory, "kv", "put", "key", "value", "--timeout=6").returncode == 3
    omit_monitor(cluster_directory / "admin.0/seqlink.toml", "monitor.2")
    confirm_member_list(cluster_directory, ["monitor.0", "monitor.1"])
    run_json(cluster_directory, "status", "--wait", "100")
    start_monitor(process_group, cluster_directory, 2)
    wait_for_log_text(monitor, "omits monitor.2")
    result = run_command(cluster_directory, "status")
    assert result.returncode != 0
    assert "[monitor.0, monitor.1] omits monitor.2" in result.stdout


# A cluster of two monitors writes the same records as these disks hold.
@proven_limit
@pytest.mark.parametrize("release", ["0.1.0"])
def test_released_disks_refuse_a_list_that_omits_a_stopped_monitor(
    process_group, tmp_path, fixture_directory
):
    cluster_directory = tmp_path / "cluster"
    create_released_cluster(cluster_directory, fixture_directory, "clean")
    for name in ("admin.0", "monitor.0", "monitor.1"):
        omit_monitor(cluster_directory / name / "seqlink.toml", "monitor.2")
    for index in (0, 1):
        start_monitor(process_group, cluster_directory, index)
    confirm_member_list(cluster_directory, ["monitor.0", "monitor.1"])
    result = run_command(cluster_directory, "status", "--wait=100")
    check_promise(result.returncode != 0, result.stdout)


def test_released_backup_restores(process_group, tmp_path, release, fixture_directory):
    cluster_directory = tmp_path / "cluster"
    backup_path = fixture_directory / "store.backup"
    options = ["--monitors=3", "--daemons=0", "--restore", backup_path, f"--min-version={2**52}"]
    assert run_json(cluster_directory, "cluster", "init", *options)["first_version"] == 2**52
    start_monitors(process_group, cluster_directory)
    assert_store_equals(cluster_directory, fixture_directory / "clean", release, is_restored=True)
    assert run_json(cluster_directory, "kv", "put", "new", "value")["index"] > 2**52
    if release != "0.1.0":
        return

    upgrade_grant = {"name": "*", "access": "write", "prefix": ""}
    assert run_json(cluster_directory, "auth", "list")["grants"] == [upgrade_grant]
    run_json(cluster_directory, "auth", "revoke", "*", "")
    assert run_json(cluster_directory, "auth", "list")["grants"] == []


def omit_fields(records, names):
    return [{name: value for name, value in record.items() if name not in names} for record in records]


def assert_records_equal(cluster_directory, expected_directory, is_restored=False):
    # A restore moves the map to a new epoch.
    omitted_names = {"remaining_s", "epoch"} if is_restored else {"remaining_s"}
    for command, table in (
        ("lease", "leases"),
        ("blocklist", "blocklist"),
        ("map", "values"),
        ("auth", "grants"),
        ("quota", "quotas"),
    ):
        expected = json.loads((expected_directory / f"{command}.json").read_text())[table]
        assert expected
        records = run_json(cluster_directory, command, "list")[table]
        assert omit_fields(records, omitted_names) == omit_fields(expected, omitted_names)


def can_acquire_lock(cluster_directory, key):
    command = [SEQLINK, "lock", key, "-d", cluster_directory, "--wait=0.2", "--timeout=100", "--", "true"]
    return subprocess.run(command, capture_output=True).returncode == 0


def assert_locks_pass_on(cluster_directory):
    """The released holders still exclude others, and their leases still own their keys."""
    keys = ("lock/uncontended", "lock/contended")
    assert not any(can_acquire_lock(cluster_directory, key) for key in keys)
    for lease in run_json(cluster_directory, "lease", "list")["leases"]:
        run_command(cluster_directory, "lease", "revoke", lease["lease_id"])
    for prefix in ("lock/", "leased/"):
        assert run_json(cluster_directory, "kv", "list", prefix)["entries"] == []
    wait_until(lambda: all(can_acquire_lock(cluster_directory, key) for key in keys))


def install_write_markers(cluster_directory, fixture_directory):
    for path in (fixture_directory / "recovered").glob("seqlink-write-marker-*"):
        for directory in cluster_directory.glob("monitor.*"):
            shutil.copy(path, directory)


@pytest.mark.parametrize("release", ["0.5.1"])
def test_recovered_disks_keep_every_kind_of_record(process_group, tmp_path, release, fixture_directory):
    cluster_directory = tmp_path / "cluster"
    expected_directory = fixture_directory / "recovered"
    create_released_cluster(cluster_directory, fixture_directory, "recovered")
    install_write_markers(cluster_directory, fixture_directory)
    monitors = start_monitors(process_group, cluster_directory)
    assert_store_equals(cluster_directory, expected_directory, release)
    assert_records_equal(cluster_directory, expected_directory)
    expected_events = json.loads((expected_directory / "events.json").read_text())["events"]
    assert run_json(cluster_directory, "events")["events"][: len(expected_events)] == expected_events
    assert_locks_pass_on(cluster_directory)
    for monitor in monitors:
        assert "earlier copy" not in monitor.read_errors()
        assert "sync: " not in monitor.read_errors()


@pytest.mark.parametrize("release", ["0.5.1"])
def test_backup_of_recovered_disk_keeps_every_kind_of_record(
    process_group, tmp_path, release, fixture_directory
):
    cluster_directory = tmp_path / "cluster"
    expected_directory = fixture_directory / "recovered"
    options = ["--monitors=3", "--daemons=0", "--restore", expected_directory / "store.backup"]
    run_json(cluster_directory, "cluster", "init", *options, f"--min-version={2**52}")
    start_monitors(process_group, cluster_directory)
    assert_store_equals(cluster_directory, expected_directory, release, is_restored=True)
    assert_records_equal(cluster_directory, expected_directory, is_restored=True)
    assert_locks_pass_on(cluster_directory)


@pytest.mark.parametrize("release", ["0.5.1"])
def test_released_write_marker_reveals_an_earlier_disk(process_group, tmp_path, fixture_directory):
    cluster_directory = tmp_path / "cluster"
    create_released_cluster(cluster_directory, fixture_directory, "clean")
    install_write_markers(cluster_directory, fixture_directory)
    wait_for_log_text(start_monitor(process_group, cluster_directory, 0), "earlier copy")


@pytest.mark.parametrize("release", ["0.5.1"])
def test_daemon_continues_above_its_released_incarnation(process_group, tmp_path, fixture_directory):
    cluster_directory = tmp_path / "cluster"
    run_json(cluster_directory, "cluster", "init", "--monitors=1", "--daemons=1")
    # The number is raised above the wall clock, from which a daemon without a readable file would start.
    text = (fixture_directory / "recovered/incarnation").read_text()
    stored_incarnation = time.time_ns() // 1000 + 3600 * 10**6
    data_directory = cluster_directory / "daemon.0/data"
    data_directory.mkdir(exist_ok=True)
    (data_directory / "incarnation").write_text(re.sub(r"\d{16,}", str(stored_incarnation), text))
    start_monitors(process_group, cluster_directory)
    process_group.start_program(
        BINARY_DIRECTORY / "seqlink-load", "--config", cluster_directory / "daemon.0/seqlink.toml"
    )
    run_json(cluster_directory, "status", "--wait=100", "--daemons=1")
    assert run_json(cluster_directory, "daemon", "list")["daemons"][0]["incarnation"] > stored_incarnation
