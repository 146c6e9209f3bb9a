"""libseqlink.so, from C and from Rust, against a running cluster. The C files hold most assertions."""

import re
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from processes import (
    BINARY_DIRECTORY,
    BUILD_DIRECTORY,
    SEQLINK,
    SOURCE_DIRECTORY,
    Process,
    ProcessGroup,
    run_program,
    wait_until,
)

LIBRARY = BUILD_DIRECTORY / "lib/libseqlink.so"
SCENARIOS = BINARY_DIRECTORY / "c_api_scenarios"


def wait_for_step(process: Process, name: str) -> None:
    wait_until(lambda: name in process.read_output().decode().split() or process.child.poll() is not None)
    assert name in process.read_output().decode().split(), process.read_errors()


def start_server(process_group: ProcessGroup, cluster_directory: Path, index: int) -> Process:
    server = process_group.start_program(
        SCENARIOS, "server", cluster_directory / f"daemon.{index}/seqlink.toml"
    )
    wait_for_step(server, "joined")
    return server


@pytest.fixture(scope="module")
def cluster_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    group = ProcessGroup(tmp_path_factory.mktemp("c_api"))
    directory = group.log_directory / "cluster"
    try:
        group.start_monitors(directory, daemon_count=4)
        for name in ("client.c", "client.echo", "client.refused", "admin.c"):
            run_program(SEQLINK, "cluster", "issue", "-d", directory, name)
        with (directory / "client.c/seqlink.toml").open("a") as config_file:
            config_file.write("\n[messenger]\nsend_queue_limit_mib = 32\n")
        with (directory / "daemon.1/seqlink.toml").open("a") as config_file:
            config_file.write('\n[daemon]\nlabels = { rack = "r7" }\n')
        run_program(SEQLINK, "auth", "grant", "client.c", "write", "blocklist:client.c", "-d", directory)
        servers = [start_server(group, directory, index) for index in range(2)]
        yield directory
        assert all(server.child.poll() is None for server in servers)
    finally:
        group.kill_processes()


@pytest.mark.parametrize(
    "scenario",
    [
        "bad_input",
        "calls",
        "buffers",
        "backpressure",
        "fencing",
        "keys",
        "watches",
        "leases",
        "waits",
        "fork",
        "close",
        "threads",
    ],
)
def test_scenario_passes(process_group: ProcessGroup, cluster_directory: Path, scenario: str) -> None:
    config_path = cluster_directory / "client.c/seqlink.toml"
    process_group.start_program(SCENARIOS, scenario, config_path).assert_exit_status(0)


def test_map_has_the_daemons_and_values(process_group: ProcessGroup, cluster_directory: Path) -> None:
    client = process_group.start_program(SCENARIOS, "map", cluster_directory / "admin.c/seqlink.toml")
    client.assert_exit_status(0)
    address, rack = client.read_output().decode().split()
    assert address in run_program(SEQLINK, "daemon", "list", "-d", cluster_directory)
    assert rack == "r7"


def test_standalone_contexts_exchange_a_call(process_group: ProcessGroup, tmp_path: Path) -> None:
    run_program(SEQLINK, "credentials", tmp_path / "keys", "server", "client.a")
    process_group.start_program(SCENARIOS, "standalone", tmp_path / "keys").assert_exit_status(0)


def test_refused_session_names_the_limit_in_its_status_and_in_the_log(
    process_group: ProcessGroup, cluster_directory: Path
) -> None:
    client = process_group.start_program(
        SCENARIOS, "refusal", cluster_directory / "client.refused/seqlink.toml"
    )
    wait_for_step(client, "ready")
    run_program(SEQLINK, "quota", "set", "client.refused", "--max-sessions=0", "-d", cluster_directory)
    client.assert_exit_status(0)
    assert "daemon.0 refuses the session: this certificate name is at its limit" in client.read_errors()


def test_lock_is_reported_lost_while_no_monitor_answers(process_group: ProcessGroup, tmp_path: Path) -> None:
    directory = tmp_path / "cluster"
    run_program(SEQLINK, "cluster", "init", "-d", directory, "--monitors=1", "--daemons=0")
    run_program(SEQLINK, "cluster", "issue", "-d", directory, "client.c")
    monitor = process_group.start_program(
        BINARY_DIRECTORY / "seqlink-monitor", "run", "--config", directory / "monitor.0/seqlink.toml"
    )
    client = process_group.start_program(SCENARIOS, "outage", directory / "client.c/seqlink.toml")
    wait_for_step(client, "locked")
    monitor.kill_process()
    client.assert_exit_status(0)


