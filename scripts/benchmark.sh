#!/bin/bash
# Runs the benchmark suite on the programs in build/release, then compares the monitors with etcd. With
# arguments, runs only the suite, and passes them on. docs/performance.md describes both.
set -euo pipefail
cd "$(dirname "$0")/.."
if (($# > 0)); then exec python3 benchmarks/run_benchmarks.py "$@"; fi
exit_status=0
python3 benchmarks/run_benchmarks.py || exit_status=$?
benchmarks/monitor/compare_with_etcd.sh | tee build/benchmarks/monitors.md
exit "$exit_status"
