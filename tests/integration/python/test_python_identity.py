"""A client belongs to one process, and has one ID and one set of credentials."""

import ctypes
import os
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest
import seqlink
from processes import BUILD_DIRECTORY, SEQLINK, TIMEOUT_SECONDS, ProcessGroup, run_program


class ContextOptions(ctypes.Structure):
    """The start of seqlink_options, whose other members stay 0."""

    _fields_ = (
        ("struct_size", ctypes.c_size_t),
        ("config_path", ctypes.c_char_p),
        ("rest", ctypes.c_char * 240),
    )


@pytest.fixture
def config_path(process_group: ProcessGroup, tmp_path: Path) -> Path:
    process_group.start_monitors(tmp_path / "cluster")
    run_program(SEQLINK, "cluster", "issue", "client.a", "-d", tmp_path / "cluster")
    return tmp_path / "cluster/client.a/seqlink.toml"


def run_in_child(function: Callable[[], None]) -> None:
    child_pid = os.fork()
    if child_pid == 0:
        exit_status = 1
        try:
            function()
            exit_status = 0
        finally:
            os._exit(exit_status)
    assert os.waitpid(child_pid, 0)[1] == 0


def test_module_and_c_library_have_one_client_id(config_path: Path) -> None:
    library = ctypes.CDLL(str(BUILD_DIRECTORY / "lib/libseqlink.so"))
    library.seqlink_get_client_id.restype = ctypes.c_char_p
    library.seqlink_get_error_message.restype = ctypes.c_char_p
    options = ContextOptions(ctypes.sizeof(ContextOptions), bytes(config_path))
    context = ctypes.c_void_p()
    status = library.seqlink_open_context(ctypes.byref(options), ctypes.byref(context))
    assert status == 0, library.seqlink_get_error_message()
    c_client_id = library.seqlink_get_client_id(context).decode()
    assert library.seqlink_close_context(context) == 0
    with seqlink.MonitorClient(config_path) as client:
        assert client.client_id == c_client_id


def test_forked_child_cannot_read_the_map_of_its_parent(config_path: Path) -> None:
    def read_map() -> None:
        readers: list[Callable[[], object]] = [
            client.get_map,
            client.get_map_epoch,
            lambda: client.find_daemon("daemon.0"),
            lambda: client.find_map_value("key"),
            lambda: client.is_blocklisted("client.a@0123456789abcdef"),
        ]
        for reader in readers:
            with pytest.raises(seqlink.Error, match="created before fork"):
                reader()

    with seqlink.ClusterClient(config_path) as client:
        run_in_child(read_map)


def test_replaced_credentials_also_serve_the_store(config_path: Path, tmp_path: Path) -> None:
    own_directory = shutil.copytree(config_path.parent, tmp_path / "copy")
    options = ("-d", tmp_path / "cluster")
    with seqlink.ClusterClient(own_directory / "seqlink.toml") as client:
        client.wait_for_map(TIMEOUT_SECONDS)
        run_program(SEQLINK, "cluster", "renew", "client.a", *options)
        client.replace_credentials(seqlink.Credentials.load(config_path.parent / "credentials", "client.a"))
        old_certificate = own_directory / "credentials/client.a.crt"
        run_program(SEQLINK, "auth", "revoke-certificate", old_certificate, "--timeout=120", *options)
        assert client.get_monitor_client().get_value("client.a/key") is None
