"""The resident memory of a Python receiver. A file of its own, because it measures its process."""

import re
import sys
from contextlib import ExitStack
from pathlib import Path

import seqlink
from processes import ProcessGroup, wait_until


def read_resident_mib() -> int:
    return int(re.findall(r"RssAnon:\s+(\d+)", Path("/proc/self/status").read_text())[0]) // 1024


def test_receiver_returns_the_memory_of_a_drained_backlog(tmp_path: Path) -> None:
    max_growth_mib = 64  # See docs/operating/sizing.md.
    authority = seqlink.CertificateAuthority("test")
    server = seqlink.Messenger(
        "server",
        authority.issue_credentials("server"),
        data_directory=tmp_path / "server",
        listen_address="127.0.0.1:0",
    )
    program = """
import seqlink, sys
directory, name, address = sys.argv[1:]
credentials = seqlink.Credentials.load(directory, name)
peer = seqlink.Messenger(
    name, credentials, data_directory=f"{directory}/{name}", peer_addresses={"server": address}
)
session = peer.open_session("server")
for _ in range(100_000):
    session.send(bytes(128))
sys.stdin.read()
"""
    group = ProcessGroup(tmp_path)
    with server, ExitStack() as stack:
        stack.callback(group.kill_processes)
        start_mib = read_resident_mib()
        for name in (f"peer.{index}" for index in range(16)):
            authority.issue_credentials(name).save(tmp_path, name)
            group.start_program(sys.executable, "-c", program, tmp_path, name, server.listen_address)
        # Each session gets at least 8 MiB, however slowly it sends.
        wait_until(lambda: server.get_metrics().inbox_bytes >= 128 << 20)
        remaining_count = 16 * 100_000
        while remaining_count > 0:
            remaining_count -= len(server.receive_batch())
        wait_until(lambda: read_resident_mib() - start_mib <= max_growth_mib)
