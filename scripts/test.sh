#!/bin/bash
# Usage: test.sh [STAGE...]      STAGE: release, tsan, asan, fuzz or lint (default: all, in this order)
# Runs every stage even if one fails. It ends with an excerpt of each failure, each step's result and duration, and
# the names of the failed tests. The tests of one stage run at a time. They mostly wait, so the later stages' builds
# and the linters run beside them, at idle priority.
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
  # Huge pages save clang and clang-tidy a tenth of their time.
  export GLIBC_TUNABLES=glibc.malloc.hugetlb=1
  for stage in "$@"; do
    if [[ $stage == lint ]]; then
      run_step lint scripts/lint.sh
    else
      run_step "$stage build" build_preset "$stage"
    fi &>"build/$stage.log"
    echo "$step_summary"
  done
}

# Usage: wait_for_background_step STAGE DESCRIPTOR
# Prints the step's log, adds its line to the summary, and fails if the step has failed.
wait_for_background_step() {
  echo "=== $1"
  read -r -u "$2" step_summary || step_summary="$1 FAILED: its background step has no result"
  cat "build/$1.log"
  summary+=("$step_summary")
  [[ $step_summary != *FAILED* ]] || { failed_logs+=("build/$1.log") && false; }
}

# The linters run beside the later builds, so that each uses the cores that the other leaves idle.
start_linters_once() {
  [[ $has_lint == false || -v lint_descriptor ]] || exec {lint_descriptor}< <(run_background_steps lint)
}

(($# > 0)) || set -- release tsan asan fuzz lint
presets=()
has_lint=false
for stage in "$@"; do
  case $stage in
    release | tsan | asan | fuzz) presets+=("$stage") ;;
    lint) has_lint=true ;;
    *) echo "unknown stage '$stage': expected release, tsan, asan, fuzz or lint" >&2 && exit 2 ;;
  esac
done

mkdir -p build
summary=()
failed_logs=()
junit_files=()
exec {build_descriptor}< <(run_background_steps "${presets[@]}")
for preset in "${presets[@]}"; do
  wait_for_background_step "$preset" "$build_descriptor" || continue
  [[ $preset == release ]] && start_linters_once
  junit_files+=("$PWD/build/$preset.xml")
  rm -f "${junit_files[-1]}"
  # In this shell, the CPU time would include that of a background step that ends meanwhile.
  {
    step_summary=$(
      run_step "$preset tests" ctest --preset "$preset" --parallel "$test_slot_count" \
        --output-junit "${junit_files[-1]}" --test-output-truncation middle >&3 3>&-
      echo "$step_summary"
    )
  } 3>&1
  summary+=("$step_summary")
done
start_linters_once
[[ $has_lint == true ]] && wait_for_background_step lint "$lint_descriptor"

if [[ ${summary[*]} == *FAILED* ]]; then
  echo "=== Failures"
  for log in "${failed_logs[@]}"; do
    grep --with-filename --max-count 20 -E 'error|FAILED' "$log" | cut -c -300
  done
  scripts/print_failed_tests.py "${junit_files[@]}"
fi
echo "=== Summary ($SECONDS s)"
printf '%s\n' "${summary[@]}"
scripts/print_failed_tests.py --names "${junit_files[@]}"
[[ ${summary[*]} != *FAILED* ]]
