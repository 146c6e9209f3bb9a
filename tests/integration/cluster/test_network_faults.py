"""Faults of one process, host or address, on real sockets."""

import json
import re
import signal
import subprocess
import sys
import threading

import pytest
from host_network import (
    Network,
    add_bridge_rules,
    add_host_rule,
    assert_no_state_change,
    count_connected_peers,
    is_healthy,
    list_causes,
    list_daemons,
    list_states,
    poll_until,
    read_json,
    remove_bridge_rules,
    run_ip,
)
from namespaces import run_isolated
from processes import SEQLINK, run_program


def check_mtu_black_hole():
    Network(4).start_mesh(range(4))
    add_bridge_rules(*(f"{key} port0 meta length gt 1500 drop" for key in ("iifname", "oifname")))
    poll_until(lambda: list_causes()[0] == "no_progress")
    assert_no_state_change(13)
    remove_bridge_rules()
    poll_until(lambda: list_causes() == ["recovery", "boot", "boot", "boot"])


def check_dead_path_between_two_hosts():
    network = Network(4, load_options=["--rate", "50"])
    network.start_mesh(range(4))
    state_epochs = [daemon["state_epoch"] for daemon in list_daemons()]
    # The dead path carries the connection of daemons 0 and 1, and a quarter of their later ones.
    sockets = run_program(
        "nsenter", "--net=/run/netns/host0", "ss", "-Htn", "state", "established", "dst", network.format_ip(1)
    )
    port_pairs = [" . ".join(re.findall(r":(\d+)(?:\s|$)", line)) for line in sockets.splitlines()]
    add_bridge_rules(
        f"iifname port0 oifname port1 tcp sport . tcp dport {{ {', '.join(port_pairs)} }} drop",
        "iifname port0 oifname port1 jhash tcp sport . tcp dport mod 4 seed 1 == 0 drop",
    )

    def list_host_pairs():
        status = subprocess.run([SEQLINK, "status", "--json", "--timeout=100"], capture_output=True)
        return [pair["hosts"] for pair in (json.loads(status.stdout)["daemons"] or {}).get("bad_paths", [])]

    poll_until(lambda: ["host.0", "host.1"] in list_host_pairs())
    assert "host.0 - host.1 (" in run_program(SEQLINK, "status", "--wait=100")
    assert [daemon["state_epoch"] for daemon in list_daemons()] == state_epochs
    assert any(
        "seqlink_bad_path_replacements" in read_json("sessions", f"daemon.{host}")["metrics"]
        for host in (0, 1)
    )


def check_group_cut_from_its_peers():
    Network(7).start_mesh(range(7))
    group = "{ port0, port1, port2 }"
    add_bridge_rules(f"iifname {group} oifname != {group} drop", f"iifname != {group} oifname {group} drop")
    poll_until(lambda: [daemon["state"] for daemon in list_daemons()[:3]] == ["down"] * 3)
    assert_no_state_change(8)
    remove_bridge_rules()
    poll_until(lambda: list_causes() == ["recovery"] * 3 + ["boot"] * 4)


def check_rejected_dials_and_crash():
    network = Network(4)
    network.start_mesh(range(4))
    add_host_rule(0, "output", f"ip daddr != {network.format_ip(99)} tcp flags == syn reject with tcp reset")
    # The new process has no connection, so it dials every peer.
    network.daemons[0].child.terminate()
    network.daemons[0].assert_exit_status(0)
    network.process_group.start_program(*network.daemons[0].child.args)
    poll_until(lambda: list_causes() == ["network", "boot", "boot", "boot"])
    assert_no_state_change(8)
    network.daemons[3].kill_process()
    poll_until(lambda: list_causes() == ["network", "boot", "boot", "crash"])


