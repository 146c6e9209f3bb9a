"""Monitors that are known by host name, with a DNS server whose answers fail, hang and change.

The scenario runs in its own user, network, mount and PID namespaces, with its own resolv.conf.
"""

import contextlib
import socket
import subprocess
import threading
from pathlib import Path

from namespaces import run_isolated
from processes import BINARY_DIRECTORY, SEQLINK, ProcessGroup, run_program, wait_until

NO_ANSWER = "no answer"
DELAY_KEY = "delay in seconds"


def serve_dns(server, records):
    while True:
        query, source = server.recvfrom(512)
        question = query[12 : query.index(b"\0", 12) + 5]
        ip = records.get(question[1 : 1 + question[0]].decode())
        if ip == NO_ANSWER:
            continue
        has_record = ip is not None and question.endswith(b"\0\1\0\1")
        record = b"\xc0\x0c\0\1\0\1\0\0\0\5\0\4" + socket.inet_aton(ip) if has_record else b""
        header = bytes([0x81, 0x80 if ip else 0x83, 0, 1, 0, has_record, 0, 0, 0, 0])
        answer = query[:2] + header + question + record
        threading.Timer(records.get(DELAY_KEY, 0), server.sendto, (answer, source)).start()


def start_dns_server(records):
    run_program("ip", "link", "set", "lo", "up")
    # A lookup without an answer then takes 150 s, longer than any timeout of this test.
    resolver_options = "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n"
    for name, text in {"resolv.conf": resolver_options, "nsswitch.conf": "hosts: dns\n"}.items():
        Path(name).write_text(text)
        run_program("mount", "--bind", name, f"/etc/{name}")
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 53))
    threading.Thread(target=serve_dns, args=(server, records), daemon=True).start()


def run_scenario(process_group):
    def start_monitor(index):
        config_path = f"cluster/monitor.{index}/seqlink.toml"
        return process_group.start_program(
            BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", config_path
        )

    records = {}
    start_dns_server(records)
    addresses = [f"mon{index}.test:7100" for index in range(3)]
    run_program(SEQLINK, "cluster", "init", "--monitor", *addresses, "--daemon", "0.0.0.0:0")
    assert "mon0.test:7100" in Path("cluster/daemon.0/seqlink.toml").read_text()
    records.update({f"mon{index}": f"127.0.0.{index + 10}" for index in range(3)})
    monitors = [start_monitor(index) for index in range(3)]
    run_program(SEQLINK, "status", "--wait=100")

    # Every lookup is slow: `status` waits for the first answer.
    records[DELAY_KEY] = 3
    result = subprocess.run([SEQLINK, "status", "--timeout=100"], capture_output=True, text=True)
    assert "quorum: led by" in result.stdout
    del records[DELAY_KEY]

    # One name hangs: a client and a daemon start, and certificates are reloaded.
    monitors[0].kill_process()
    records["mon0"] = NO_ANSWER
    process_group.start_program(
        BINARY_DIRECTORY / "seqlink-load", "--config", "cluster/daemon.0/seqlink.toml"
    )
    run_program(SEQLINK, "cluster", "renew", "monitor.1", "monitor.2")
    wait_until(lambda: all("reloaded the credentials" in monitor.read_errors() for monitor in monitors[1:]))
    run_program("timeout", "100", SEQLINK, "kv", "put", "key", "value", "--timeout=100")
    wait_until(lambda: '"up"' in run_program(SEQLINK, "daemon", "list", "--json", "--timeout=100"))

    # Another name disappears, and comes back with a new address.
    records["mon0"] = "127.0.0.10"
    monitors[0] = start_monitor(0)
    run_program(SEQLINK, "status", "--wait=100")
    monitors[1].kill_process()
    del records["mon1"]
    run_program(SEQLINK, "kv", "put", "key", "value", "--timeout=100")
    records["mon1"] = "127.0.0.21"
    start_monitor(1)
    run_program(SEQLINK, "status", "--wait=100")


def test_cluster_survives_missing_hung_and_changed_names(tmp_path):
    run_isolated(__file__, tmp_path)


if __name__ == "__main__":
    with contextlib.ExitStack() as stack:
        group = ProcessGroup(Path.cwd())
        stack.callback(group.kill_processes)
        run_scenario(group)
