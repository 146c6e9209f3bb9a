#!/bin/bash
# Prints the tables of docs/performance-monitors.md. The arguments, such as --directory or --runs, go to each
# run of monitor_benchmark. The last comparison needs 30 GB of disk.
set -euo pipefail
program=$(dirname "$0")/../../build/release/bin/monitor_benchmark
common_arguments=("$@")

run_comparison() {
  printf '\n## %s\n' "$*"
  "$program" "$@" "${common_arguments[@]}"
}

for value_bytes in 64 1024 262144; do
  run_comparison --scenario throughput --duration 2 --value-bytes "$value_bytes"
done
run_comparison --scenario throughput --duration 2 --keys 200000 --in-flight 256
run_comparison --scenario watches --system seqlink
run_comparison --scenario failover
run_comparison --scenario sync
