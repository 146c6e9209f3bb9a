"""The commands that edit a cluster's directory, after the access of admin.0 has ended."""

import shutil

import pytest
from processes import SEQLINK, run_program


@pytest.mark.parametrize("has_other_administrator", [False, True])
def test_directory_needs_no_file_of_the_first_administrator(tmp_path, has_other_administrator):
    directory = tmp_path / "cluster"

    def run_cluster_command(*arguments):
        run_program(SEQLINK, "cluster", *arguments, "-d", directory)

    run_cluster_command("init", "--monitor", "127.0.2.1:7100", "127.0.2.2:7100")
    if has_other_administrator:
        run_cluster_command("issue", "admin.other")
    shutil.rmtree(directory / "admin.0")
    run_cluster_command("set-address", "monitor.1", "127.0.2.9:7100")
    for name in ("daemon.0", "admin.0"):
        run_cluster_command("issue", name)
        config = (directory / name / "seqlink.toml").read_text()
        assert "127.0.2.1:7100" in config
        assert "127.0.2.9:7100" in config
