"""The alert on a damaged disk outlasts the automatic repair."""

import re
import tomllib
import urllib.request

from processes import BINARY_DIRECTORY, SEQLINK, SOURCE_DIRECTORY, run_program
from volumes import find_volume


def list_firing_series(metrics_address):
    rules = (SOURCE_DIRECTORY / "packaging/monitoring/alerts.yml").read_text()
    (rule,) = re.findall(r"expr: (seqlink_monitor_disk_damaged.*)", rules)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{metrics_address}/metrics", timeout=100) as response:
        lines = response.read().decode().splitlines()
    return [name for name in re.findall(r"(\w+) > 0", rule) if f"{name} 1" in lines]


def test_quarantine_is_exported_after_the_repair(process_group, tmp_path):
    directory = tmp_path / "cluster"
    monitor = process_group.start_monitors(directory)[2]
    config_path = directory / "monitor.2/seqlink.toml"
    # The cluster has a loopback address of its own, and this port is below the ephemeral range.
    monitor_ip = tomllib.loads(config_path.read_text())["monitors"][0]["address"].split(":")[0]
    metrics_address = f"{monitor_ip}:28100"

    def stop_monitor():
        monitor.child.terminate()
        monitor.assert_exit_status(0)

    def start_monitor():
        process = process_group.start_program(
            BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", config_path
        )
        run_program(SEQLINK, "status", "--wait=100", "-d", directory)
        return process

    run_program(SEQLINK, "status", "--wait=100", "-d", directory)
    stop_monitor()
    config_path.write_text(f'metrics_address = "{metrics_address}"\n{config_path.read_text()}')
    (find_volume(directory / "monitor.2/data") / "superblock").write_bytes(bytes(64))
    monitor = start_monitor()
    assert list_firing_series(metrics_address) == ["seqlink_monitor_disk_quarantined"]

    stop_monitor()
    monitor = start_monitor()
    assert list_firing_series(metrics_address) == []

    stop_monitor()
    (directory / "monitor.2/data").rename(tmp_path / "replaced_disk")
    start_monitor()
    assert list_firing_series(metrics_address) == []
