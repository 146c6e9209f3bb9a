#!/bin/bash
# Usage: test.sh [STAGE...]      STAGE: release, lint, tsan, asan or fuzz (default: all, in this order)
# Runs every stage even if one fails, then prints each step's result and duration. No compiler competes with a
# test's processes for a core: only the linters run beside them, at idle priority.
set -uo pipefail
cd "$(dirname "$0")/.." || exit 1

export JOBS=${JOBS:-$(nproc)}
summary=()
exit_status=0

# Prints the CPU seconds of this script's finished descendants.
get_cpu_seconds() {
  awk -v ticks_per_second="$(getconf CLK_TCK)" '{ print int(($16 + $17) / ticks_per_second) }' "/proc/$$/stat"
}

run_step() {
  local name=$1 start_time=$SECONDS start_cpu_seconds result=passed
  start_cpu_seconds=$(get_cpu_seconds)
  shift
  echo "=== $name"
  "$@" || { result=FAILED; exit_status=1; }
  summary+=("$(printf '%-14s %-6s %5d s %6d CPU s' "$name" "$result" $((SECONDS - start_time)) \
    $(($(get_cpu_seconds) - start_cpu_seconds)))")
  [[ $result == passed ]]
}

# shellcheck disable=SC2317  # Called through run_step.
build_preset() {
  cmake --preset "$1" --log-level WARNING && cmake --build --preset "$1" --parallel "$JOBS" -- --quiet -k 0
}

# One build leaves cores idle while it configures and links, so the builds of all stages run together. Each
# stage's own build step then reports any error.
# shellcheck disable=SC2317  # Called through run_step.
build_presets_together() {
  local preset
  for preset in "$@"; do
    [[ $preset =~ ^(release|tsan|asan|fuzz)$ ]] && JOBS=$(((JOBS + 1) / 2)) build_preset "$preset" &>/dev/null &
  done
  wait
}

# shellcheck disable=SC2317  # Called through run_step.
wait_for_lint() {
  wait "$lint_pid"
  local lint_status=$?
  cat build/lint.log
  return "$lint_status"
}

(($# > 0)) || set -- release lint tsan asan fuzz
(($# == 1)) || run_step builds build_presets_together "$@"
if [[ " $* " == *" lint "* ]]; then
  chrt --idle 0 scripts/lint.sh &>build/lint.log &
  lint_pid=$!
fi
for stage in "$@"; do
  case $stage in
    lint) run_step lint wait_for_lint ;;
    release | tsan | asan | fuzz)
      run_step "$stage build" build_preset "$stage" &&
        run_step "$stage tests" ctest --preset "$stage" --parallel "$JOBS"
      ;;
    *)
      echo "unknown stage '$stage': expected release, lint, tsan, asan or fuzz" >&2
      exit 2
      ;;
  esac
done

echo "=== Summary ($SECONDS s)"
printf '%s\n' "${summary[@]}"
exit "$exit_status"
