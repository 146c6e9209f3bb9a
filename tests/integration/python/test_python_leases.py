"""Leases, locks and elections against real monitors, through Python and the command."""

import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import seqlink
from processes import SEQLINK, TIMEOUT_SECONDS, ProcessGroup, run_program, wait_until

# It checks nothing before a write, so only the fencing token can stop a stale one.
CANDIDATE_PROGRAM = """
import sys, seqlink
client = seqlink.MonitorClient(sys.argv[1], request_timeout=60)
while True:
    with client.acquire_leadership("manager/leader", sys.argv[2], ttl=1) as lock:
        condition = seqlink.KeyVersionEquals(lock.key, lock.fencing_token)
        put = seqlink.PutValue("manager/state", str(lock.fencing_token))
        while client.commit_transaction([put], conditions=[condition]):
            lock.wait_until_lost(0.005)
        client.put_value(f"refused/{lock.fencing_token}", "")
"""


def get_config_path(directory: Path) -> Path:
    return directory / "cluster/admin.0/seqlink.toml"


def create_client(directory: Path) -> seqlink.MonitorClient:
    return seqlink.MonitorClient(get_config_path(directory), request_timeout=TIMEOUT_SECONDS)


def test_paused_leader_commits_no_stale_write(process_group: ProcessGroup, tmp_path: Path) -> None:
    process_group.start_monitors(tmp_path / "cluster")
    client = create_client(tmp_path)
    watch = client.watch_prefix("manager/")
    command = [sys.executable, "-c", CANDIDATE_PROGRAM, str(get_config_path(tmp_path))]
    candidates = {name.encode(): subprocess.Popen([*command, name]) for name in ("first", "second")}

    def get_written_token() -> int:
        state = client.get_value("manager/state")
        return 0 if state is None else int(state.value)

    def pause_leader() -> None:
        leader = client.wait_for_leader("manager/leader", timeout=TIMEOUT_SECONDS)
        wait_until(lambda: get_written_token() >= leader.fencing_token)
        if get_written_token() > leader.fencing_token:
            pause_leader()  # It was slow enough to lose the lock by itself.
            return
        candidates[leader.name].send_signal(signal.SIGSTOP)
        wait_until(lambda: get_written_token() > leader.fencing_token)
        candidates[leader.name].send_signal(signal.SIGCONT)
        wait_until(lambda: client.get_value(f"refused/{leader.fencing_token}") is not None)

    try:
        for _ in range(3):
            pause_leader()
    finally:
        for candidate in candidates.values():
            candidate.kill()
            candidate.wait()

    last_version = client.put_value("manager/end", "").index
    token = None
    writing_tokens = set()
    while (change := next(watch)).version < last_version:
        if change.key == b"manager/leader":
            token = None if change.value is None else change.version
        elif change.key == b"manager/state":
            assert change.value == str(token).encode()
            writing_tokens.add(token)
    assert len(writing_tokens) >= 3


def test_lock_command_runs_a_program_whose_path_has_an_equals_sign(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    process_group.start_monitors(tmp_path / "cluster")
    program = tmp_path / "zone=a"
    program.symlink_to("/bin/sh")
    output = run_program(
        *(SEQLINK, "lock", "key", "--ttl=600", f"--timeout={TIMEOUT_SECONDS}", "-d", tmp_path / "cluster"),
        *("--", program, "-c", "echo $SEQLINK_FENCING_TOKEN"),
        environment={"SEQLINK_FENCING_TOKEN": "inherited"},
    )
    is_token = output.strip().isdigit()
    assert is_token


def test_keys_end_with_their_lease(process_group: ProcessGroup, tmp_path: Path) -> None:
    process_group.start_monitors(tmp_path / "cluster")
    client = create_client(tmp_path)
    with client.grant_lease(600) as lease:
        client.commit_transaction([seqlink.PutValue("member/a", "", lease_id=lease.id)])
        client.commit_transaction([seqlink.PutValue("member/b", "", lease_id=lease.id)])
        [info] = client.list_leases()
        assert (info.id, info.owner_name, info.ttl, info.key_count) == (lease.id, "admin.0", 600, 2)
        assert client.renew_lease(lease.id).remaining_ttl > 500
        assert lease.is_valid
        assert not lease.wait_until_invalid(0)
    assert lease.has_ended
    assert client.list_keys("member/").entries == []
    with pytest.raises(seqlink.Error, match=f"lease {lease.id:016x} has ended"):
        client.revoke_lease(lease.id)
    with pytest.raises(seqlink.InvalidArgumentError, match=r"ttl 0\.5 s must be from 1 to 86400 s"):
        client.grant_lease(0.5)
    with pytest.raises(TypeError):
        client.grant_lease("long")  # type: ignore[arg-type]


def test_wait_for_a_lock_ends_at_timeout_signal_and_close(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    process_group.start_monitors(tmp_path / "cluster")
    holder, waiter = create_client(tmp_path), create_client(tmp_path)

    def wait_until_queued() -> None:
        wait_until(lambda: len(holder.list_keys("lock#waiter/").entries) == 1)

    def interrupt_main_thread() -> None:
        wait_until_queued()
        signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGINT)

    signal.signal(signal.SIGINT, signal.default_int_handler)
    with holder.acquire_lock("lock", ttl=600) as lock, ThreadPoolExecutor() as executor:
        with pytest.raises(seqlink.TimedOutError, match='the lock "lock"'):
            waiter.acquire_lock("lock", timeout=0.2)
        executor.submit(interrupt_main_thread)
        with pytest.raises(KeyboardInterrupt):
            waiter.acquire_lock("lock", ttl=600)
        waiting = executor.submit(waiter.acquire_lock, "lock", ttl=600)
        wait_until_queued()
        waiter.close()
        assert isinstance(waiting.exception(), seqlink.ClosedError)
        assert lock.is_held
        assert len(holder.list_leases()) == 1


@pytest.mark.parametrize("client_class", [seqlink.MonitorClient, seqlink.ClusterClient])
def test_dropped_client_waits_for_its_revocation_without_the_gil(
    process_group: ProcessGroup, tmp_path: Path, client_class: type
) -> None:
    monitors = process_group.start_monitors(tmp_path / "cluster")
    client = client_class(get_config_path(tmp_path))
    store = client.get_monitor_client() if client_class is seqlink.ClusterClient else client
    wait_until(lambda: create_client(tmp_path).get_value("key") is None)
    lock = store.acquire_lock("lock")
    for monitor in monitors:
        monitor.child.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, monitor.child.pid, os.WSTOPPED)
    del lock, store
    is_dropping, has_run = threading.Event(), threading.Event()

    def resume_monitors() -> None:
        is_dropping.wait()
        has_run.set()
        for monitor in monitors:
            monitor.child.send_signal(signal.SIGCONT)

    switch_interval = sys.getswitchinterval()
    sys.setswitchinterval(1000)  # The thread then runs only while this one releases the GIL.
    try:
        thread = threading.Thread(target=resume_monitors)
        thread.start()
        is_dropping.set()
        del client
        has_run_during_drop = has_run.is_set()
    finally:
        sys.setswitchinterval(switch_interval)
    thread.join()
    assert has_run_during_drop
