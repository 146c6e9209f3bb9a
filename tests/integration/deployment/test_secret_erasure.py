"""What a shipped program keeps in its memory of the certificate handshakes that it has finished."""

import contextlib
import re
import socket
import ssl
from pathlib import Path

from processes import BINARY_DIRECTORY, SEQLINK, run_program

CONNECTION_COUNT = 40
# A larger mapping is reserved address space.
MAX_MAPPING_BYTES = 256 << 20
CHUNK_BYTES = 1 << 16


def find_in_memory(process_id, patterns):
    found = set()
    empty_chunk = bytes(CHUNK_BYTES)
    with open(f"/proc/{process_id}/mem", "rb", buffering=0) as memory:
        mappings = Path(f"/proc/{process_id}/maps").read_text()
        for bounds in re.findall(r"^(\w+)-(\w+) rw-p", mappings, re.MULTILINE):
            start, end = (int(bound, 16) for bound in bounds)
            if end - start > MAX_MAPPING_BYTES:
                continue
            with contextlib.suppress(OSError):  # The mapping has been removed.
                memory.seek(start)
                chunks = (
                    memory.read(min(CHUNK_BYTES, end - offset)) for offset in range(start, end, CHUNK_BYTES)
                )
                # A sanitizer maps gigabytes that it never writes.
                data = b"".join(chunk for chunk in chunks if chunk != empty_chunk)
                found.update(pattern for pattern in patterns if pattern in data)
    return found


def test_monitor_erases_the_exporter_secrets_of_concurrent_handshakes(process_group, tmp_path):
    directory = tmp_path / "cluster"
    run_program(SEQLINK, "cluster", "init", "--monitors=1", "--daemons=0", "-d", directory)
    config_path = directory / "monitor.0/seqlink.toml"
    # The handshakes stay open during the first search.
    config_path.write_text(config_path.read_text() + "\n[messenger]\nhandshake_timeout_s = 600\n")
    monitor = process_group.start_program(
        BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", config_path
    )
    run_program(SEQLINK, "kv", "list", "--timeout=100", "-d", directory)
    ip, port = re.search(r"listens on (\S+):(\d+)", monitor.read_errors()).groups()
    certificate_path = next(directory.rglob("admin.0.crt"))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(certificate_path.with_name("ca.crt"))
    context.load_cert_chain(certificate_path, certificate_path.with_suffix(".key"))
    context.set_alpn_protocols(["seqlink/2"])
    context.keylog_filename = tmp_path / "keys"

    # Every handshake holds its last flight until all have begun, so none reuses the memory of another.
    last_flights = {}
    for _ in range(CONNECTION_COUNT):
        connection = socket.create_connection((ip, int(port)))
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        handshake = context.wrap_bio(incoming, outgoing)
        while connection not in last_flights:
            try:
                handshake.do_handshake()
                last_flights[connection] = outgoing.read()
            except ssl.SSLWantReadError:
                connection.sendall(outgoing.read())
                incoming.write(connection.recv(1 << 16))
    secrets = re.findall(r"^EXPORTER_SECRET \w+ (\w+)", (tmp_path / "keys").read_text(), re.MULTILINE)
    patterns = {bytes.fromhex(secret) for secret in secrets}
    assert len(patterns) == CONNECTION_COUNT
    assert find_in_memory(monitor.child.pid, patterns), "the search must find the secrets that are in use"

    for connection, last_flight in last_flights.items():
        with connection, contextlib.suppress(ConnectionResetError):
            connection.sendall(last_flight)
            connection.shutdown(socket.SHUT_WR)
            while connection.recv(1 << 16):
                pass
    assert not find_in_memory(monitor.child.pid, patterns)
