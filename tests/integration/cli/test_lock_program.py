"""How `seqlink lock` runs its program, of which no descendant outlives the lock."""

import json
import os
import signal
import subprocess
from pathlib import Path

import pytest
from processes import BINARY_DIRECTORY, SEQLINK, TIMEOUT_SECONDS, run_program, wait_until

# Prints the IDs of a child, and of an orphan in a session of its own.
START_DESCENDANTS = "sleep 200 & echo $!; (setsid sleep 200 & echo $!)"


def start_holder(process_group, tmp_path, script, ttl_seconds=600):
    process_group.start_monitors(tmp_path / "cluster")
    holder = process_group.start_program(
        *(SEQLINK, "lock", "key", f"--ttl={ttl_seconds}", f"--timeout={TIMEOUT_SECONDS}"),
        *("-d", tmp_path / "cluster", "--", "sh", "-c", script),
    )
    wait_until(lambda: holder.read_output().count(b"\n") == 2)
    return holder, [Path(f"/proc/{int(pid)}") for pid in holder.read_output().split()]


def list_running(descendants):
    return [path for path in descendants if path.exists()]


def test_descendants_end_with_the_lease(process_group, tmp_path):
    holder, descendants = start_holder(process_group, tmp_path, f"{START_DESCENDANTS}; wait", ttl_seconds=15)
    assert list_running(descendants) == descendants
    options = ("-d", tmp_path / "cluster", f"--timeout={TIMEOUT_SECONDS}")
    (lease,) = json.loads(run_program(SEQLINK, "lease", "list", "--json", *options))["leases"]
    run_program(SEQLINK, "lease", "revoke", lease["lease_id"], *options)
    holder.assert_exit_status(1)
    assert "is lost" in holder.read_errors()
    assert list_running(descendants) == []


@pytest.mark.parametrize("preamble", ["", "trap '' TERM;"])
def test_descendants_end_with_the_program(process_group, tmp_path, preamble):
    script = f"{preamble} {START_DESCENDANTS}; read status; exit $status"
    holder, descendants = start_holder(process_group, tmp_path, script)
    assert list_running(descendants) == descendants
    holder.write_input(b"7\n")
    holder.assert_exit_status(7)
    assert list_running(descendants) == []


def test_descendants_end_when_the_command_is_killed(process_group, tmp_path):
    holder, descendants = start_holder(process_group, tmp_path, f"trap '' TERM; {START_DESCENDANTS}; wait")
    assert list_running(descendants) == descendants
    holder.kill_process()
    wait_until(lambda: list_running(descendants) == [])


def test_descendants_end_before_the_release_when_the_helper_is_killed(process_group, tmp_path):
    holder, descendants = start_holder(process_group, tmp_path, f"{START_DESCENDANTS}; wait")
    assert list_running(descendants) == descendants
    (helper_pid,) = Path(f"/proc/{holder.child.pid}/task/{holder.child.pid}/children").read_text().split()
    os.kill(int(helper_pid), signal.SIGKILL)
    holder.assert_exit_status(128 + signal.SIGKILL)
    assert list_running(descendants) == []


