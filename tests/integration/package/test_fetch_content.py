"""An outside project that builds seqlink from a git URL."""

import shutil
from pathlib import Path

from consumer_project import WITHOUT_MONITOR_DEPENDENCIES, assert_survives_reconnect, build_consumer
from processes import SOURCE_DIRECTORY, run_program


def test_fetched_messenger_survives_a_reconnect(tmp_path: Path) -> None:
    # A new repository, so that the test covers uncommitted changes and works in a source archive.
    repository = tmp_path / "repository"
    shutil.copytree(SOURCE_DIRECTORY, repository, ignore=shutil.ignore_patterns(".*", "build"))
    git: list[str | Path] = ["git", "-C", repository, "-c", "user.name=test", "-c", "user.email=test@invalid"]
    run_program(*git, "init", "--initial-branch=main")
    run_program(*git, "add", ".")
    run_program(*git, "commit", "--no-gpg-sign", "--message=snapshot")

    url_option = f"-DSEQLINK_GIT_URL={repository.as_uri()}"
    assert_survives_reconnect(
        build_consumer(tmp_path, url_option, *WITHOUT_MONITOR_DEPENDENCIES) / "reconnect"
    )


def test_subproject_with_the_cluster_library_never_looks_for_rocksdb(tmp_path: Path) -> None:
    (tmp_path / "main.cc").write_text("int main() {}\n")
    (tmp_path / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.25)\nproject(consumer LANGUAGES CXX)\n"
        f'add_subdirectory("{SOURCE_DIRECTORY}" seqlink)\n'
        "add_executable(daemon main.cc)\ntarget_link_libraries(daemon PRIVATE seqlink::cluster)\n"
    )
    run_program("cmake", "-GNinja", "-S", tmp_path, "-B", tmp_path / "build")
    assert "ROCKSDB" not in (tmp_path / "build/CMakeCache.txt").read_text()
