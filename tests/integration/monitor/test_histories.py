"""Operator commands that start a new history."""

import shutil
import subprocess

from processes import SEQLINK
from test_disk_faults import Cluster


def test_reinstated_earlier_copy_reuses_no_version(process_group, tmp_path):
    cluster = Cluster(process_group, tmp_path / "cluster")
    cluster.start_monitor()
    kept_version = cluster.run_json("kv", "put", "key", "initial", "--timeout=100")["index"]
    cluster.stop_monitor()
    shutil.copytree(cluster.data_directory, tmp_path / "copy")
    cluster.start_monitor()
    lost_version = cluster.run_json("kv", "put", "key", "lost", "--timeout=100")["index"]
    cluster.stop_monitor()
    shutil.rmtree(cluster.data_directory)
    (tmp_path / "copy").rename(cluster.data_directory)
    assert "earlier copy" in cluster.start_monitor()
    cluster.stop_monitor()
    assert cluster.run_offline("reinstate").returncode == 0

    cluster.start_monitor()
    later = cluster.run_json("kv", "cas", "key", "later", f"--if-version={kept_version}", "--timeout=100")
    assert later["index"] > lost_version
    command = [SEQLINK, "kv", "cas", "key", "stale", f"--if-version={lost_version}", "-d", cluster.directory]
    assert subprocess.run(command).returncode != 0
    assert cluster.run_json("kv", "get", "key")["value"] == "later"