@pytest.fixture
def lock_command(process_group, tmp_path):
    """Starts one monitor. The result lacks only the key and the program."""
    directory = tmp_path / "cluster"
    run_program(SEQLINK, "cluster", "init", "-d", directory, "--monitors=1", "--daemons=0")
    config_path = directory / "monitor.0/seqlink.toml"
    process_group.start_program(BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", config_path)
    return [str(SEQLINK), "lock", "--ttl=600", f"--timeout={TIMEOUT_SECONDS}", "-d", str(directory)]


def run_kv(tmp_path, *arguments):
    return run_program(SEQLINK, "kv", *arguments, f"--timeout={TIMEOUT_SECONDS}", "-d", tmp_path / "cluster")


def test_program_gets_its_arguments_unchanged(lock_command):
    arguments = ["[a,b]", "[]", "[[1],[2]]", "[ -d / ]", "{}", "%%", "", "++", "--", "--json", "lock"]
    output = run_program(*lock_command, "key", "--", "printf", "<%s>", *arguments)
    assert output == "".join(f"<{argument}>" for argument in arguments)


def test_loss_since_the_last_renewal_gives_exit_status_1(process_group, tmp_path, lock_command):
    holder = process_group.start_program(*lock_command, "key", "--", "sh", "-c", "echo; read line")
    holder.wait_for_output_size(1)
    run_kv(tmp_path, "delete", "key")
    holder.write_input(b"\n")
    holder.assert_exit_status(1)
    assert holder.read_errors().count("is lost") == 1


def test_program_that_cannot_start_is_named(process_group, tmp_path, lock_command):
    for program, exit_status in (("./missing", 127), (str(tmp_path), 126)):
        holder = process_group.start_program(*lock_command, "--json", "key", "--", program)
        holder.assert_exit_status(exit_status)
        assert program in holder.read_errors()
        assert program in json.loads(holder.read_output())["error"]["message"]


def test_exit_status_arrives_although_sigchld_is_inherited_as_ignored(process_group, lock_command):
    holder = process_group.start_program(
        "env", "--ignore-signal=CHLD", *lock_command, "key", "--", "sh", "-c", "exit 7"
    )
    holder.assert_exit_status(7)


def test_second_signal_lets_the_program_finish_and_releases_the_lock(process_group, tmp_path, lock_command):
    script = "trap 'echo; read status; exit $status' TERM; echo; while :; do sleep 0.01; done"
    holder = process_group.start_program(*lock_command, "key", "--", "sh", "-c", script)
    for line_count in (1, 2):
        holder.wait_for_output_size(line_count)
        holder.child.terminate()
    holder.write_input(b"7\n")
    holder.assert_exit_status(7)
    assert run_kv(tmp_path, "list", "key").count("key") == 0


@pytest.mark.parametrize("is_helper_killed", [False, True])
def test_orphan_of_an_inherited_child_is_spared(process_group, tmp_path, lock_command, is_helper_killed):
    start_path, pid_path = tmp_path / "start", tmp_path / "pid"
    service = f"until [ -e {start_path} ]; do sleep 0.01; done; sleep 200 & echo $! >{pid_path}"
    script = f"({service}) & exec \"$@\" key -- sh -c 'echo $PPID; read status; exit $status'"
    holder = process_group.start_program("sh", "-c", script, "sh", *lock_command)
    holder.wait_for_output_size(1)
    start_path.touch()
    wait_until(lambda: pid_path.exists() and pid_path.read_text())
    service_pid = int(pid_path.read_text())
    status_path = Path(f"/proc/{service_pid}/status")
    wait_until(lambda: f"PPid:\t{holder.child.pid}\n" in status_path.read_text())
    if is_helper_killed:
        # The command lists its children before each sleep.
        holder_path = Path(f"/proc/{holder.child.pid}/status")
        first_count = count_sleeps(holder_path)
        wait_until(lambda: count_sleeps(holder_path) > first_count + 20)
        os.kill(int(holder.read_output()), signal.SIGKILL)
    else:
        holder.write_input(b"255\n")
    holder.assert_exit_status(128 + signal.SIGKILL if is_helper_killed else 255)
    assert status_path.exists()
    os.kill(service_pid, signal.SIGKILL)


def count_sleeps(status_path):
    return int(status_path.read_text().split("\nvoluntary_ctxt_switches:")[1].split()[0])


def test_descendants_end_although_proc_belongs_to_another_pid_namespace(process_group, lock_command):
    unshare = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child"]
    if subprocess.run([*unshare, "true"]).returncode != 0:
        pytest.skip("needs user namespaces")
    # LeakSanitizer needs the process's own /proc.
    environment = ["env", "ASAN_OPTIONS=detect_leaks=0", "LSAN_OPTIONS=detect_leaks=0"]
    holder = process_group.start_program(
        *environment, *unshare, *lock_command, "key", "--", "sh", "-c", "sleep 600 & exit 7"
    )
    holder.assert_exit_status(7)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a second user ID")
def test_loss_is_reported_while_the_program_may_not_be_signalled(process_group, tmp_path, lock_command):
    holder = process_group.start_program(
        *("setpriv", "--bounding-set=-kill", "--inh-caps=-kill"),
        *(argument.replace("--ttl=600", "--ttl=6") for argument in lock_command),
        *("key", "--", "setpriv", "--reuid=65534", "sh", "-c", "echo; read line"),
    )
    try:
        holder.wait_for_output_size(1)
        run_kv(tmp_path, "delete", "key")
        wait_until(lambda: "may not signal" in holder.read_errors())
        assert "is lost" in holder.read_errors()
    finally:
        holder.close_input()
    holder.assert_exit_status(1)
