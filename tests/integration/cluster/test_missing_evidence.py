"""Faults that no session between daemons shows, on real sockets."""

import json
import subprocess
import sys
import time

import pytest
from host_network import (
    Network,
    add_host_rule,
    assert_no_state_change,
    list_causes,
    list_states,
    poll_until,
)
from namespaces import run_isolated
from processes import SEQLINK, run_program

# It listens on port 7201, and closes each connection, as a container's port proxy does without its backend.
PROXY_PROGRAM = """
import socket
listener = socket.create_server(("", 7201))
while True:
    listener.accept()[0].close()
"""


def start_daemons_without_peers(network: Network, count: int) -> None:
    for host in range(count):
        network.start_daemon(host, listen_address=f"{network.format_ip(host)}:7200")
    run_program(SEQLINK, "status", "--wait=100", f"--daemons={count}")
    time.sleep(5)  # Each daemon has then had an answer from the network.


def check_crashes_without_peers():
    network = Network(4, load_options=["--peers=0"])
    start_daemons_without_peers(network, 4)
    enter_host = ["nsenter", "--net=/run/netns/host1"]
    network.process_group.start_program(*enter_host, sys.executable, "-c", PROXY_PROGRAM)
    poll_until(lambda: ":7201" in run_program(*enter_host, "ss", "-ltn"))
    network.daemons[0].kill_process()
    poll_until(lambda: list_states()[0] == "down")
    chain = "type nat hook prerouting priority 0; tcp dport 7200 redirect to 7201;"
    run_program(*enter_host, "nft", f"table ip proxy {{ chain prerouting {{ {chain} }}; }}")
    network.daemons[1].kill_process()
    poll_until(lambda: list_states()[1] == "down")
    assert list_causes() == ["crash", "crash", "boot", "boot"]


def check_revoked_daemon_that_is_cut_from_the_monitor():
    network = Network(3, load_options=["--peers=0"])
    start_daemons_without_peers(network, 3)
    chain = "type filter hook input priority 0; iifname port0 drop;"
    run_program("nft", f"table bridge cut {{ chain input {{ {chain} }}; }}")
    assert_no_state_change(12)
    run_program(SEQLINK, "auth", "revoke-certificate", "cluster/daemon.0/credentials/daemon.0.crt")
    poll_until(lambda: list_causes() == ["silence", "boot", "boot"])


def check_crash_of_the_only_daemon():
    network = Network(1, load_options=["--peers=0"])
    start_daemons_without_peers(network, 1)
    network.daemons[0].kill_process()
    poll_until(lambda: list_states() == ["down"])
    assert list_causes() == ["crash"]


def check_only_daemon_whose_port_is_filtered():
    def run_status(*options: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([SEQLINK, "status", *options], capture_output=True, text=True, check=False)

    start_daemons_without_peers(Network(1, load_options=["--peers=0"]), 1)
    time.sleep(7)  # Its address now needs an answer to stay verified.
    assert run_status().returncode == 0
    enter_host = ["nsenter", "--net=/run/netns/host0"]
    chain = "type filter hook input priority 0; tcp dport 7200 drop;"
    run_program(*enter_host, "nft", f"table ip firewall {{ chain input {{ {chain} }}; }}")
    poll_until(lambda: run_status().returncode != 0)
    assert "1 unverified" in run_status().stdout
    assert json.loads(run_status("--json").stdout)["daemons"]["unverified"] == ["daemon.0"]
    run_program(*enter_host, "nft", "delete table ip firewall")
    poll_until(lambda: run_status().returncode == 0)
    assert list_causes() == ["boot"]


def list_unverified_daemons() -> list[str]:
    result = subprocess.run([SEQLINK, "status", "--json", "--timeout=100"], capture_output=True, check=False)
    daemons = json.loads(result.stdout)["daemons"]
    return list(daemons["unverified"]) if daemons else []


def check_port_that_a_firewall_blocks_for_other_hosts():
    network = Network(1, load_options=["--peers=0"])
    for index in range(3):
        network.start_daemon(index, host=0, listen_address=f"{network.format_ip(0)}:{7200 + index}")
    run_program(SEQLINK, "status", "--wait=100", "--daemons=3")
    add_host_rule(0, "input", "iifname eth0 tcp dport 7201 drop")
    add_host_rule(0, "input", "iifname eth0 tcp dport 7202 reject with tcp reset")
    poll_until(lambda: list_unverified_daemons() == ["daemon.1", "daemon.2"])
    # This firewall may admit only clients.
    add_host_rule(0, "input", "iifname eth0 tcp dport 7200 drop")
    run_program(SEQLINK, "status", "--wait=100")
    assert list_causes() == ["boot"] * 3


def check_port_whose_connects_are_often_lost():
    network = Network(1, load_options=["--peers=0"])
    for index in range(3):
        network.start_daemon(index, host=0, listen_address=f"{network.format_ip(0)}:{7200 + index}")
        run_program(SEQLINK, "status", "--wait=100", f"--daemons={index + 1}")
    # The report of the last daemon's blocked port shows that the command checks the ports.
    add_host_rule(0, "input", "iifname eth0 tcp dport 7202 reject with tcp reset")
    poll_until(lambda: list_unverified_daemons() == ["daemon.2"])
    add_host_rule(0, "input", "iifname eth0 tcp dport 7201 tcp flags == syn numgen inc mod 4 != 3 drop")
    for _ in range(4):
        assert "daemon.1" not in list_unverified_daemons()


SCENARIOS = {name: function for name, function in globals().items() if name.startswith("check_")}


@pytest.mark.parametrize("scenario_name", SCENARIOS)
def test_map_follows_fault(scenario_name, tmp_path):
    run_isolated(__file__, tmp_path, scenario_name)


if __name__ == "__main__":
    SCENARIOS[sys.argv[1]]()
