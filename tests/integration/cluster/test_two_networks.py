"""Separate networks for peers and clients, and addresses that stop accepting, on real sockets."""

import sys
import time

import pytest
from host_network import (
    Network,
    add_bridge_rules,
    assert_no_state_change,
    count_connected_peers,
    list_causes,
    poll_until,
    remove_bridge_rules,
    run_ip,
)
from namespaces import run_isolated
from processes import SEQLINK, run_program

HOST_0_PREFIX = ("nsenter", "--net=/run/netns/host0")


def start_two_networks(is_monitor_on_client_network):
    """Returns a network whose first bridge has the monitor."""
    network = Network(4)
    network.add_second_bridge(range(4))
    for host in range(4):
        ips = [network.format_ip(host), network.format_second_ip(host)]
        peer_ip, client_ip = reversed(ips) if is_monitor_on_client_network else ips
        network.start_daemon(host, f'client_address = "{client_ip}:7300"', listen_address=f"{peer_ip}:7200")
    run_program(SEQLINK, "status", "--wait=100", "--daemons=4")
    poll_until(lambda: all(count_connected_peers(host) == 3 for host in range(4)))
    time.sleep(8)  # Each daemon has then probed every address.
    return network


def assert_down_until_repair(remove_fault):
    poll_until(lambda: list_causes() == ["unreachable_address", "boot", "boot", "boot"])
    assert_no_state_change(3)
    remove_fault()
    poll_until(lambda: list_causes() == ["recovery", "boot", "boot", "boot"])


def check_client_network_of_one_host_fails():
    start_two_networks(is_monitor_on_client_network=False)
    run_ip("link set second0 down")
    assert_down_until_repair(lambda: run_ip("link set second0 up"))


def check_client_network_with_the_monitor_fails():
    start_two_networks(is_monitor_on_client_network=True)
    run_ip("link set port0 nomaster")
    assert_down_until_repair(lambda: run_ip("link set port0 master bridge0"))


def redirect_client_address(port):
    """Sends new connections for the client address of daemon 0 to another port of its host."""
    chain = f"type nat hook prerouting priority 0; tcp dport 7300 redirect to :{port};"
    run_program(*HOST_0_PREFIX, "nft", f"table ip fault {{ chain prerouting {{ {chain} }}; }}")


def assert_other_program_is_detected(handler):
    network = start_two_networks(is_monitor_on_client_network=False)
    server = f"import socket\nserver = socket.create_server(('', 7400))\nheld = []\nwhile True: {handler}"
    network.process_group.start_program(*HOST_0_PREFIX, sys.executable, "-c", server)
    redirect_client_address(7400)
    assert_down_until_repair(lambda: run_program(*HOST_0_PREFIX, "nft", "delete table ip fault"))


def check_program_that_never_answers_at_the_client_address():
    assert_other_program_is_detected("held.append(server.accept())")


def check_proxy_that_accepts_and_closes_at_the_client_address():
    assert_other_program_is_detected("server.accept()[0].close()")


def check_firewall_that_blocks_only_new_connections():
    Network(4).start_mesh(range(4))
    add_bridge_rules("oifname port0 tcp flags == syn drop")
    assert_down_until_repair(remove_bridge_rules)


SCENARIOS = {name: function for name, function in globals().items() if name.startswith("check_")}


@pytest.mark.parametrize("scenario_name", SCENARIOS)
def test_map_follows_fault(scenario_name, tmp_path):
    run_isolated(__file__, tmp_path, scenario_name)


if __name__ == "__main__":
    SCENARIOS[sys.argv[1]]()
