"""Leaders behind faulty paths, on real sockets in private namespaces."""

import json
import sys
from pathlib import Path

import pytest
from namespaces import run_isolated
from processes import BINARY_DIRECTORY, SEQLINK, ProcessGroup, run_program, wait_until


def start_cluster():
    """Returns the leader's name, the IP address of each monitor, and the followers' processes."""
    run_program("ip", "link", "set", "lo", "mtu", "9000", "up")
    ip_addresses = {f"monitor.{index}": f"127.0.0.{index + 10}" for index in range(3)}
    run_program(SEQLINK, "cluster", "init", "--monitor", *(f"{ip}:7100" for ip in ip_addresses.values()))
    process_group = ProcessGroup(Path.cwd())
    monitors = {
        name: process_group.start_program(
            BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", f"cluster/{name}/seqlink.toml"
        )
        for name in ip_addresses
    }
    leader = json.loads(run_program(SEQLINK, "status", "--wait=100", "--json"))["leader"]
    del monitors[leader]
    return leader, ip_addresses, monitors


def drop_packets(*conditions):
    rules = "".join(f"{condition} drop; " for condition in conditions)
    run_program("nft", f"table ip fault {{ chain input {{ type filter hook input priority 0; {rules}}}; }}")


def replace_leader_that_drops_large_packets():
    leader, ip_addresses, monitors = start_cluster()

    def count_elections():
        return sum(monitor.read_errors().count("elected as leader") for monitor in monitors.values())

    election_count = count_elections()
    drop_packets(*(f"ip {field} {ip_addresses[leader]} meta length > 1500" for field in ("saddr", "daddr")))
    wait_until(lambda: count_elections() > election_count)
    run_program(SEQLINK, "kv", "put", "key", "v" * 100_000, "--timeout=100")
    status = json.loads(run_program(SEQLINK, "status", "--wait=100", "--json", "--allow-down", leader))
    assert status["leader"] != leader
    assert not status["is_healthy"]


def forward_to_leader_that_clients_cannot_reach():
    leader, ip_addresses, _ = start_cluster()
    drop_packets(f"ip daddr {ip_addresses[leader]} ip saddr != {{ {', '.join(ip_addresses.values())} }}")
    value = "v" * 100_000
    version = json.loads(run_program(SEQLINK, "kv", "put", "key", value, "--timeout=100", "--json"))["index"]
    assert run_program(SEQLINK, "kv", "get", "key", "--timeout=100").strip() == value
    change = run_program(
        SEQLINK, "kv", "watch", f"--after-version={version - 1}", "--limit=1", "--timeout=100"
    )
    assert change.split() == [str(version), "put", "key", value]
    assert json.loads(run_program(SEQLINK, "monitor", "list", "--json", "--timeout=100"))["leader"] == leader
    status = json.loads(run_program(SEQLINK, "status", "--wait=100", "--json", "--allow-down", leader))
    assert status["leader"] == leader
    assert not status["is_healthy"]


SCENARIOS = {
    scenario.__name__: scenario
    for scenario in (replace_leader_that_drops_large_packets, forward_to_leader_that_clients_cannot_reach)
}


@pytest.mark.parametrize("scenario_name", SCENARIOS)
def test_clients_are_served(scenario_name, tmp_path):
    run_isolated(__file__, tmp_path, scenario_name)


if __name__ == "__main__":
    SCENARIOS[sys.argv[1]]()
