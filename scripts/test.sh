#!/bin/bash
# Usage: test.sh [STAGE...]      STAGE: release, tsan, asan, fuzz or lint (default: all, in this order)
# Runs every stage even if one fails, then prints each step's result and duration. The tests of one stage run at a
# time. They mostly wait, so the later stages' builds and the linters run beside them, at idle priority.
# shellcheck disable=SC2317  # It does not see the calls through run_step.
set -uo pipefail
cd "$(dirname "$0")/.." || exit 1

export JOBS=${JOBS:-$(nproc)}
# An integration test reserves the cores of its peak, and uses a quarter of them on average. The more tests run
# together, the less their peaks coincide. This gives 2 slots on 2 cores, and 52 on 32.
test_slot_count=$((JOBS + (JOBS - 1) * 2 / 3))

# Usage: get_cpu_seconds PID
# Prints the CPU seconds of that process's finished descendants.
get_cpu_seconds() {
  awk -v ticks_per_second="$(getconf CLK_TCK)" '{ print int(($16 + $17) / ticks_per_second) }' "/proc/$1/stat"
}

# Usage: run_step NAME COMMAND...
# Sets step_summary to the step's line of the summary.
run_step() {
  local name=$1 pid=$BASHPID start_time=$SECONDS start_cpu_seconds result=passed
  start_cpu_seconds=$(get_cpu_seconds "$pid")
  "${@:2}" || result=FAILED
  printf -v step_summary '%-14s %-6s %5d s %6d CPU s' "$name" "$result" $((SECONDS - start_time)) \
    $(($(get_cpu_seconds "$pid") - start_cpu_seconds))
}

build_preset() {
  cmake --preset "$1" --log-level WARNING && cmake --build --preset "$1" --parallel "$JOBS" -- --quiet -k 0
}

# Usage: run_background_steps STAGE...
# Runs the build or the linters of each stage at idle priority, and prints its line of the summary.
run_background_steps() {
  local stage pid=$BASHPID
  chrt --idle --pid 0 "$pid" || return
  for stage in "$@"; do
    if [[ $stage == lint ]]; then
      run_step lint scripts/lint.sh
    else
      run_step "$stage build" build_preset "$stage"
    fi &>"build/$stage.log"
    echo "$step_summary"
  done
}

(($# > 0)) || set -- release tsan asan fuzz lint
for stage in "$@"; do
  if [[ ! $stage =~ ^(release|tsan|asan|fuzz|lint)$ ]]; then
    echo "unknown stage '$stage': expected release, tsan, asan, fuzz or lint" >&2
    exit 2
  fi
done

mkdir -p build
summary=()
exec 3< <(run_background_steps "$@")
for stage in "$@"; do
  echo "=== $stage"
  read -r -u 3 step_summary || step_summary="$stage FAILED: its background step has no result"
  cat "build/$stage.log"
  summary+=("$step_summary")
  [[ $stage == lint || $step_summary == *FAILED* ]] && continue
  run_step "$stage tests" ctest --preset "$stage" --parallel "$test_slot_count" 3<&-
  summary+=("$step_summary")
done

echo "=== Summary ($SECONDS s)"
printf '%s\n' "${summary[@]}"
[[ ${summary[*]} != *FAILED* ]]
