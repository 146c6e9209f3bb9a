#!/bin/bash
# Runs the benchmark suite on the programs in build/release, then measures the data path and the map, and compares the
# monitors with etcd. Leaves the tables in build/benchmarks/results.md, datapath.md, map.md, monitors.md and sync.md. Passes its
# arguments to the suite. Fails if a run failed; a missed target is only reported.
set -euo pipefail
cd "$(dirname "$0")/.."
mkdir -p build/benchmarks
exit_status=0
python3 benchmarks/run_benchmarks.py "$@" || (($? == 1)) || exit_status=2
build/release/bin/seqlink-datapath-benchmark table | tee build/benchmarks/datapath.md || exit_status=2
map_directory=$(mktemp -d build/benchmarks/map.XXXXXX)
build/release/bin/seqlink-map-benchmark "$map_directory" | tee build/benchmarks/map.md || exit_status=2
rm -r "$map_directory"
benchmarks/monitor/compare_with_etcd.sh | tee build/benchmarks/monitors.md || exit_status=2
PYTHONPATH=build/release/python benchmarks/monitor/measure_sync.py --runs 1 | tee build/benchmarks/sync.md ||
  exit_status=2
exit "$exit_status"
