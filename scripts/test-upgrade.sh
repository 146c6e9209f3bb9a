#!/bin/bash
# Builds the unmodified programs of releases 0.5.0 and 0.4.0 from the Git history, and upgrades running clusters
# of each. Needs a build with tests in build/release.
set -euo pipefail
cd "$(dirname "$0")/.."

# Usage: test_upgrade REVISION TEST_PATTERN
test_upgrade() {
  local revision=$1 directory=$PWD/build/previous-release-$1
  if ! git cat-file -e "$revision^{commit}"; then
    echo "an earlier release is commit $revision, so this test needs a clone with the full Git history" >&2
    exit 2
  fi
  mkdir -p "$directory"
  git archive "$revision" | tar -x -C "$directory"
  cmake -S "$directory" --preset release --log-level WARNING -DSEQLINK_BUILD_TESTS=OFF -DSEQLINK_BUILD_PYTHON=OFF
  cmake --build "$directory/build/release" --parallel "${JOBS:-$(nproc)}" --target programs
  SEQLINK_PREVIOUS_RELEASE=$directory/build/release ctest --preset release -R "$2"
}

test_upgrade cbf51342 previous_release
test_upgrade 267fb7c 'previous_release|release_0_4_0'
