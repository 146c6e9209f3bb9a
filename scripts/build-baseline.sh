#!/bin/bash
# Usage: build-baseline.sh REVISION DIRECTORY [TARGET...]
# Builds the libraries and the monitor of a Git revision with this working tree's load generator and checker.
# The revision is release 0.5.1 or later. One without call groups gets the last load generator that has its own
# failover code, which ignores the workload keys `hedging` and `required`.
# The programs are then in DIRECTORY/build/release/bin. A second call for the same revision updates them.
# A TARGET, such as seqlink-datapath-benchmark, is built in addition.
set -euo pipefail

if (($# < 2)); then
  echo "usage: $0 REVISION DIRECTORY [TARGET...]" >&2
  exit 2
fi
source_directory=$(realpath "$(dirname "$0")/..")
commit=$(git -C "$source_directory" rev-parse --verify "$1^{commit}")
mkdir -p "$2"
cd "$2"

if [[ -z $(ls -A) ]]; then
  git -C "$source_directory" archive "$commit" | tar -x
  touch "baseline-$commit"
elif [[ ! -e baseline-$commit ]]; then
  echo "$2 is neither empty nor a baseline of $commit" >&2
  exit 2
fi
rm -rf tools/bench tools/check benchmarks/datapath
cp -r "$source_directory/benchmarks/datapath" benchmarks/
cp -r "$source_directory/tools/bench" "$source_directory/tools/check" tools/
echo "add_subdirectory(../../benchmarks/datapath datapath)" >>tools/bench/CMakeLists.txt
if [[ ! -e include/seqlink/call_group.h ]]; then
  git -C "$source_directory" archive 56488040 tools/bench/daemon | tar -x --exclude='control_block.*'
  sed -i 's|tracker_groups.cc|tracker_failover.cc|; s|daemon/operation_tracker_source_groups.cc||' \
    tools/bench/CMakeLists.txt
fi
cmake --preset release --log-level WARNING -DSEQLINK_BUILD_TESTS=OFF -DSEQLINK_BUILD_PYTHON=OFF
cmake --build --preset release --parallel "${JOBS:-$(nproc)}" --target seqlink_cli seqlink-load seqlink-monitor \
  "${@:3}"
