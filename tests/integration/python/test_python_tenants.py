"""The limits of tenants, and the memory of a backlog, through the Python module."""

import subprocess
import sys
from pathlib import Path

import pytest
import seqlink
from processes import TIMEOUT_SECONDS, wait_until
from test_python_calls import Network, network, receive_event  # noqa: F401

# ruff: noqa: F811


def test_call_above_max_requests_names_the_limit_until_it_rises(network: Network) -> None:
    server = network.create_messenger("server", confirm_on_receive=False)
    server.set_tenant_limits({"client.*": seqlink.TenantLimits(weight=2, max_requests=1)})
    client = network.create_messenger("client.a")
    session = client.open_session("server")
    session.start_call(b"first", timeout=TIMEOUT_SECONDS)
    first_request = receive_event(server, seqlink.Delivery)
    with pytest.raises(seqlink.RejectedError, match=r"client.a is at its limit max_requests \(1\)") as error:
        session.call(b"", timeout=TIMEOUT_SECONDS)
    assert error.value.code == "resource_exhausted"
    session.start_call(b"", timeout=TIMEOUT_SECONDS)
    assert "max_requests (1)" in receive_event(client, seqlink.CallResult).rejection_reason
    (tenant,) = server.list_tenants()
    assert (tenant.name, tenant.session_count, tenant.limit_refusal_count) == ("client.a", 1, 2)
    assert (tenant.limits.weight, tenant.limits.max_requests, tenant.limits.max_sessions) == (2, 1, None)

    server.set_tenant_limits({})
    session.start_call(b"second", timeout=TIMEOUT_SECONDS)
    assert receive_event(server, seqlink.Delivery).payload == b"second"
    first_request.confirm()


def test_timeout_of_a_refused_client_names_max_sessions(network: Network) -> None:
    network.create_messenger("server").set_tenant_limits({"*": seqlink.TenantLimits(max_sessions=0)})
    session = network.create_messenger("client.a").open_session("server")
    wait_until(lambda: "max_sessions" in session.get_status().last_connection_error)
    with pytest.raises(seqlink.TimedOutError, match="max_sessions"):
        session.call(b"", timeout=0.01)


def test_invalid_options_are_refused(network: Network) -> None:
    with pytest.raises(ValueError, match="weight 0"):
        network.create_messenger("server").set_tenant_limits({"*": seqlink.TenantLimits(weight=0)})
    with pytest.raises(ValueError, match="target_queueing_delay"):
        network.create_messenger("client.a", target_queueing_delay=-1)


BACKLOG_PROGRAM = """
import pathlib, sys, time, seqlink

def read_resident_mib():
    return int(pathlib.Path("/proc/self/status").read_text().split("RssAnon:")[1].split()[0]) >> 10

authority = seqlink.CertificateAuthority("test")
server = seqlink.Messenger("server", authority.issue_credentials("server"), data_directory=sys.argv[1],
                           listen_address="127.0.0.1:0", max_requests_in_progress=1 << 30)
client = seqlink.Messenger("client", authority.issue_credentials("client"),
                           peer_addresses={"server": server.listen_address})
session = client.open_session("server")
max_resident_mib, message_count = read_resident_mib() + 48, 250_000
for _ in range(message_count):
    session.send(b"")
while server.get_metrics().messages_delivered < message_count:
    time.sleep(0.01)
assert read_resident_mib() > max_resident_mib
while message_count > 0:
    message_count -= len(server.receive_batch())
session.flush()
deadline = time.monotonic() + 30
while read_resident_mib() > max_resident_mib:
    assert time.monotonic() < deadline, f"{read_resident_mib()} MiB stay resident"
    time.sleep(0.1)
"""


def test_drained_backlog_of_small_messages_returns_its_memory(tmp_path: Path) -> None:
    if "san.so" in Path("/proc/self/maps").read_text():
        pytest.skip("a sanitizer keeps freed memory resident")
    subprocess.run([sys.executable, "-c", BACKLOG_PROGRAM, tmp_path], check=True, timeout=120)
