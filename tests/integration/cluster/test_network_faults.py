"""Failure detection on real sockets, with one network namespace for each host.

Each scenario runs in its own user, network, mount and PID namespaces, whose end removes all that it created.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from processes import BINARY_DIRECTORY, SEQLINK, ProcessGroup, run_program, wait_until

UNSHARE = [
    "unshare",
    "--map-root-user",
    "--net",
    "--mount",
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
]
POLL_INTERVAL_SECONDS = 0.25


class Network:
    """Hosts on one bridge, with daemon N on host N. The monitor has the bridge's own address."""

    def __init__(self, host_count, is_ipv6=False):
        self.is_ipv6 = is_ipv6
        self.process_group = ProcessGroup(Path.cwd())
        self.daemons = {}
        run_program("mount", "-t", "tmpfs", "tmpfs", "/run")
        run_ip("link set lo up")
        run_ip("link add bridge0 address 02:00:00:00:00:01 up type bridge")
        run_ip(f"address add {self.format_interface_address(99)} dev bridge0")
        for host in range(host_count):
            run_ip(f"netns add host{host}")
            run_ip(
                f"link add port{host} mtu 9000 master bridge0 up"
                f" type veth peer eth0 mtu 9000 netns host{host}"
            )
            run_ip(f"-n host{host} link set lo up")
            run_ip(f"-n host{host} link set eth0 gso_max_segs 1 up")
            self.change_address("add", host, host)
        monitor_ip = f"[{self.format_ip(99)}]" if is_ipv6 else self.format_ip(99)
        run_program(SEQLINK, "cluster", "init", "--monitor", f"{monitor_ip}:7100")
        self.process_group.start_program(
            BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", "cluster/monitor.0/seqlink.toml"
        )

    def format_ip(self, index):
        return f"fd77::{index + 1}" if self.is_ipv6 else f"198.18.0.{index + 1}"

    def format_interface_address(self, index):
        return self.format_ip(index) + ("/64 nodad" if self.is_ipv6 else "/24")

    def change_address(self, verb, host, index):
        run_ip(f"-n host{host} address {verb} {self.format_interface_address(index)} dev eth0")

    def start_daemon(self, host, daemon_toml=""):
        run_program(SEQLINK, "cluster", "issue", f"daemon.{host}", "--host", f"host.{host}")
        config_path = Path(f"cluster/daemon.{host}/seqlink.toml")
        config_path.write_text(f"{config_path.read_text()}\n[daemon]\n{daemon_toml}\n")
        self.daemons[host] = self.process_group.start_program(
            "nsenter",
            f"--net=/run/netns/host{host}",
            BINARY_DIRECTORY / "seqlink-load",
            "--config",
            config_path,
        )

    def start_mesh(self, hosts):
        for host in hosts:
            self.start_daemon(host)
        run_program(SEQLINK, "status", "--wait=100", f"--daemons={len(hosts)}")
        poll_until(lambda: all(count_connected_peers(host) == len(hosts) - 1 for host in hosts))


def run_ip(arguments):
    run_program("ip", *arguments.split())


def add_bridge_rules(*rules):
    chain = f"chain forward {{ type filter hook forward priority 0; {'; '.join(rules)}; }}"
    run_program("nft", f"table bridge fault {{ {chain}; }}")


def remove_bridge_rules():
    run_program("nft", "delete table bridge fault")


def poll_until(condition):
    wait_until(lambda: condition() or time.sleep(POLL_INTERVAL_SECONDS))


def read_json(*arguments):
    return json.loads(run_program(SEQLINK, *arguments, "--json", "--timeout=100"))


def count_connected_peers(host):
    return sum(row["state"] == "connected" for row in read_json("sessions", f"daemon.{host}")["sessions"])


def list_daemons():
    return read_json("daemon", "list")["daemons"]


def list_causes():
    return [daemon["cause"] for daemon in list_daemons()]


def assert_no_state_change(seconds):
    state_epochs = [daemon["state_epoch"] for daemon in list_daemons()]
    time.sleep(seconds)
    assert [daemon["state_epoch"] for daemon in list_daemons()] == state_epochs


