#!/bin/bash
# Builds the unmodified programs of release 0.5.1 from the Git history, and upgrades running clusters of it.
# Needs a build with tests in build/release.
set -euo pipefail
cd "$(dirname "$0")/.."

revision=3c081f79
directory=$PWD/build/previous-release-$revision
if ! git cat-file -e "$revision^{commit}"; then
  echo "the previous release is commit $revision, so this test needs a clone with the full Git history" >&2
  exit 2
fi
mkdir -p "$directory"
git archive "$revision" | tar -x -C "$directory"
cmake -S "$directory" --preset release --log-level WARNING -DSEQLINK_BUILD_TESTS=OFF -DSEQLINK_BUILD_PYTHON=OFF
cmake --build "$directory/build/release" --parallel "${JOBS:-$(nproc)}" --target programs
SEQLINK_PREVIOUS_RELEASE=$directory/build/release ctest --preset release -R previous_release
