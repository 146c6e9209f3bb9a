"""Clients write more than a monitor's file system holds."""

import itertools
import json
import os
import shutil
import subprocess

import pytest
import seqlink
from processes import BINARY_DIRECTORY, SEQLINK, run_program, wait_until

CAPACITY_MIB = 224
BATCH_BYTES = 384_000
EXIT_DEGRADED = 5


def read_status(directory):
    """Returns the exit status, and the status of monitor.2."""
    result = subprocess.run([SEQLINK, "status", "--json", "-d", directory], capture_output=True, text=True)
    return result.returncode, json.loads(result.stdout)["monitors"][2]


def start_monitors(process_group, directory):
    monitors = [
        process_group.start_program(BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", path)
        for path in sorted(directory.glob("monitor.*/seqlink.toml"))
    ]
    run_program(SEQLINK, "status", "--wait=100", "-d", directory)
    return monitors


def write_batch(client, prefix, value_bytes):
    """Returns the refusal, or None."""
    count = BATCH_BYTES // value_bytes
    puts = [seqlink.PutValue(f"{prefix}/{index}", os.urandom(value_bytes)) for index in range(count)]
    try:
        client.commit_transaction(puts)
    except seqlink.Error as error:
        assert error.code == "resource_exhausted"
        return str(error)
    return None


def fill_store(client, value_bytes):
    """Returns the refusal, and the prefixes of the written batches."""
    prefixes = []
    for number in itertools.count():
        assert number * BATCH_BYTES < CAPACITY_MIB << 20
        if refusal := write_batch(client, f"batch/{number}", value_bytes):
            break
        prefixes.append(f"batch/{number}/")
    return refusal, prefixes


@pytest.fixture
def directory(tmp_path):
    run_program(SEQLINK, "cluster", "init", "-d", tmp_path / "cluster", "--monitors=3", "--daemons=0")
    return tmp_path / "cluster"


# The store keeps values from 4 KiB on in blob files, and smaller ones in its tables.
@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("value_bytes", [3000, BATCH_BYTES])
def test_smallest_disk_stops_only_growth_until_keys_are_deleted(
    process_group, directory, mount_volume, value_bytes
):
    data_directory = directory / "monitor.2/data"
    data_directory.mkdir(exist_ok=True)
    mount_volume("-t", "tmpfs", "-o", f"size={CAPACITY_MIB}m,mode=700", "tmpfs", data_directory)
    monitors = start_monitors(process_group, directory)
    with seqlink.MonitorClient(directory / "admin.0/seqlink.toml", request_timeout=100) as client:
        refusal, prefixes = fill_store(client, value_bytes)
        assert "the disk of monitor.2 is nearly full" in refusal
        assert len(prefixes) * BATCH_BYTES > 20 << 20
        wait_until(lambda: "disk space: " in monitors[2].read_errors())

        with client.acquire_lock("lock", "holder", ttl=100):
            client.blocklist_client("client.0@0123456789abcdef")
            client.set_map_value("table", "value")
        for prefix in prefixes:
            client.commit_transaction([seqlink.DeletePrefix(prefix)])
        for prefix in prefixes[: len(prefixes) // 2]:
            wait_until(lambda prefix=prefix: write_batch(client, prefix, value_bytes) is None)
    wait_until(lambda: read_status(directory)[0] == 0)
    assert 0 < read_status(directory)[1]["available_bytes"] <= shutil.disk_usage(data_directory).total
    assert [monitor.child.poll() for monitor in monitors] == [None] * 3


def test_store_limit_of_one_monitor_refuses_growth_and_makes_the_cluster_unhealthy(process_group, directory):
    config_path = directory / "monitor.2/seqlink.toml"
    config_path.write_text(config_path.read_text() + "\n[monitor]\nmax_store_mib = 2\n")
    start_monitors(process_group, directory)
    with seqlink.MonitorClient(directory / "admin.0/seqlink.toml", request_timeout=100) as client:
        keys = [f"volume/{index}" for index in range(200)]
        for key in keys:
            client.put_value(f"{key}.writer", "1 client.0@0123456789abcdef")
        refusal, prefixes = fill_store(client, BATCH_BYTES)
        assert "max_store_mib = 2 of monitor.2" in refusal
        wait_until(lambda: read_status(directory)[1].get("is_full"))
        wait_until(lambda: read_status(directory)[0] == EXIT_DEGRADED)  # An election gives another status.
        assert write_batch(client, prefixes[0].rstrip("/"), BATCH_BYTES) is None
        assert len(client.take_over_locks(keys, ttl=100)[0]) == len(keys)
        command = [SEQLINK, "kv", "put", "new", "value", "--timeout=100", "-d", directory]
        assert "max_store_mib" in subprocess.run(command, capture_output=True, text=True).stderr

        client.commit_transaction([seqlink.DeletePrefix("batch/")])
        client.put_value("new", "value")
    run_program(SEQLINK, "status", "--wait=100", "-d", directory)
