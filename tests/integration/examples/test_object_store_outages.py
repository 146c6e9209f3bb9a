"""examples/object_store with a daemon that reaches no monitor, a restore and two tenants."""

import re
import sys
import time
from pathlib import Path

import pytest
from namespaces import run_isolated
from processes import BINARY_DIRECTORY, SEQLINK, TIMEOUT_SECONDS, ProcessGroup, run_program, wait_until

DAEMON_NAMES = [f"daemon.{index}" for index in range(3)]
VOLUME_COUNT = 8


def run_command(*arguments):
    return run_program(SEQLINK, *arguments, f"--timeout={TIMEOUT_SECONDS}")


def start_store_program(process_group, mode, name):
    config_path = f"cluster/{name}/seqlink.toml"
    return process_group.start_program(BINARY_DIRECTORY / "object_store", mode, config_path, *DAEMON_NAMES)


def start_monitor(process_group, *init_options):
    run_program(SEQLINK, "cluster", "init", "--monitor", "127.0.2.1:7100", *init_options)
    for index, name in enumerate(DAEMON_NAMES):
        run_program(SEQLINK, "cluster", "issue", name, "--address", f"127.0.1.{index + 1}:7200")
    process_group.start_program(
        BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", "cluster/monitor.0/seqlink.toml"
    )
    for name in ("client.a", "client.b"):
        run_program(SEQLINK, "cluster", "issue", name)
        for prefix in ("map:placement", "blocklist:client."):
            run_command("auth", "grant", name, "write", prefix)


def start_daemons(process_group):
    daemons = [start_store_program(process_group, "serve", name) for name in DAEMON_NAMES]

    def are_all_available():
        table = run_command("daemon", "list")
        return table.count(" up ") == len(DAEMON_NAMES) and "unresponsive" not in table

    wait_until(are_all_available)
    return daemons


def cut_last_daemon_from_monitor():
    rules = "ip saddr 127.0.1.3 ip daddr 127.0.2.1 drop; ip daddr 127.0.1.3 ip saddr 127.0.2.1 drop;"
    run_program("nft", f"table ip fault {{ chain input {{ type filter hook input priority 0; {rules} }}; }}")


def read_counts(client):
    """Returns the last acknowledged write count of each object."""
    return {name: int(count) for name, count in re.findall(r"(\S+) (\d+)\n", client.read_output().decode())}


def wait_for_every_volume(client):
    wait_until(
        lambda: (
            sum(name.endswith("-counter") for name in read_counts(client)) == VOLUME_COUNT
            or client.child.poll() is not None
        )
    )
    assert client.child.poll() is None, client.read_errors()


def stop_client_and_check_daemons(client):
    client.close_input()
    client.assert_exit_status(0)
    for name, count in read_counts(client).items():
        for daemon_name in DAEMON_NAMES:
            content = Path(f"cluster/{daemon_name}/data/objects/{name}").read_bytes()
            assert int.from_bytes(content[:4], "little") == count, (daemon_name, name)


def write_beside_daemon_without_monitors(process_group):
    start_monitor(process_group)
    start_daemons(process_group)
    cut_last_daemon_from_monitor()
    client = start_store_program(process_group, "verify", "client.a")
    wait_for_every_volume(client)
    run_program("nft", "flush", "ruleset")
    stop_client_and_check_daemons(client)


def repair_writes_that_a_replica_has_rejected(process_group):
    """A replica rejects the forwarded writes after their primaries have cancelled them."""
    start_monitor(process_group)
    start_daemons(process_group)
    cut_last_daemon_from_monitor()
    client = start_store_program(process_group, "verify", "client.a")
    wait_until(lambda: read_counts(client))
    time.sleep(10)  # Longer than a message waits for its epoch.
    client.kill_process()
    run_program("nft", "flush", "ruleset")

    def is_repaired(name, count):
        path = Path(f"cluster/daemon.2/data/objects/{name}")
        return path.exists() and int.from_bytes(path.read_bytes()[:4], "little") >= count

    wait_until(lambda: all(is_repaired(name, count) for name, count in read_counts(client).items()))


def write_after_restore(process_group):
    start_monitor(process_group)
    start_daemons(process_group)
    for index in range(3):
        client = start_store_program(process_group, "verify", "client.a")
        stop_client_and_check_daemons(client)
        if index == 0:
            run_command("backup", "--output", "store.backup")
    process_group.kill_processes()
    Path("cluster").rename("old-cluster")
    start_monitor(process_group, "--restore", "store.backup")
    for name in DAEMON_NAMES:
        Path(f"cluster/{name}/data").mkdir(exist_ok=True)
        Path(f"old-cluster/{name}/data/objects").rename(f"cluster/{name}/data/objects")
    start_daemons(process_group)
    stop_client_and_check_daemons(start_store_program(process_group, "verify", "client.a"))


def share_lock_between_certificate_names(process_group):
    start_monitor(process_group)
    start_daemons(process_group)
    first_client = start_store_program(process_group, "verify", "client.a")
    wait_for_every_volume(first_client)
    refused_client = start_store_program(process_group, "verify", "client.b")
    refused_client.close_input()
    refused_client.assert_exit_status(1)
    assert "client.a/lock" in refused_client.read_errors()
    assert not read_counts(refused_client)

    run_command("auth", "grant", "client.b", "write", "client.a/")
    second_client = start_store_program(process_group, "verify", "client.b")
    first_client.kill_process()
    wait_for_every_volume(second_client)
    stop_client_and_check_daemons(second_client)
    assert not set(first_client.read_output().splitlines()) & set(second_client.read_output().splitlines())


SCENARIOS = {
    scenario.__name__: scenario
    for scenario in (
        write_beside_daemon_without_monitors,
        repair_writes_that_a_replica_has_rejected,
        write_after_restore,
        share_lock_between_certificate_names,
    )
}


@pytest.mark.parametrize("scenario_name", SCENARIOS)
def test_no_acknowledged_write_is_lost(scenario_name, tmp_path):
    run_isolated(__file__, tmp_path, scenario_name)


if __name__ == "__main__":
    run_program("ip", "link", "set", "lo", "up")
    SCENARIOS[sys.argv[1]](ProcessGroup(Path.cwd()))