def test_first_request_of_a_daemon_uses_its_renewed_credentials(
    process_group: ProcessGroup, tmp_path: Path
) -> None:
    directory = tmp_path / "cluster"
    process_group.start_monitors(directory)
    run_program(SEQLINK, "cluster", "issue", "-d", directory, "daemon.late")
    old_certificate = shutil.copy(directory / "daemon.late/credentials/daemon.late.crt", tmp_path)
    daemon = process_group.start_program(SCENARIOS, "late_request", directory / "daemon.late/seqlink.toml")
    wait_for_step(daemon, "opened")
    run_program(SEQLINK, "cluster", "renew", "-d", directory, "daemon.late")
    run_program(SEQLINK, "auth", "revoke-certificate", old_certificate, "--timeout=120", "-d", directory)
    daemon.write_input(b"\n")
    daemon.assert_exit_status(0)


def test_client_follows_a_retirement_and_a_crash(
    process_group: ProcessGroup, cluster_directory: Path
) -> None:
    server = start_server(process_group, cluster_directory, 2)
    client = process_group.start_program(SCENARIOS, "failover", cluster_directory / "client.c/seqlink.toml")
    wait_for_step(client, "connected")
    run_program(SEQLINK, "daemon", "retire", "daemon.2", "-d", cluster_directory)
    wait_for_step(server, "administrator")
    wait_for_step(client, "reconnected")
    server.kill_process()
    client.assert_exit_status(0)


def test_guide_program_stores_its_reply(process_group: ProcessGroup, cluster_directory: Path) -> None:
    source = (SOURCE_DIRECTORY / "examples/c_echo.c").read_text()
    assert (
        f"```c\n{source[source.index('#include') :]}```"
        in (SOURCE_DIRECTORY / "docs/guides/c.md").read_text()
    )
    program = BINARY_DIRECTORY / "c_echo"
    process_group.start_program(program, cluster_directory / "daemon.3/seqlink.toml")
    client = process_group.start_program(program, cluster_directory / "client.echo/seqlink.toml", "daemon.3")
    client.assert_exit_status(0)
    assert run_program(SEQLINK, "kv", "get", "client.echo/reply", "-d", cluster_directory).strip() == "hello"


def test_rust_client_passes(process_group: ProcessGroup, cluster_directory: Path, tmp_path: Path) -> None:
    if re.search(r"__[at]san_init", run_program("nm", "--dynamic", LIBRARY)):
        pytest.skip("rustc does not link clang's sanitizer runtimes")
    run_program(
        *("/usr/bin/rustc", "--edition=2021", "-Dwarnings", Path(__file__).with_name("client.rs")),
        *("-o", tmp_path / "client", "-L", LIBRARY.parent, f"-Clink-arg=-Wl,-rpath,{LIBRARY.parent}"),
    )
    client = process_group.start_program(tmp_path / "client", cluster_directory / "client.c/seqlink.toml")
    client.assert_exit_status(0)
    assert client.read_output() == b"released\n"


def test_library_exports_exactly_the_functions_of_its_header() -> None:
    header = re.sub(r"//.*", "", (SOURCE_DIRECTORY / "include/seqlink/seqlink.h").read_text())
    declared_names = set(re.findall(r"\b(seqlink_\w+)\(", header))
    symbols = run_program("nm", "--dynamic", "--defined-only", "--format=just-symbols", LIBRARY).split()
    later_names = {"seqlink_hand_over_lock", "seqlink_is_delivery_fenced", "seqlink_take_over_locks"}
    versions = {name: "SEQLINK_0.6" if name in later_names else "SEQLINK_0.5" for name in declared_names}
    assert set(symbols) == {*versions.values(), *(f"{name}@@{version}" for name, version in versions.items())}
    assert "Library soname: [libseqlink.so.0]" in run_program("readelf", "--dynamic", LIBRARY)
