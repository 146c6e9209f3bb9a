"""Faults that no single host explains, or that only slow its work, on real sockets."""

import sys
import time

import pytest
from host_network import (
    Network,
    add_bridge_rules,
    add_host_rule,
    assert_no_state_change,
    is_healthy,
    list_causes,
    list_daemons,
    list_states,
    poll_until,
    read_json,
    remove_bridge_rules,
)
from namespaces import run_isolated
from processes import run_program


def check_pair_of_hosts_cut_apart():
    Network(5).start_mesh(range(5))
    add_bridge_rules("iifname port0 oifname port1 drop", "iifname port1 oifname port0 drop")
    poll_until(lambda: list_states() == ["stalled", "stalled", "up", "up", "up"])
    assert [daemon["stalled_peers"] for daemon in list_daemons()[:2]] == [["daemon.1"], ["daemon.0"]]
    assert not is_healthy()
    assert_no_state_change(3)
    remove_bridge_rules()
    poll_until(lambda: list_causes() == ["boot"] * 5)


def check_mtu_black_holes_on_two_of_three_hosts():
    Network(3).start_mesh(range(3))
    add_bridge_rules(
        *(f"{key} {{ port0, port1 }} meta length gt 1500 drop" for key in ("iifname", "oifname"))
    )
    poll_until(lambda: not is_healthy())
    assert_no_state_change(12)
    assert "down" not in list_states()


def check_firewall_that_rejects_new_hosts():
    network = Network(5)
    new_ips = f"{{ {network.format_ip(2)}, {network.format_ip(3)}, {network.format_ip(4)} }}"
    for host in (0, 1):
        add_host_rule(host, "input", f"ip saddr {new_ips} tcp flags == syn reject")
    for host in range(5):
        network.start_daemon(host)
    poll_until(lambda: len(list_daemons()) == 5 and "stalled" in list_states())
    assert_no_state_change(15)
    assert "down" not in list_states()


def check_restart_of_the_switch():
    Network(6).start_mesh(range(6))
    state_epochs = [daemon["state_epoch"] for daemon in list_daemons()]
    add_bridge_rules("drop")
    poll_until(lambda: list_states() == ["stalled"] * 6)
    time.sleep(5)
    # The port of host 0 forwards last.
    run_program("nft", "flush table bridge fault; add rule bridge fault forward iifname port0 drop")
    time.sleep(4)
    remove_bridge_rules()
    poll_until(is_healthy)
    assert [daemon["state_epoch"] for daemon in list_daemons()] == state_epochs


def start_mesh_with_slow_link(messenger_toml=""):
    Network(4, load_options=["--rate", "100"], messenger_toml=messenger_toml).start_mesh(range(4))
    # Each peer gets a third of 2 Mbit/s. In one shared queue, a flow can take all of it and stay healthy.
    add_bridge_rules(
        *(f"iifname port{peer} oifname port0 limit rate over 81 kbytes/second drop" for peer in (1, 2, 3))
    )


def check_link_that_carries_part_of_its_load_without_admission():
    start_mesh_with_slow_link("target_queueing_delay_s = 0")
    poll_until(lambda: list_states() == ["stalled", "up", "up", "up"])
    for peer in (1, 2, 3):
        sessions = read_json("sessions", f"daemon.{peer}")["sessions"]
        assert sessions[0]["peer"] == "daemon.0"
        assert sessions[0]["unconfirmed_age_ms"] > 3000


def check_link_that_carries_part_of_its_load():
    start_mesh_with_slow_link()
    poll_until(lambda: list_states() == ["stalled", "up", "up", "up"])
    # A flow can also stall briefly by chance, in a series of retransmission timeouts.
    for _ in range(2):
        time.sleep(5)
        assert list_states()[0] == "stalled"


SCENARIOS = {name: function for name, function in globals().items() if name.startswith("check_")}


@pytest.mark.parametrize("scenario_name", SCENARIOS)
def test_map_follows_fault(scenario_name, tmp_path):
    run_isolated(__file__, tmp_path, scenario_name)


if __name__ == "__main__":
    SCENARIOS[sys.argv[1]]()
