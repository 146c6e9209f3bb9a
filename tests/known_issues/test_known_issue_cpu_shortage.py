"""Known issues of many daemons on one core."""

import math
import os
import resource
import subprocess
import sys
import time
from pathlib import Path

import seqlink
from known_issues import check_promise, known_issue, run_scenario
from namespaces import run_isolated
from processes import SEQLINK, run_program

CORE = max(os.sched_getaffinity(0))
PINNED = ["taskset", "-c", str(CORE)]


def measure_cold_start(daemon_count, timeout_s):
    """Returns the seconds until all sessions are connected, or None after timeout_s."""
    Path("workload.toml").write_text(
        f'name = "cold"\nwarmup_s = 0\nduration_s = 0.5\n[cluster]\ndaemons = {daemon_count}\n'
        'peers_per_daemon = 20\n[[traffic]]\nname = "idle"\npattern = "one_way"\nrate_per_daemon = 1\n'
        "sizes = [[512, 1]]\n"
    )
    command = [*PINNED, SEQLINK, "bench", "workload.toml", "--start-all-at-once", "--data-directory=."]
    start_time = time.monotonic()
    bench = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    for line in bench.stderr:
        elapsed_s = time.monotonic() - start_time
        if line.startswith("all sessions connected"):
            bench.terminate()
            bench.communicate()
            return elapsed_s
        if line.endswith(" sessions connected\n") and elapsed_s > timeout_s:
            return None
    raise AssertionError(f"bench exited with {bench.wait()} before its sessions were connected")


def check_cost_of_a_cold_start():
    timeout_s = 1.25 * 7 * measure_cold_start(100, math.inf)
    check_promise(measure_cold_start(700, timeout_s), f"7 times the daemons need over {timeout_s:.0f} s")


DIALER_SOURCE = """
import seqlink, sys, time
name, addresses = sys.argv[1], eval(sys.argv[2])
messenger = seqlink.Messenger(name, seqlink.Credentials.load("keys", name), data_directory=name,
                              listen_address="127.0.0.1:0", peer_addresses=addresses)
print("ready", flush=True)
sys.stdin.readline()
sessions = [messenger.open_session(peer_name) for peer_name in addresses]
for session in sessions:
    session.send(b"")
sys.stdin.readline()
print(sum(session.get_status().connection_count > 0 for session in sessions), flush=True)
sys.stdin.readline()
"""


def check_time_to_connect_after_a_restart():
    authority = seqlink.CertificateAuthority("test")
    peers = [
        seqlink.Messenger(
            name, authority.issue_credentials(name), data_directory=name, listen_address="127.0.0.1:0"
        )
        for name in (f"peer.{index}" for index in range(200))
    ]
    addresses = repr({peer.name: peer.listen_address for peer in peers})
    dialers = []
    for name in (f"daemon.{index}" for index in range(10)):
        authority.issue_credentials(name).save("keys", name)
        command = [*PINNED, sys.executable, "-c", DIALER_SOURCE, name, addresses]
        dialers.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
        assert dialers[-1].stdout.readline() == b"ready\n"
    # They leave the daemons less CPU time than 2,000 certificate handshakes take.
    busy_loops = [subprocess.Popen([*PINNED, "sh", "-c", "while :; do :; done"]) for _ in range(256)]
    for dialer in dialers:
        dialer.stdin.write(b"\n")
    time.sleep(10)
    for dialer in dialers:
        dialer.stdin.write(b"\n")
    for process in busy_loops:
        process.kill()
    connected_count = sum(int(dialer.stdout.readline()) for dialer in dialers)
    for dialer in dialers:
        dialer.kill()
    assert connected_count > 0
    check_promise(connected_count == 2000, f"{connected_count} of 2000 sessions are connected after 10 s")


@known_issue
def test_cost_of_a_cold_start_is_linear(tmp_path):
    run_isolated(__file__, tmp_path, "check_cost_of_a_cold_start")


@known_issue
def test_restarted_daemons_connect_within_10_s(tmp_path):
    run_isolated(__file__, tmp_path, "check_time_to_connect_after_a_restart")


if __name__ == "__main__":
    run_program("ip", "link", "set", "lo", "up")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    run_scenario(globals()[sys.argv[1]])
