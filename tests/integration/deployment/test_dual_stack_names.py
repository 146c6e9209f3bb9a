"""A monitor whose host name has an IPv6 and an IPv4 address, in namespaces with their own /etc/hosts."""

import json
import os
import socket
import sys
import time
from pathlib import Path

import pytest
from namespaces import run_isolated
from processes import BINARY_DIRECTORY, SEQLINK, Process, ProcessGroup, run_program, wait_until

LOCAL_IPS = ("fd77::1", "198.18.0.1")


def start_monitor(process_group: ProcessGroup, ips: tuple[str, ...]) -> Process:
    run_program("ip", "link", "set", "lo", "up")
    for ip in LOCAL_IPS:
        run_program("ip", "address", "add", ip, "dev", "lo")
    files = {"hosts": "".join(f"{ip} monitor.test\n" for ip in ips), "nsswitch.conf": "hosts: files\n"}
    os.environ["RESOLV_MULTI"] = "on"
    for name, text in files.items():
        Path(name).write_text(text)
        run_program("mount", "--bind", name, f"/etc/{name}")
    run_program(SEQLINK, "cluster", "init", "--monitor", "monitor.test:7100", "--daemon", "0.0.0.0:7200")
    return process_group.start_program(
        BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", "cluster/monitor.0/seqlink.toml"
    )


def list_monitor_peer_ips() -> set[str]:
    rows = run_program("ss", "-Htn", "state", "established", "dport", "7100").splitlines()
    return {row.split()[-1].rpartition(":")[0].strip("[]") for row in rows}


def get_daemon_address() -> str:
    return str(
        json.loads(run_program(SEQLINK, "daemon", "list", "--json", "--timeout=100"))["daemons"][0]["address"]
    )


def check_monitor_listens_on_each_local_address(process_group: ProcessGroup) -> None:
    monitor = start_monitor(process_group, (*LOCAL_IPS, "198.18.0.2"))  # No interface has the last one.
    wait_until(lambda: "listens on" in monitor.read_errors())
    for ip in LOCAL_IPS:
        with socket.create_connection((ip, 7100)) as connection:
            connection.sendall(b"seqlink name?\n")
            assert connection.recv(100).startswith(b"seqlink name monitor.0")


def check_daemon_keeps_its_address_when_it_reconnects_by_the_other_family(
    process_group: ProcessGroup,
) -> None:
    start_monitor(process_group, LOCAL_IPS)
    run_program(SEQLINK, "status", "--wait=100")
    daemon = process_group.start_program(
        BINARY_DIRECTORY / "seqlink-load", "--config", "cluster/daemon.0/seqlink.toml"
    )
    run_program(SEQLINK, "status", "--wait=100", "--daemons=1")
    address = get_daemon_address()
    refused_ip, other_ip = LOCAL_IPS if address.startswith("[") else reversed(LOCAL_IPS)
    rule = f"{'ip6' if ':' in refused_ip else 'ip'} daddr {refused_ip} tcp dport 7100 reject with tcp reset"
    run_program(
        "nft", f"table inet fault {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"
    )
    wait_until(lambda: list_monitor_peer_ips() == {other_ip})
    time.sleep(3)  # The daemon checks its routes about once a second.
    run_program(SEQLINK, "status", "--wait=100", "--daemons=1")
    assert get_daemon_address() == address
    assert "has changed from" not in daemon.read_errors()


SCENARIOS = {name: function for name, function in globals().items() if name.startswith("check_")}


@pytest.mark.parametrize("scenario_name", SCENARIOS)
def test_dual_stack_name(scenario_name: str, tmp_path: Path) -> None:
    run_isolated(__file__, tmp_path, scenario_name)


if __name__ == "__main__":
    SCENARIOS[sys.argv[1]](ProcessGroup(Path.cwd()))
