"""Earlier states of a monitor's data directory are copied over it, and its starts and stops are killed."""

import itertools
import re
import shutil
import signal
import subprocess
import tomllib

import pytest
from processes import SEQLINK, run_program, wait_until
from test_disk_faults import SEQLINK_MONITOR, Cluster, extract_released_disks, read_files
from volumes import find_volume, remove_write_marker

RELEASES = ["0.1.0", "0.2.0", "0.3.0", "0.4.0"]
# A checksum, and format version 6.
VERSION_SUPERBLOCK_PATTERN = re.compile(rb".{8}\x08\x06", re.DOTALL)


@pytest.fixture
def cluster(process_group, tmp_path):
    return Cluster(process_group, tmp_path / "cluster")


def write_files(files):
    for path, contents in files.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(contents)


def list_partial_copies(files):
    """Returns each file alone, whole and truncated, and then all of them."""
    halves = [{path: contents[: len(contents) // 2]} for path, contents in files.items()]
    return [*halves, *({path: contents} for path, contents in files.items()), files]


def read_dump(cluster):
    return run_program(SEQLINK_MONITOR, "dump", "--hash-values", "--data-directory", cluster.data_directory)


def read_keys(cluster):
    return [line for line in read_dump(cluster).splitlines() if line.startswith("entry kv ")]


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_no_partial_copy_changes_a_later_state(cluster, signal_number, is_rebooted):
    earlier_states = [read_files(cluster.data_directory)]
    cluster.start_monitor()
    cluster.put_value("key0")
    earlier_states.append(read_files(cluster.data_directory))
    cluster.stop_monitor()
    earlier_states.append(read_files(cluster.data_directory))
    cluster.write_in_one_run("key1", signal_number=signal.SIGKILL)
    earlier_states.append(read_files(cluster.data_directory))
    for index, state in enumerate(earlier_states, start=2):
        cluster.write_in_one_run(f"key{index}", signal_number=signal_number)
        if is_rebooted:
            remove_write_marker(cluster.data_directory)
        volume = find_volume(cluster.data_directory)
        expected_files, expected_dump = read_files(volume), read_dump(cluster)
        for files in list_partial_copies(state):
            write_files(files)
            assert read_dump(cluster) == expected_dump, list(files)
        assert read_files(volume) == expected_files
    cluster.assert_serves_keys([f"key{index}" for index in range(6)])
    assert len(list(cluster.data_directory.glob("volume-*"))) == 4


def test_copy_of_a_running_monitor_changes_nothing_after_its_stop(cluster):
    cluster.start_monitor()
    cluster.put_value("first")
    files = read_files(cluster.data_directory)
    cluster.put_value("second")
    cluster.stop_monitor()
    write_files(files)
    cluster.assert_serves_keys(["first", "second"])


def test_monitor_confirms_no_write_into_a_segment_that_a_copy_has_replaced(cluster, tmp_path):
    cluster.start_monitor()
    cluster.put_value("first")
    segment = cluster.list_segments()[-1]
    shutil.copy(segment, tmp_path / "copy")
    cluster.put_value("second")
    (tmp_path / "copy").rename(segment)
    command = [SEQLINK, "kv", "put", "third", "value", "--timeout=2", "--directory", cluster.directory]
    assert subprocess.run(command).returncode != 0
    cluster.monitor.assert_exit_status(1)
    assert "replaced while it was in use" in cluster.monitor.read_errors()
    cluster.start_monitor()
    assert cluster.run_json("kv", "get", "second", "--timeout=100")["value"] == "value"


def test_copies_over_a_running_monitor_lose_no_key(cluster):
    files = read_files(cluster.data_directory)
    cluster.write_in_one_run("first")
    files |= read_files(cluster.data_directory)
    cluster.start_monitor()
    cluster.put_value("second")
    write_files(files)
    cluster.put_value("third")
    cluster.stop_monitor(signal.SIGKILL)
    cluster.assert_serves_keys(["first", "second", "third"])


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_backup_is_complete_after_a_used_copy_overwrote_the_disk(cluster, tmp_path, signal_number):
    cluster.write_in_one_run("first")
    files = read_files(cluster.data_directory)
    cluster.write_in_one_run("confirmed-key", signal_number=signal_number)
    write_files(files)
    assert cluster.run_offline("backup", "--output", tmp_path / "backup").returncode == 0
    assert b"confirmed-key" in (tmp_path / "backup").read_bytes()


def test_unused_disks_copied_over_replaced_ones_lose_no_key(process_group, tmp_path):
    directory = tmp_path / "cluster"
    run_program(SEQLINK, "cluster", "init", "--monitors=3", "--daemons=0", "--directory", directory)
    data_directories = [directory / f"monitor.{index}/data" for index in range(3)]
    unused_disks = [read_files(data_directory) for data_directory in data_directories]
    monitors = [
        process_group.start_program(SEQLINK_MONITOR, "run", "--config", path.with_name("seqlink.toml"))
        for path in data_directories
    ]
    run_program(SEQLINK, "kv", "put", "key", "value", "--timeout=100", "--directory", directory)
    for index, data_directory in enumerate(data_directories):
        run_program(SEQLINK, "status", "--wait=100", "--directory", directory)
        monitors[index].kill_process()
        shutil.rmtree(data_directory)
        monitors[index] = process_group.start_program(*monitors[index].child.args)
    run_program(SEQLINK, "status", "--wait=100", "--directory", directory)
    for monitor, files in zip(monitors, unused_disks, strict=True):
        monitor.kill_process()
        write_files(files)
    for monitor in monitors:
        process_group.start_program(*monitor.child.args)
    assert run_program(SEQLINK, "kv", "get", "key", "--timeout=100", "--directory", directory) == "value"


@pytest.mark.parametrize("has_run", [False, True])
@pytest.mark.parametrize("old_release", ["current", *RELEASES])
def test_disk_copied_over_that_of_another_cluster_is_refused(cluster, tmp_path, old_release, has_run):
    if old_release == "current":
        old_cluster = Cluster(cluster.process_group, tmp_path / "old")
        old_cluster.write_in_one_run("old")
        old_directory = old_cluster.data_directory
    else:
        old_directory = extract_released_disks(tmp_path / "old", old_release) / "killed/monitor.0"
    if has_run:
        cluster.write_in_one_run("new")
    shutil.copytree(cluster.data_directory, old_directory, dirs_exist_ok=True)
    shutil.rmtree(cluster.data_directory)
    old_directory.rename(cluster.data_directory)
    expected_files = read_files(cluster.data_directory)
    assert ("copied over another" if has_run else "the disk belongs to") in cluster.start_monitor()
    cluster.monitor.assert_exit_status(1)
    assert read_files(cluster.data_directory) == expected_files


def install_released_disk(cluster, fixture_directory, fixture_name):
    """The monitor then waits for its two peers."""
    cluster_id = (fixture_directory / "cluster_id").read_text().strip()
    config_path = cluster.directory / "monitor.0/seqlink.toml"
    config = re.sub(r'cluster_id = ".*"', f'cluster_id = "{cluster_id}"', config_path.read_text())
    monitors = tomllib.loads(config)["monitors"]
    host, port = monitors[0]["address"].split(":")
    for index in range(len(monitors), 3):
        config += f'\n[[monitors]]\nname = "monitor.{index}"\naddress = "{host}:{int(port) + index}"\n'
    config_path.write_text(config)
    shutil.rmtree(cluster.data_directory)
    shutil.copytree(fixture_directory / fixture_name / "monitor.0", cluster.data_directory)


def assert_start_keeps_keys(cluster, expected_keys):
    assert "recovering: is_initialized true" in cluster.start_monitor()
    cluster.stop_monitor()
    assert read_keys(cluster) == expected_keys
    assert VERSION_SUPERBLOCK_PATTERN.fullmatch((cluster.data_directory / "superblock").read_bytes())


@pytest.mark.parametrize("fixture_name", ["clean", "killed"])
@pytest.mark.parametrize("release", RELEASES)
def test_no_partial_copy_of_a_released_disk_changes_its_migration(cluster, fixture_directory, fixture_name):
    install_released_disk(cluster, fixture_directory, fixture_name)
    released_files, expected_keys = read_files(cluster.data_directory), read_keys(cluster)
    assert_start_keeps_keys(cluster, expected_keys)
    assert not list(cluster.data_directory.glob("db-*"))
    volume = find_volume(cluster.data_directory)
    expected_files = read_files(volume)
    for files in list_partial_copies(released_files):
        write_files(files)
        assert read_keys(cluster) == expected_keys, list(files)
    assert read_files(volume) == expected_files
    assert_start_keeps_keys(cluster, expected_keys)


@pytest.mark.parametrize("release", RELEASES)
def test_released_disk_copied_over_another_is_ignored_or_refused(cluster, fixture_directory):
    install_released_disk(cluster, fixture_directory, "killed")
    expected_keys = read_keys(cluster)
    assert_start_keeps_keys(cluster, expected_keys)
    shutil.copytree(fixture_directory / "clean/monitor.1", cluster.data_directory, dirs_exist_ok=True)
    assert_start_keeps_keys(cluster, expected_keys)

    # The disk "killed" is what the earlier release has made of "clean", as after a downgrade.
    remove_write_marker(cluster.data_directory)
    install_released_disk(cluster, fixture_directory, "clean")
    assert_start_keeps_keys(cluster, read_keys(cluster))
    shutil.copytree(fixture_directory / "killed/monitor.0", cluster.data_directory, dirs_exist_ok=True)
    assert "copied over another" in cluster.start_monitor()
    cluster.monitor.assert_exit_status(1)
    assert "copied over another" in cluster.run_offline("dump").stderr
    shutil.rmtree(find_volume(cluster.data_directory))
    remove_write_marker(cluster.data_directory)
    assert_start_keeps_keys(cluster, expected_keys)


def kill_at_system_call(cluster, name, number):
    """Starts and stops the monitor. Returns whether its main thread reached that call, and was killed."""
    if subprocess.run(["strace", "--output=/dev/null", "true"]).returncode != 0:
        pytest.skip("needs ptrace")
    tracer = ["strace", "-D", "--output=/dev/null", f"--inject={name}:signal=KILL:when={number}"]
    # LeakSanitizer does not work under ptrace.
    tracer += ["--env=LSAN_OPTIONS=detect_leaks=0"]
    config_path = cluster.directory / "monitor.0/seqlink.toml"
    monitor = cluster.process_group.start_program(*tracer, SEQLINK_MONITOR, "run", "--config", config_path)
    wait_until(lambda: "listens on" in monitor.read_errors() or monitor.child.poll() is not None)
    monitor.child.terminate()
    assert monitor.child.wait() in (0, -signal.SIGKILL), monitor.read_errors()
    return monitor.child.returncode != 0


def kill_at_each_step(cluster):
    """Yields after each kill, which starts from the present files. An fsync follows each step."""
    initial_files = read_files(cluster.data_directory)
    for number in itertools.count(1):
        remove_write_marker(cluster.data_directory)
        shutil.rmtree(cluster.data_directory)
        write_files(initial_files)
        (cluster.directory / "admin.0/cluster-directory").unlink(missing_ok=True)
        if not kill_at_system_call(cluster, "fsync", number):
            break
        yield
    assert number > 6


@pytest.mark.parametrize("initial_keys", [[], ["first"]])
def test_kill_at_each_step_of_a_start_and_stop_loses_no_key(cluster, initial_keys):
    for key in initial_keys:
        cluster.write_in_one_run(key, signal_number=signal.SIGKILL)
    for _ in kill_at_each_step(cluster):
        files = read_files(cluster.data_directory)
        cluster.write_in_one_run("second")
        write_files(files)
        assert len(read_keys(cluster)) == len(initial_keys) + 1


@pytest.mark.parametrize("release", RELEASES)
def test_kill_at_each_step_of_a_migration_loses_no_key(cluster, fixture_directory):
    install_released_disk(cluster, fixture_directory, "killed")
    expected_keys, released_files = read_keys(cluster), read_files(cluster.data_directory)
    for _ in kill_at_each_step(cluster):
        # The earlier release either refuses the directory, or finds its files unchanged.
        if not VERSION_SUPERBLOCK_PATTERN.fullmatch((cluster.data_directory / "superblock").read_bytes()):
            assert released_files.items() <= read_files(cluster.data_directory).items()
        assert_start_keeps_keys(cluster, expected_keys)
