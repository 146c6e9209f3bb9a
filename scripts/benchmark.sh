#!/bin/bash
# Runs the benchmark suite on the programs in build/release, then compares the monitors with etcd, and leaves
# the tables in build/benchmarks/results.md and monitors.md. Passes its arguments to the suite. Fails if a run
# failed; a missed target is only reported.
set -euo pipefail
cd "$(dirname "$0")/.."
mkdir -p build/benchmarks
exit_status=0
python3 benchmarks/run_benchmarks.py "$@" || (($? == 1)) || exit_status=2
benchmarks/monitor/compare_with_etcd.sh | tee build/benchmarks/monitors.md || exit_status=2
exit "$exit_status"