def run_mtu_black_hole():
    Network(4).start_mesh(range(4))
    add_bridge_rules(*(f"{key} port0 meta length gt 1500 drop" for key in ("iifname", "oifname")))
    poll_until(lambda: list_causes()[0] == "no_progress")
    assert_no_state_change(13)
    remove_bridge_rules()
    poll_until(lambda: list_causes() == ["recovery", "boot", "boot", "boot"])


def run_group_cut_from_its_peers():
    Network(7).start_mesh(range(7))
    group = "{ port0, port1, port2 }"
    add_bridge_rules(f"iifname {group} oifname != {group} drop", f"iifname != {group} oifname {group} drop")
    poll_until(lambda: [daemon["state"] for daemon in list_daemons()[:3]] == ["down"] * 3)
    assert_no_state_change(8)
    remove_bridge_rules()
    poll_until(lambda: list_causes() == ["recovery"] * 3 + ["boot"] * 4)


def run_rejected_dials_and_crash():
    network = Network(4)
    network.start_mesh(range(4))
    rule = f"ip daddr != {network.format_ip(99)} tcp flags == syn reject with tcp reset"
    table = f"table inet fault {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"
    run_program("nsenter", "--net=/run/netns/host0", "nft", table)
    # The new process has no connection, so it dials every peer.
    network.daemons[0].child.terminate()
    network.daemons[0].assert_exit_status(0)
    network.process_group.start_program(*network.daemons[0].child.args)
    poll_until(lambda: list_causes() == ["boot"] * 4)
    assert_no_state_change(8)
    network.daemons[3].kill_process()
    poll_until(lambda: list_causes() == ["boot", "boot", "boot", "crash"])


def run_wrong_advertised_addresses():
    network = Network(5)
    network.start_mesh(range(3))
    network.start_daemon(4, 'advertised_ip = "127.0.0.1"')
    network.daemons[4].assert_exit_status(1)
    assert "loopback address 127.0.0.1" in network.daemons[4].read_errors()
    run_ip("-n host3 address add 198.19.0.1/24 dev lo")
    network.start_daemon(3, 'advertised_ip = "198.19.0.1"')
    poll_until(lambda: list_causes() == ["boot", "boot", "boot", "unreachable_address"])
    assert_no_state_change(5)


def run_late_and_changed_address():
    network = Network(3)
    network.start_mesh(range(2))
    network.change_address("delete", 2, 2)
    network.start_daemon(2)
    poll_until(lambda: "changes to monitor.0" in network.daemons[2].read_errors())
    network.change_address("add", 2, 2)
    run_program(SEQLINK, "status", "--wait=100", "--daemons=3")
    network.change_address("delete", 2, 2)
    network.change_address("add", 2, 12)
    poll_until(lambda: list_daemons()[2]["address"].startswith(network.format_ip(12) + ":"))
    poll_until(lambda: count_connected_peers(2) == 2)


def run_ipv6_only_hosts():
    network = Network(3, is_ipv6=True)
    network.start_mesh(range(3))
    assert list_daemons()[0]["address"].startswith(f"[{network.format_ip(0)}]:")


SCENARIOS = {
    scenario.__name__: scenario
    for scenario in (
        run_mtu_black_hole,
        run_group_cut_from_its_peers,
        run_rejected_dials_and_crash,
        run_wrong_advertised_addresses,
        run_late_and_changed_address,
        run_ipv6_only_hosts,
    )
}


@pytest.mark.parametrize("scenario_name", SCENARIOS)
def test_map_follows_network_fault(scenario_name, tmp_path):
    if subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip("needs user namespaces")
    environment = {
        "PYTHONPATH": os.pathsep.join(sys.path),
        "SEQLINK_DIRECTORY": "cluster",
        "SEQLINK_LOG": "info",
        "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin",
    }
    result = subprocess.run(
        [*UNSHARE, sys.executable, "-B", __file__, scenario_name], cwd=tmp_path, env=os.environ | environment
    )
    logs = "".join(path.read_text() for path in sorted(tmp_path.glob("*.err")))
    assert result.returncode == 0, logs
    assert "Sanitizer" not in logs


if __name__ == "__main__":
    SCENARIOS[sys.argv[1]]()
