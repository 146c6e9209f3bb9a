"""The nodes of one scenario: their files, addresses and current processes."""

import itertools
import json
import random
import shutil
import threading
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from history import Event, Fault, History, ProcessHistory
from processes import Process, run_program, wait_until

MONITOR_PORT = 7100
VOTER_STATES = ("follower", "candidate", "leader")


@dataclass(eq=False)
class Node:
    """A name with its own IP address. `settings` holds the keys of its TOML file, and `options` its JSON."""

    name: str
    program: str
    ip_address: str
    port: int = 0
    settings: dict[str, Any] = field(default_factory=dict)
    options: dict[str, Any] = field(default_factory=dict)
    command_prefix: list[str] = field(default_factory=list)  # Enters the node's network namespace.
    data_directory: Path = Path()
    config_path: Path = Path()
    omitted_monitor_names: list[str] = field(default_factory=list)  # From its [[monitors]] list.
    disk_images: list[Path] = field(default_factory=list)
    process: Process = field(init=False)


class Deployment:
    def __init__(self, binary_directory: Path, directory: Path, seed: str) -> None:
        self.binary_directory = binary_directory
        self.directory = directory
        self.random = random.Random(seed)
        self.history = History()
        self.daemons: list[Node] = []
        self.messenger_clients: list[Node] = []
        self.replication_nodes: list[Node] = []  # In the order of their shutdown.
        self.monitors: list[Node] = []
        self.store_clients: list[Node] = []
        self.observer: Node | None = None
        self.processes: list[Process] = []
        self.uses_file_system_images = False
        self.drain_timeout_s = 30
        self.ports = itertools.count(10000)
        self._numbers = itertools.count(1)
        self._reserved_nodes: set[Node] = set()
        self._reservation_condition = threading.Condition()

    def list_nodes(self) -> list[Node]:
        observers = [self.observer] if self.observer else []
        messengers = self.daemons + self.messenger_clients + self.replication_nodes[::-1]
        return self.monitors + observers + self.store_clients + messengers

    def list_listeners(self) -> list[Node]:
        return self.daemons + [node for node in self.replication_nodes if node.port]

    def run_seqlink(self, *arguments: object) -> str:
        return run_program(self.binary_directory / "seqlink", *arguments, "-d", self.directory / "cluster")

    def create_files(self) -> None:
        addresses = [f"{node.ip_address}:{node.port}" for node in self.monitors] or ["127.1.0.1:1"]
        self.run_seqlink("cluster", "init", "--monitor", *addresses)
        for node in self.list_nodes():
            if node not in self.monitors:
                address = ["--address", f"{node.ip_address}:0"] if node in self.list_listeners() else []
                self.run_seqlink("cluster", "issue", node.name, *address)
            node.data_directory = self.directory / "cluster" / node.name / "data"
        self.history.node_names = [node.name for node in self.daemons + self.messenger_clients]
        self.history.monitor_names = [node.name for node in self.monitors]

    def make_path(self, node: Node, suffix: str) -> Path:
        return self.directory / "cluster" / node.name / f"{next(self._numbers)}.{suffix}"

    def write_config(self, node: Node) -> None:
        """Replaces node.config_path atomically, because a running process reloads it."""
        config = tomllib.loads((self.directory / "cluster" / node.name / "seqlink.toml").read_text())
        monitors = [
            entry for entry in config.pop("monitors") if entry["name"] not in node.omitted_monitor_names
        ]
        config |= node.settings | {"listen_address": f"{node.ip_address}:{node.port}"}
        if "data_directory" in config:
            config["data_directory"] = str(node.data_directory)
        sections = [("", {key: value for key, value in config.items() if not isinstance(value, dict)})]
        sections += [(f"[{key}]", value) for key, value in config.items() if isinstance(value, dict)]
        sections += [("[[monitors]]", monitor) for monitor in monitors]
        path = self.make_path(node, "toml")
        with path.open("w") as file:
            for heading, table in sections:
                print(
                    heading,
                    *(f"{key} = {json.dumps(value)}" for key, value in table.items()),
                    sep="\n",
                    file=file,
                )
        path.replace(node.config_path)

    def start_node(self, node: Node) -> None:
        history = ProcessHistory(next(self._numbers), node.name)
        node.config_path = self.make_path(node, "toml")
        self.write_config(node)
        config_path = str(node.config_path)
        command = [*node.command_prefix, str(self.binary_directory / node.program)]
        if node.program == "seqlink-monitor":
            command += ["run", "--config", config_path]
        else:
            history.options = node.options | {
                "config_path": config_path,
                "seed": self.random.getrandbits(30),
                "node_names": self.history.node_names,
                "peer_addresses": {
                    peer.name: f"{peer.ip_address}:{peer.port}"
                    for peer in self.list_listeners()
                    if peer is not node
                },
                "messenger": node.settings.get("messenger", {}),
            }
        node.process = Process(history, command, self.directory / f"{node.name}-{history.process_id}.log")
        self.processes.append(node.process)
        self.history.processes[history.process_id] = history

    def wait_for(self, description: str, condition: Callable[[], object], timeout_s: float) -> bool:
        """Records a timeout, which the checks report as a violation."""
        if wait_until(condition, timeout_s):
            return True
        self.history.failures.append(f"{description}: not within {timeout_s} s, at {time.monotonic():.3f} s")
        return False

    def wait_for_event(self, node: Node, event_name: str, after_ns: int = 0, **fields: Any) -> bool:
        description = f"event {event_name} {fields} of {node.name}"
        return self.wait_for(
            description, lambda: node.process.find_last_event(event_name, after_ns, **fields), 45
        )

    def get_monitor_status(self, monitor: Node) -> Event:
        """Returns the latest status of the monitor's current process, or an empty one."""
        assert self.observer
        start_ns = monitor.process.history.start_ns
        status = self.observer.process.find_last_event("monitor_status", start_ns, name=monitor.name)
        return status if status and status["start_ns"] > start_ns else {}

    def wait_until_ready(self, node: Node) -> bool:
        if node.program == "seqlink-monitor":
            return self.wait_for(
                f"{node.name} votes", lambda: self.get_monitor_status(node).get("state") in VOTER_STATES, 60
            )
        return self.wait_for_event(node, "joined" if node.options.get("is_cluster_member") else "started")

    def wait_until_up(self, daemon: Node) -> bool:
        start_ns = time.monotonic_ns()

        def is_up() -> bool:
            assert self.observer
            sample = self.observer.process.find_last_event("map", start_ns) or {"daemons": []}
            return any((entry["name"], entry["state"]) == (daemon.name, "up") for entry in sample["daemons"])

        return self.wait_for(f"{daemon.name} is up", is_up, 45)

    def wait_until_converged(self) -> bool:
        def are_indexes_equal() -> bool:
            start_ns = time.monotonic_ns()
            time.sleep(0.5)
            statuses = [self.get_monitor_status(monitor) for monitor in self.monitors]
            is_current = all(status.get("start_ns", 0) > start_ns for status in statuses)
            return is_current and len({status["applied_index"] for status in statuses}) <= 1

        return self.wait_for("all stores are at one index", are_indexes_equal, 30)

    def save_disk_image(self, node: Node) -> None:
        """Precondition: the node's process is stopped or paused."""
        path = self.make_path(node, "image")
        shutil.copytree(node.data_directory, path)
        node.disk_images.append(path)

    @contextmanager
    def reserve_nodes(self, candidates: list[Node], count: int = 1) -> Iterator[list[Node]]:
        """Takes the first `count` candidates that no other fault uses, and waits until there are enough."""
        with self._reservation_condition:
            self._reservation_condition.wait_for(lambda: len(set(candidates) - self._reserved_nodes) >= count)
            nodes = [node for node in candidates if node not in self._reserved_nodes][:count]
            self._reserved_nodes.update(nodes)
        try:
            yield nodes
        finally:
            with self._reservation_condition:
                self._reserved_nodes.difference_update(nodes)
                self._reservation_condition.notify_all()

    @contextmanager
    def record_fault(self, kind: str, nodes: list[Node], peers: list[Node] | None = None) -> Iterator[Fault]:
        fault = Fault(kind, tuple(node.name for node in nodes), time.monotonic_ns())
        fault.peers = tuple(peer.name for peer in peers or [])
        self.history.faults.append(fault)
        yield fault
        fault.end_ns = time.monotonic_ns()
