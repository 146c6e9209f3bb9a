"""The commands that issue certificates, after the authority has expired."""

import subprocess
from pathlib import Path

import pytest
from processes import SEQLINK, ProcessGroup, run_program


def expire_authority(directory: Path) -> None:
    certificate_path = directory / "ca.crt"
    command = ["openssl", "x509", "-in", str(certificate_path), "-signkey", str(directory / "ca.key")]
    certificate_path.write_text(run_program(*command, "-days", "-1"))


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def assert_refusal(directory: Path, remedy: str, *arguments: str | Path) -> None:
    files = read_files(directory)
    result = subprocess.run([SEQLINK, *arguments], capture_output=True, text=True)
    assert result.returncode != 0
    assert "the authority expired at" in result.stderr
    assert remedy in result.stderr
    assert read_files(directory) == files


@pytest.fixture
def directory(tmp_path: Path) -> Path:
    path = tmp_path / "cluster"
    run_program(SEQLINK, "cluster", "init", "-d", path, "--monitors=1", "--daemons=1")
    expire_authority(path / "authority")
    return path


@pytest.mark.parametrize("command", ["renew", "renew daemon.0", "issue client.0"])
def test_cluster_command_fails_and_changes_no_file(directory: Path, command: str) -> None:
    assert_refusal(directory, "seqlink auth replace-authority", "cluster", *command.split(), "-d", directory)


def test_credentials_command_fails_and_changes_no_file(tmp_path: Path) -> None:
    run_program(SEQLINK, "credentials", tmp_path, "first")
    expire_authority(tmp_path)
    assert_refusal(tmp_path, "remove ca.crt and ca.key", "credentials", tmp_path, "second")


def test_replacement_of_the_authority_is_a_remedy(directory: Path, process_group: ProcessGroup) -> None:
    for step in ("prepare", "activate", "finish"):
        run_program(SEQLINK, "auth", "replace-authority", step, "-d", directory)
    run_program(SEQLINK, "cluster", "renew", "-d", directory)
    process_group.start_program(
        SEQLINK.with_name("seqlink-monitor"), "run", "--config", directory / "monitor.0/seqlink.toml"
    )
    run_program(SEQLINK, "kv", "put", "key", "value", "--timeout=100", "-d", directory)
