#!/bin/bash
# Runs the benchmark suite on the programs in build/release, then measures the data path and compares the
# monitors with etcd. Leaves the tables in build/benchmarks/results.md, datapath.md and monitors.md. Passes its
# arguments to the suite. Fails if a run failed; a missed target is only reported.
set -euo pipefail
cd "$(dirname "$0")/.."
mkdir -p build/benchmarks
exit_status=0
python3 benchmarks/run_benchmarks.py "$@" || (($? == 1)) || exit_status=2
build/release/bin/seqlink-datapath-benchmark table | tee build/benchmarks/datapath.md || exit_status=2
benchmarks/monitor/compare_with_etcd.sh | tee build/benchmarks/monitors.md || exit_status=2
exit "$exit_status"
