"""The source address of a daemon's connections to the monitors, on real sockets."""

import sys

import pytest
from host_network import Network, is_healthy, list_daemons, poll_until, read_json, run_ip
from namespaces import run_isolated
from processes import BINARY_DIRECTORY, SEQLINK, run_program


def drop_monitor_input(match):
    chain = f"type filter hook input priority 0; tcp dport 7100 {match} drop;"
    run_program("nft", f"table ip firewall {{ chain input {{ {chain} }}; }}")


def reject_monitor_input(source_ip):
    chain = f"type filter hook input priority 1; tcp dport 7100 ip saddr {source_ip} reject with tcp reset;"
    run_program("nft", f"table ip rejection {{ chain input {{ {chain} }}; }}")


def boot_daemon(network, listen_ip):
    network.start_daemon(0, listen_address=f"{listen_ip}:7200")
    run_program(SEQLINK, "status", "--wait=100", "--daemons=1")


def boot_daemon_at_alias(network, listen_ip):
    run_ip(f"-n host0 address add {listen_ip}/24 dev eth0")
    boot_daemon(network, listen_ip)


def list_source_ips(monitor_ip):
    sockets = run_program("ss", "-Htn", "state", "established", "src", f"{monitor_ip}:7100")
    return {line.split()[3].split(":")[0] for line in sockets.splitlines()} - {monitor_ip}


def check_unrouted_network_on_the_same_interface():
    network = Network(1)
    boot_daemon_at_alias(network, network.format_second_ip(0))


def check_routed_network_on_the_same_interface():
    network = Network(1)
    run_ip("route add 198.18.1.0/24 dev bridge0")
    run_program(SEQLINK, "status", "--wait=100")  # After refused dials, the daemon tries the other source.
    boot_daemon_at_alias(network, network.format_second_ip(0))
    assert list_source_ips(network.format_ip(99)) == {network.format_second_ip(0)}


def check_firewall_admits_only_the_listen_address_of_another_interface():
    network = Network(1)
    network.add_second_bridge(range(1))
    run_program("nft", "delete table ip routes")
    run_ip(f"route add {network.format_second_ip(0)} via {network.format_ip(0)}")
    drop_monitor_input(f"ip saddr {network.format_ip(0)}")
    boot_daemon(network, network.format_second_ip(0))


def check_firewall_rejects_the_default_source():
    network = Network(1)
    run_ip("route add 198.18.1.0/24 dev bridge0")
    reject_monitor_input(network.format_second_ip(0))
    boot_daemon_at_alias(network, network.format_second_ip(0))


def check_firewall_rejects_the_other_source_after_an_outage():
    network = Network(1)
    listen_ip, route_ip = network.format_second_ip(0), network.format_ip(0)
    run_ip("route add 198.18.1.0/24 dev bridge0")
    run_ip(f"-n host0 address add {listen_ip}/24 dev eth0")
    reject_monitor_input(route_ip)
    drop_monitor_input(f"ip saddr {listen_ip}")
    run_program("nft", f"add rule ip firewall input tcp dport 7100 ip saddr {route_ip} counter")
    network.start_daemon(0, listen_address=f"{listen_ip}:7200")
    poll_until(lambda: "packets 0 " not in run_program("nft", "list table ip firewall"))
    run_program("nft", "delete table ip firewall")
    run_program(SEQLINK, "status", "--wait=100", "--daemons=1")


def check_monitor_is_replaced_by_one_on_the_other_network():
    network = Network(1)
    network.add_second_bridge(range(1))
    new_ip = network.format_second_ip(99)
    drop_monitor_input(f"ip daddr {new_ip} ip saddr {network.format_ip(0)}")
    run_program("nft", "insert rule ip routes input iif lo accept")  # The monitors reach each other.
    boot_daemon(network, network.format_ip(0))
    run_program(SEQLINK, "cluster", "issue", "monitor.1", f"--address={new_ip}:7100")
    network.process_group.start_program(
        BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", "cluster/monitor.1/seqlink.toml"
    )
    read_json("monitor", "add", "monitor.1", f"{new_ip}:7100", "--wait=100")
    poll_until(is_healthy)
    read_json("monitor", "remove", "monitor.0")
    network.process_group.processes[0].kill_process()
    poll_until(lambda: network.format_second_ip(0) in list_source_ips(new_ip))
    poll_until(is_healthy)
    assert list_daemons()[0]["state"] == "up"


def check_monitor_client_with_the_configuration_of_a_daemon():
    network = Network(1)
    network.add_second_bridge(range(1))
    run_program(SEQLINK, "cluster", "issue", "daemon.0", f"--address={network.format_second_ip(0)}:7200")
    read_json("auth", "grant", "daemon.0", "read", "key")
    command = [SEQLINK, "kv", "list", "key", "--config=cluster/daemon.0/seqlink.toml", "--timeout=100"]
    run_program("nsenter", "--net=/run/netns/host0", *command)


SCENARIOS = {name: function for name, function in globals().items() if name.startswith("check_")}


@pytest.mark.parametrize("scenario_name", SCENARIOS)
def test_daemon_reaches_monitor(scenario_name, tmp_path):
    run_isolated(__file__, tmp_path, scenario_name)


if __name__ == "__main__":
    SCENARIOS[sys.argv[1]]()
