#!/bin/bash
# Prints the tables of docs/performance-monitors.md. The arguments, such as --directory or --runs, go to each
# run of monitor_benchmark. The last comparison needs 8 GB of disk. Exits with 2 if a run failed.
set -euo pipefail
program=$(dirname "$0")/../../build/release/bin/monitor_benchmark
common_arguments=("$@")
exit_status=0

run_comparison() {
  printf '\n## %s\n' "$*"
  "$program" "$@" "${common_arguments[@]}" || exit_status=2
}

for value_bytes in 64 1024 262144; do
  run_comparison --scenario throughput --value-bytes "$value_bytes"
done
run_comparison --scenario throughput --keys 200000 --in-flight 256
run_comparison --scenario throughput --clients 256 --in-flight 256 --duration 3
run_comparison --scenario lone-write
run_comparison --scenario fan-out
run_comparison --scenario watches --system seqlink
run_comparison --scenario large-values --system seqlink --clients 64 --duration 1
run_comparison --scenario failover
run_comparison --scenario sync
exit "$exit_status"
