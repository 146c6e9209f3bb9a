"""A cluster on real sockets, with one network namespace for each host.

Each scenario runs in its own user, network, mount and PID namespaces, whose end removes all that it created.
"""

import json
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from processes import BINARY_DIRECTORY, SEQLINK, Process, ProcessGroup, run_program, wait_until

POLL_INTERVAL_SECONDS = 0.25


class Network:
    """Hosts on one bridge, with daemon N on host N. The monitor has the bridge's own address."""

    def __init__(
        self,
        host_count: int,
        is_ipv6: bool = False,
        load_options: Sequence[str] = (),
        messenger_toml: str = "",
    ) -> None:
        self.load_options = load_options
        self.messenger_toml = messenger_toml
        self.is_ipv6 = is_ipv6
        self.process_group = ProcessGroup(Path.cwd())
        self.daemons: dict[int, Process] = {}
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

    def format_ip(self, index: int) -> str:
        return f"fd77::{index + 1}" if self.is_ipv6 else f"198.18.0.{index + 1}"

    def format_interface_address(self, index: int) -> str:
        return self.format_ip(index) + ("/64 nodad" if self.is_ipv6 else "/24")

    def change_address(self, verb: str, host: int, index: int) -> None:
        run_ip(f"-n host{host} address {verb} {self.format_interface_address(index)} dev eth0")

    def format_second_ip(self, index: int) -> str:
        return f"198.18.1.{index + 1}"

    def add_second_bridge(self, hosts: range) -> None:
        """No route leads from it to the first. Its ports are second0, second1, ..."""
        run_ip("link add bridge1 address 02:00:00:00:00:02 up type bridge")
        run_ip(f"address add {self.format_second_ip(99)}/24 dev bridge1")
        # The monitor would otherwise answer, over the second bridge, a daemon's address on that bridge.
        rule = f"ip daddr {self.format_ip(99)} ip saddr 198.18.1.0/24 drop"
        run_program(
            "nft", f"table ip routes {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
        )
        for host in hosts:
            run_ip(f"link add second{host} master bridge1 up type veth peer eth1 netns host{host}")
            run_ip(f"-n host{host} address add {self.format_second_ip(host)}/24 dev eth1")
            run_ip(f"-n host{host} link set eth1 up")

    def start_daemon(
        self, index: int, daemon_toml: str = "", host: int | None = None, listen_address: str = ""
    ) -> None:
        host = index if host is None else host
        options = ["--address", listen_address] if listen_address else []
        run_program(SEQLINK, "cluster", "issue", f"daemon.{index}", "--host", f"host.{host}", *options)
        config_path = Path(f"cluster/daemon.{index}/seqlink.toml")
        tables = f"[messenger]\n{self.messenger_toml}\n[daemon]\n{daemon_toml}\n"
        config_path.write_text(f"{config_path.read_text()}\n{tables}")
        self.daemons[index] = self.process_group.start_program(
            "nsenter",
            f"--net=/run/netns/host{host}",
            BINARY_DIRECTORY / "seqlink-load",
            *self.load_options,
            "--config",
            config_path,
        )

    def start_mesh(self, hosts: range) -> None:
        for host in hosts:
            self.start_daemon(host)
        run_program(SEQLINK, "status", "--wait=100", f"--daemons={len(hosts)}")
        poll_until(lambda: all(count_connected_peers(host) == len(hosts) - 1 for host in hosts))


def run_ip(arguments: str) -> None:
    run_program("ip", *arguments.split())


def add_bridge_rules(*rules: str) -> None:
    chain = f"chain forward {{ type filter hook forward priority 0; {'; '.join(rules)}; }}"
    run_program("nft", f"table bridge fault {{ {chain}; }}")


def remove_bridge_rules() -> None:
    run_program("nft", "delete table bridge fault")


def add_host_rule(host: int, hook: str, rule: str) -> None:
    table = f"table inet fault {{ chain {hook} {{ type filter hook {hook} priority 0; {rule}; }}; }}"
    run_program("nsenter", f"--net=/run/netns/host{host}", "nft", table)


def poll_until(condition: Callable[[], object]) -> None:
    def check_after_delay() -> object:
        time.sleep(POLL_INTERVAL_SECONDS)
        return condition()

    wait_until(check_after_delay)


def read_json(*arguments: str) -> Any:
    return json.loads(run_program(SEQLINK, *arguments, "--json", "--timeout=100"))


def count_connected_peers(host: int) -> int:
    return sum(row["state"] == "connected" for row in read_json("sessions", f"daemon.{host}")["sessions"])


def list_daemons() -> Any:
    return read_json("daemon", "list")["daemons"]


def list_causes() -> list[str]:
    return [daemon["cause"] for daemon in list_daemons()]


def list_states() -> list[str]:
    return [daemon["state"] for daemon in list_daemons()]


def is_healthy() -> bool:
    return subprocess.run([SEQLINK, "status", "--timeout=100"], capture_output=True).returncode == 0


def assert_no_state_change(seconds: float) -> None:
    state_epochs = [daemon["state_epoch"] for daemon in list_daemons()]
    time.sleep(seconds)
    assert [daemon["state_epoch"] for daemon in list_daemons()] == state_epochs
