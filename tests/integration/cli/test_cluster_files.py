"""The commands that rewrite the files of a cluster's directory."""

import fcntl
import os
import re
import stat
import struct
import subprocess
from pathlib import Path

import pytest
from processes import BINARY_DIRECTORY, SEQLINK, ProcessGroup, run_program, wait_until


@pytest.fixture
def directory(tmp_path: Path) -> Path:
    path = tmp_path / "cluster"
    run_program(SEQLINK, "cluster", "init", "-d", path, "--monitors=1", "--daemons=1")
    return path


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def is_waiting_for_lock(process_id: int) -> bool:
    rows = [line.split() for line in Path("/proc/locks").read_text().splitlines()]
    return any(row[1] == "->" and row[5] == str(process_id) for row in rows)


@pytest.mark.parametrize(
    "command",
    [
        "cluster renew",
        "cluster issue client.a",
        "cluster set-address monitor.0 127.0.0.1:7100",
        "auth replace-authority prepare",
    ],
)
def test_command_waits_for_the_lock_of_the_directory(
    process_group: ProcessGroup, directory: Path, command: str
) -> None:
    files = read_files(directory)
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    process = process_group.start_program(SEQLINK, *command.split(), "-d", directory)
    wait_until(lambda: process.child.poll() is not None or is_waiting_for_lock(process.child.pid))
    assert read_files(directory) == files
    os.close(descriptor)
    process.assert_exit_status(0)
    assert read_files(directory) != files


def test_rewritten_files_keep_their_links_and_modes(directory: Path, tmp_path: Path) -> None:
    modes = {"seqlink.toml": 0o600, "credentials/daemon.0.key": 0o640, "credentials/daemon.0.crt": 0o664}
    contents = {}
    for name, mode in modes.items():
        link = directory / "daemon.0" / name
        target = link.rename(tmp_path / link.name)
        target.chmod(mode)
        link.symlink_to(target)
        contents[name] = target.read_bytes()
    run_program(SEQLINK, "cluster", "renew", "-d", directory)
    run_program(SEQLINK, "cluster", "set-address", "monitor.0", "127.0.0.1:7100", "-d", directory)
    for name, mode in modes.items():
        link = directory / "daemon.0" / name
        assert link.is_symlink()
        assert link.read_bytes() != contents[name]
        assert stat.S_IMODE(link.stat().st_mode) == mode


def test_renewed_key_is_not_readable_by_other_users(directory: Path) -> None:
    path = directory / "daemon.0/credentials/daemon.0.key"
    path.chmod(0o644)
    run_program(SEQLINK, "cluster", "renew", "-d", directory)
    assert stat.S_IMODE(path.stat().st_mode) == 0o600


def test_renewed_key_keeps_its_acl(directory: Path) -> None:
    path = directory / "daemon.0/credentials/daemon.0.key"
    # The tag, access and ID of: the owner, one user, the group, the mask, and all others.
    entries = [(1, 6, -1), (2, 4, os.geteuid()), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    try:
        os.setxattr(path, "system.posix_acl_access", acl)
    except OSError as error:
        pytest.skip(f"the file system has no ACLs: {error}")
    run_program(SEQLINK, "cluster", "renew", "-d", directory)
    assert os.getxattr(path, "system.posix_acl_access") == acl


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the owner of a file")
def test_root_keeps_the_group_and_follows_no_link_of_another_user(directory: Path, tmp_path: Path) -> None:
    path = directory / "daemon.0/credentials/daemon.0.key"
    os.chown(path, 0, 1234)
    run_program(SEQLINK, "cluster", "renew", "-d", directory)
    assert path.stat().st_gid == 1234

    target = path.rename(tmp_path / "target")
    contents = target.read_bytes()
    path.symlink_to(target)
    os.lchown(path, 1234, 1234)
    run_program(SEQLINK, "cluster", "renew", "-d", directory)
    assert not path.is_symlink()
    assert target.read_bytes() == contents


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the owner of a file")
def test_group_that_cannot_be_kept_gets_the_access_of_other_users(directory: Path) -> None:
    paths = [directory / f"daemon.0/credentials/daemon.0.{extension}" for extension in ("key", "crt")]
    for path, mode in zip(paths, (0o640, 0o644), strict=True):
        os.chown(path, 0, 1234)
        path.chmod(mode)
    command = [str(SEQLINK), "cluster", "renew", "-d", str(directory)]
    subprocess.run(["setpriv", "--bounding-set=-chown", "--inh-caps=-chown", *command], check=True)
    assert [stat.S_IMODE(path.stat().st_mode) for path in paths] == [0o600, 0o644]


def test_removal_leaves_a_member_in_every_file(process_group: ProcessGroup, tmp_path: Path) -> None:
    directory = tmp_path / "cluster"
    run_program(SEQLINK, "cluster", "init", "-d", directory, "--monitors=2", "--daemons=0")
    run_program(SEQLINK, "cluster", "issue", "client.a", "-d", directory)
    path = directory / "client.a/seqlink.toml"
    text, count = re.subn(r'\[\[monitors]]\nname = "monitor.0"\naddress = .*', "", path.read_text())
    assert count == 1
    for config_path in directory.glob("monitor.*/seqlink.toml"):
        process_group.start_program(BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", config_path)
    run_program(SEQLINK, "status", "--wait=100", "-d", directory)
    command = [str(SEQLINK), "monitor", "remove", "monitor.1", "--timeout=100", "-d", str(directory)]

    path.write_text('monitors = [{name = "monitor.1", address = "127.0.0.1:7100"}]\n')
    result = subprocess.run(command, capture_output=True, text=True)
    assert "the member list has changed" in result.stderr
    assert result.returncode == 1

    path.write_text(text)
    run_program(*command)
    run_program(SEQLINK, "kv", "put", "client.a/key", "value", "--timeout=100", "--config", path)
