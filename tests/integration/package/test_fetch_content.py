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
