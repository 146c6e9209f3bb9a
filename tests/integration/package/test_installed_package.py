"""The Debian package, unpacked outside the checkout."""

import os
import re
import shlex
import shutil
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from consumer_project import (
    CONSUMER_DIRECTORY,
    WITHOUT_MONITOR_DEPENDENCIES,
    assert_survives_reconnect,
    build_consumer,
)
from processes import BUILD_DIRECTORY, SOURCE_DIRECTORY, ProcessGroup, run_program


@pytest.fixture(scope="module")
def prefix(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    directory = tmp_path_factory.mktemp("package")
    run_program("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
    (package,) = directory.glob("*.deb")
    assert "libssl3" in run_program("dpkg-deb", "--field", package, "Depends")
    run_program("dpkg-deb", "--extract", package, directory / "root")
    yield directory / "root/usr"
    shutil.rmtree(directory)


def test_find_package_messenger_needs_no_monitor_dependency(prefix: Path, tmp_path: Path) -> None:
    options = [
        f"-DCMAKE_PREFIX_PATH={prefix}",
        "-DSEQLINK_COMPONENTS=messenger",
        *WITHOUT_MONITOR_DEPENDENCIES,
    ]
    assert_survives_reconnect(build_consumer(tmp_path, *options) / "reconnect")


def test_find_package_links_the_cluster_example(
    prefix: Path, tmp_path: Path, process_group: ProcessGroup
) -> None:
    example = prefix / "share/doc/seqlink/examples/replicated_log.cc"
    build_directory = build_consumer(tmp_path, f"-DCMAKE_PREFIX_PATH={prefix}", f"-DCLUSTER_SOURCE={example}")
    assert "rocksdb" not in run_program("ldd", build_directory / "cluster_daemon")
    daemon = process_group.start_program(build_directory / "cluster_daemon", tmp_path / "missing.toml")
    daemon.assert_exit_status(1)
    assert "missing.toml" in daemon.read_errors()


@pytest.mark.parametrize("module", ["seqlink-messenger", "seqlink-cluster"])
def test_pkg_config_flags_link_every_object(prefix: Path, tmp_path: Path, module: str) -> None:
    environment = {"PKG_CONFIG_PATH": str(next(prefix.glob("lib/**/pkgconfig")))}
    flags = shlex.split(run_program("pkg-config", "--cflags", "--libs", module, environment=environment))
    own_libraries = [flag for flag in flags if flag.startswith("-lseqlink")]
    run_program(
        *("g++", "-std=c++20", CONSUMER_DIRECTORY / "reconnect.cc", "-o", tmp_path / "reconnect"),
        *("-Wl,--whole-archive", *own_libraries, "-Wl,--no-whole-archive", *flags),
    )
    assert_survives_reconnect(tmp_path / "reconnect")


def test_installed_programs_run_the_installed_smoke_workload(prefix: Path) -> None:
    # See the constructor of BenchTest.
    command: list[str | Path] = ["setsid", "--wait", prefix / "bin/seqlink", "bench"]
    report = run_program(*command, prefix / "share/seqlink/workloads/smoke.toml")
    assert "P5 was not tested" not in report


def test_readme_program_runs_with_the_readme_commands(prefix: Path, tmp_path: Path) -> None:
    section = (prefix / "share/doc/seqlink/README.md").read_text().split("## A first program")[1]
    program, commands = re.findall(r"```\w+\n(.*?)```", section, flags=re.DOTALL)
    (tmp_path / "greet.cc").write_text(program)
    environment = {
        "PATH": f"{prefix / 'bin'}:{os.environ['PATH']}",
        "PKG_CONFIG_PATH": str(next(prefix.glob("lib/**/pkgconfig"))),
    }
    script = f"cd {tmp_path}\ntrap 'seqlink cluster down' ERR\n{commands}"
    output = run_program("bash", "-e", "-c", script, environment=environment)
    assert sorted(re.findall("hello from .*", output)) == ["hello from daemon.a", "hello from daemon.b"]


def test_c_guide_program_runs_with_the_guide_commands(prefix: Path, tmp_path: Path) -> None:
    section = (prefix / "share/doc/seqlink/docs/guides/c.md").read_text().split("## A complete program")[1]
    program, commands = re.findall(r"```\w+\n(.*?)```", section, flags=re.DOTALL)[:2]
    (tmp_path / "echo.c").write_text(program)
    library_directory = next(prefix.glob("lib/**/libseqlink.so.0")).parent
    environment = {
        "PATH": f"{prefix / 'bin'}:{os.environ['PATH']}",
        "PKG_CONFIG_PATH": str(library_directory / "pkgconfig"),
        "LD_LIBRARY_PATH": str(library_directory),
    }
    script = f"cd {tmp_path}\ntrap 'kill $!; seqlink cluster down' ERR\n{commands}"
    assert "stored the reply as version" in run_program("bash", "-e", "-c", script, environment=environment)


def test_find_package_c_needs_no_cpp_compiler(prefix: Path, tmp_path: Path) -> None:
    (tmp_path / "CMakeLists.txt").write_text(f"""cmake_minimum_required(VERSION 3.25)
        project(consumer LANGUAGES C)
        find_package(seqlink 0.5 REQUIRED COMPONENTS c)
        add_executable(echo {prefix}/share/doc/seqlink/examples/c_echo.c)
        target_compile_options(echo PRIVATE -std=c99 -pedantic-errors)
        target_link_libraries(echo PRIVATE seqlink::c)""")
    run_program("cmake", "-GNinja", "-S", tmp_path, "-B", tmp_path / "build", f"-DCMAKE_PREFIX_PATH={prefix}")
    run_program("cmake", "--build", tmp_path / "build")
    assert f"libseqlink.so.0 => {prefix}" in run_program("ldd", tmp_path / "build/echo")


def test_python_module_imports_from_the_package(prefix: Path) -> None:
    directory = prefix / "lib/python3/dist-packages"
    program = "import seqlink; print(seqlink.__file__)"
    path = Path(
        run_program(sys.executable, "-c", program, environment={"PYTHONPATH": str(directory)}).strip()
    )
    assert path.parent == directory / "seqlink"
    assert (path.parent / "__init__.pyi").exists()


def test_installed_manual_has_no_dead_link(prefix: Path) -> None:
    run_program(sys.executable, SOURCE_DIRECTORY / "scripts/check_links.py", prefix / "share/doc/seqlink")


def test_systemd_units_start_installed_programs(prefix: Path) -> None:
    units = list(prefix.glob("lib/systemd/system/*.service"))
    assert len(units) == 2
    for unit in units:
        program, *arguments = unit.read_text().split("ExecStart=")[1].split(" --config")[0].split()
        assert "--config" in run_program(prefix / "bin" / program, *arguments, "--help")


@pytest.mark.parametrize(
    ("words", "expected_completion"),
    [("pi", "pipe"), ("pipe r", "receive"), ("pipe send --cr", "--credentials")],
)
def test_shell_completion(prefix: Path, words: str, expected_completion: str) -> None:
    script = f"""source {prefix}/share/bash-completion/completions/seqlink
        COMP_WORDS=(seqlink {words}); COMP_CWORD={len(words.split())}
        _seqlink_complete {prefix}/bin/seqlink "${{COMP_WORDS[-1]}}"; echo "${{COMPREPLY[@]}}" """
    assert run_program("bash", "-c", script).split() == [expected_completion]
