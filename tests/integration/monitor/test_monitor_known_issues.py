"""Expected failures for the README's known issues of monitors that need real connections."""

import re
import time
from pathlib import Path

from known_issues import check_promise, known_issue, run_scenario
from namespaces import run_isolated
from processes import BINARY_DIRECTORY, SEQLINK, ProcessGroup, run_program, wait_until

SEQLINK_MONITOR = BINARY_DIRECTORY / "seqlink-monitor"


@known_issue
def test_second_process_that_cannot_recover_leaves_the_voter_connected(process_group, tmp_path):
    directory = tmp_path / "cluster"
    monitors = process_group.start_monitors(directory)
    run_program(SEQLINK, "status", "--wait=100", "--directory", directory)
    # An empty disk cannot recover while another voter is down.
    monitors[2].kill_process()
    run_program(SEQLINK, "kv", "put", "key", "value", "--timeout=100", "--directory", directory)
    config = (directory / "monitor.1/seqlink.toml").read_text()
    config = re.sub(r'(name = "monitor.1"\naddress = "127)\.\d+', r"\1.255", config)
    config_path = directory / "monitor.1/second.toml"
    config_path.write_text(config.replace('"data"', '"second_data"'))
    second_process = process_group.start_program(SEQLINK_MONITOR, "run", "--config", config_path)
    wait_until(lambda: "listens on 127.255" in second_process.read_errors())
    deadline = time.monotonic() + 60
    wait_until(lambda: "another process runs" in monitors[1].read_errors() or time.monotonic() > deadline)
    run_program(SEQLINK, "kv", "put", "key", "value", "--timeout=100", "--directory", directory)
    assert "recovery is complete" not in second_process.read_errors()
    check_promise("another process runs" not in monitors[1].read_errors(), "monitor.1 was disconnected")


def write_large_value_on_slow_links():
    def run_command(command):
        run_program(*command.split())

    def read_highest_term():
        logs = "".join(monitor.read_errors() for monitor in monitors)
        return max(int(term) for term in re.findall(r"term (\d+): ", logs))

    process_group = ProcessGroup(Path.cwd())
    run_command("mount -t tmpfs tmpfs /run")
    run_command("ip link add bridge0 address 02:00:00:00:00:01 up type bridge")
    run_command("ip address add 198.18.0.100/24 dev bridge0")
    run_program(SEQLINK, "cluster", "init", "--monitor", *(f"198.18.0.{host + 1}:7100" for host in range(3)))
    monitors = []
    for host in range(3):
        run_command(f"ip netns add host{host}")
        run_command(f"ip link add port{host} master bridge0 up type veth peer eth0 netns host{host}")
        run_command(f"ip -n host{host} link set eth0 gso_max_segs 1 up")
        run_command(f"ip -n host{host} address add 198.18.0.{host + 1}/24 dev eth0")
        command = [SEQLINK_MONITOR, "run", "--config", f"cluster/monitor.{host}/seqlink.toml"]
        monitors.append(process_group.start_program("nsenter", f"--net=/run/netns/host{host}", *command))
    run_program(SEQLINK, "status", "--wait=100")
    # Each of the two followers gets 30 KiB/s, so the value needs 35 s.
    for host in range(3):
        run_command(f"tc -n host{host} qdisc add dev eth0 root tbf rate 500kbit burst 16kb latency 1s")
    run_program(SEQLINK, "kv", "put", "small", "value", "--timeout=100")
    initial_term = read_highest_term()
    Path("value").write_bytes(bytes(1 << 20))
    writer = process_group.start_program(SEQLINK, "kv", "put", "large", "--file=value", "--timeout=100")
    wait_until(lambda: writer.child.poll() is not None or read_highest_term() > initial_term)
    final_term = read_highest_term()
    check_promise(final_term == initial_term, f"the term rose from {initial_term} to {final_term}")
    writer.assert_exit_status(0)


@known_issue
def test_large_value_below_80_kib_per_second_causes_no_election(tmp_path):
    run_isolated(__file__, tmp_path)


if __name__ == "__main__":
    run_scenario(write_large_value_on_slow_links)
