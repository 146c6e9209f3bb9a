#!/bin/bash
# Runs the benchmark suite on the programs in build/release. docs/performance.md describes it.
set -euo pipefail
cd "$(dirname "$0")/.."
exec python3 benchmarks/run_benchmarks.py "$@"
