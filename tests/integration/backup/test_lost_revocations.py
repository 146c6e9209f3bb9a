"""A revocation stays in force when a forced recovery or a restore gives up its log entry."""

import json
import shutil
import subprocess

import pytest
from processes import BINARY_DIRECTORY, SEQLINK, run_program, wait_until


def run_command(*arguments):
    return subprocess.run([SEQLINK, *arguments], capture_output=True, text=True)


@pytest.mark.parametrize(
    "surviving_record",
    [
        "authority/revoked-keys",
        "admin.0/credentials/revoked-keys",
        "admin.0/revoked-keys",
        "monitor.0/credentials/revoked-keys",
    ],
)
def test_forced_recovery_keeps_a_revocation(process_group, tmp_path, surviving_record):
    directory = tmp_path / "cluster"
    options = ["--directory", directory]
    monitors = process_group.start_monitors(directory)
    run_program(SEQLINK, "kv", "put", "early", "value", "--timeout=100", *options)
    run_program(SEQLINK, "status", "--wait=100", *options)
    run_program(SEQLINK, "cluster", "issue", "admin.1", *options)
    (directory / "admin.1").rename(tmp_path / "leaked")
    leaked_options = ["--config", tmp_path / "leaked/seqlink.toml", "--timeout=2"]
    monitors[2].kill_process()
    run_program(SEQLINK, "auth", "revoke-certificate", tmp_path / "leaked/credentials/admin.1.crt", *options)
    for index in (0, 1):
        monitors[index].kill_process()
        shutil.rmtree(directory / f"monitor.{index}/data")
    records = {*directory.rglob("revoked-keys"), *directory.rglob("cluster-directory")}
    records.remove(directory / surviving_record)
    for path in records:
        path.unlink()
    if surviving_record.startswith("authority"):
        run_program(SEQLINK, "cluster", "issue", "admin.2", *options)
        options = ["--config", directory / "admin.2/seqlink.toml"]

    for monitor in monitors:
        process_group.start_program(*monitor.child.args)
    wait_until(lambda: run_command("status", *options).stdout.count(" recovering ") >= 3)
    assert run_command("monitor", "recover", "--yes", *leaked_options).returncode != 0
    run_program(SEQLINK, "monitor", "recover", "--yes", "--timeout=100", *options)
    assert run_command("kv", "put", "key", "value", *leaked_options).returncode != 0

    def list_revocations():
        return json.loads(run_program(SEQLINK, "auth", "list", "--json", *options))["revoked_certificates"]

    run_program(SEQLINK, "status", "--wait=100", *options)
    wait_until(list_revocations)
    entries = json.loads(run_program(SEQLINK, "kv", "list", "--json", *options))["entries"]
    assert [entry["key"] for entry in entries] == ["early"]


def test_restore_under_the_same_authority_keeps_a_later_revocation(process_group, tmp_path):
    directory, restored = tmp_path / "cluster", tmp_path / "restored"
    monitors = process_group.start_monitors(directory)
    run_program(SEQLINK, "backup", "--output", tmp_path / "backup", "--timeout=100", "-d", directory)
    run_program(SEQLINK, "cluster", "issue", "admin.1", "-d", directory)
    for name in ("admin.0", "admin.1"):
        shutil.copytree(directory / name, tmp_path / name)
    run_program(
        SEQLINK, "auth", "revoke-certificate", tmp_path / "admin.1/credentials/admin.1.crt", "-d", directory
    )
    for monitor in monitors:
        monitor.kill_process()

    run_program(
        SEQLINK,
        "cluster",
        "init",
        "--monitors=1",
        "--daemons=0",
        "--restore",
        tmp_path / "backup",
        "-d",
        restored,
    )
    run_program(SEQLINK, "cluster", "issue", "admin.1", "-d", restored)
    for source in (directory / "monitor.0", tmp_path / "admin.0", tmp_path / "admin.1"):
        shutil.copytree(source / "credentials", restored / source.name / "credentials", dirs_exist_ok=True)
    process_group.start_program(
        BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", restored / "monitor.0/seqlink.toml"
    )
    run_program(SEQLINK, "kv", "put", "key", "value", "--timeout=100", "-d", restored)
    assert (
        run_command("kv", "put", "key", "value", "--config", restored / "admin.1/seqlink.toml").returncode
        != 0
    )
    wait_until(lambda: "REVOKED KEY" in run_program(SEQLINK, "auth", "list", "-d", restored))


def test_administrator_does_not_report_the_keys_that_a_monitor_has_sent(process_group, tmp_path):
    directory = tmp_path / "cluster"
    run_program(SEQLINK, "cluster", "init", "-d", directory, "--monitors=1", "--daemons=0")
    shutil.copytree(directory / "monitor.0", tmp_path / "copy", ignore=shutil.ignore_patterns("data"))
    (tmp_path / "copy/credentials/revoked-keys").write_text("a" * 64 + "\n")
    command = [BINARY_DIRECTORY / "seqlink-monitor", "run", "--config"]
    copy = process_group.start_program(*command, tmp_path / "copy/seqlink.toml")
    wait_until(lambda: " recovering " in run_command("status", "-d", directory).stdout)
    assert b"a" * 64 in (directory / "admin.0/cluster-directory").read_bytes()
    copy.kill_process()

    (directory / "admin.0/credentials/revoked-keys").write_text("b" * 64 + "\n")
    process_group.start_program(*command, directory / "monitor.0/seqlink.toml")
    wait_until(lambda: "b" * 64 in run_command("auth", "list", "-d", directory).stdout)
    assert "a" * 64 not in run_program(SEQLINK, "auth", "list", "-d", directory)


def test_malformed_record_is_named_and_stops_the_command(tmp_path):
    run_program(SEQLINK, "cluster", "init", "-d", tmp_path, "--monitors=1", "--daemons=0")
    (tmp_path / "admin.0/credentials/revoked-keys").write_text("a" * 64 + "\nabc\n")
    assert "revoked-keys:2: key_fingerprint must be" in run_command("status", "-d", tmp_path).stderr