def check_wrong_advertised_addresses():
    network = Network(5)
    network.start_mesh(range(3))
    network.start_daemon(4, 'advertised_ip = "127.0.0.1"')
    network.daemons[4].assert_exit_status(1)
    assert "loopback address 127.0.0.1" in network.daemons[4].read_errors()
    run_ip("-n host3 address add 198.19.0.1/24 dev lo")
    network.start_daemon(3, 'advertised_ip = "198.19.0.1"')
    poll_until(lambda: list_causes() == ["boot", "boot", "boot", "unreachable_address"])
    assert_no_state_change(5)


def check_wrong_advertised_address_with_one_other_host():
    network = Network(2)
    network.start_mesh(range(1))
    network.start_daemon(1, 'advertised_ip = "198.18.0.50"')
    poll_until(lambda: list_causes() == ["boot", "unreachable_address"])
    assert_no_state_change(5)


def check_host_cut_from_the_monitor_is_up_and_unhealthy():
    network = Network(3)
    network.start_mesh(range(3))
    add_host_rule(0, "output", f"ip daddr {network.format_ip(99)} drop")
    poll_until(lambda: not is_healthy())
    assert_no_state_change(8)
    status = subprocess.run([SEQLINK, "status", "--timeout=100"], capture_output=True, text=True)
    assert "up without a status for 3 s: daemon.0" in status.stdout


def check_late_and_changed_address():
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


def check_ipv6_only_hosts():
    network = Network(3, is_ipv6=True)
    network.start_mesh(range(3))
    assert list_daemons()[0]["address"].startswith(f"[{network.format_ip(0)}]:")


def check_crash_while_a_host_is_stopped():
    network = Network(3)
    network.start_mesh(range(3))
    network.daemons[2].child.terminate()
    poll_until(lambda: list_causes()[2] == "shutdown")
    network.daemons[0].kill_process()
    poll_until(lambda: list_states()[0] == "down")
    assert list_causes() == ["crash", "boot", "shutdown"]


def check_pause_sets_and_clears_is_unresponsive():
    network = Network(3)
    network.start_mesh(range(3))
    for setting in ("status_timeout_s", "report_timeout_s", "progress_timeout_s"):
        run_program(SEQLINK, "settings", "set", setting, "600")

    # On a saturated machine, the timeout of the probes can exceed one pause.
    def is_flagged_during_pause() -> bool:
        network.daemons[0].child.send_signal(signal.SIGSTOP)
        # A timer ends the pause, so that a slow command cannot extend it until the daemon is stalled.
        timer = threading.Timer(3, network.daemons[0].child.send_signal, [signal.SIGCONT])
        timer.start()
        is_flagged = False
        while timer.is_alive() and not is_flagged:
            is_flagged = list_daemons()[0]["unresponsive_cause"] == "unanswered_probes"
        timer.join()
        return is_flagged

    poll_until(is_flagged_during_pause)
    poll_until(lambda: not list_daemons()[0]["is_unresponsive"])
    assert list_causes() == ["boot"] * 3
    assert not any(row["last_reset_reason"] for row in read_json("sessions", "daemon.0")["sessions"])


def check_port_reused_after_a_crash():
    network = Network(4)
    network.start_mesh(range(1, 4))
    network.start_daemon(0, listen_address=f"{network.format_ip(0)}:7200")
    poll_until(lambda: len(list_daemons()) == 4 and count_connected_peers(0) == 3)
    # The peers' dials get no answer until the other daemon listens, so none of them is refused.
    add_bridge_rules("oifname port0 tcp dport 7200 tcp flags == syn drop")
    network.daemons[0].kill_process()
    network.start_daemon(4, host=0, listen_address=f"{network.format_ip(0)}:7200")
    poll_until(lambda: len(list_daemons()) == 5)
    remove_bridge_rules()
    poll_until(lambda: list_states()[0] == "down")
    assert list_causes()[0] == "crash"


SCENARIOS = {name: function for name, function in globals().items() if name.startswith("check_")}


@pytest.mark.parametrize("scenario_name", SCENARIOS)
def test_map_follows_fault(scenario_name, tmp_path):
    run_isolated(__file__, tmp_path, scenario_name)


if __name__ == "__main__":
    SCENARIOS[sys.argv[1]]()
