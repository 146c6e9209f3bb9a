#!/bin/bash
# Runs every formatter check and linter, and fails if any fails. Needs a complete build in build/release.
set -uo pipefail
cd "$(dirname "$0")/.." || exit 1

list_files() {
  local pattern=$1
  find .ci benchmarks cmake examples include packaging python scripts src tests tools -type f \
    -regextype posix-extended -regex "$pattern" 2>/dev/null | sort
}
mapfile -t cpp_files < <(list_files '.*\.(c|cc|h)')
mapfile -t shell_files < <(list_files '.*\.(sh|bash)|\.ci/run')

exit_status=0
run_linter() {
  "$@" || { exit_status=1; echo "FAILED: ${*:1:2}" >&2; }
}

# Usage: run_mypy [OPTION...] <PATHS
# One run for each directory, because modules in different directories may share a name.
run_mypy() {
  local -A paths_by_directory
  local path directory paths
  while read -r path; do
    paths_by_directory[${path%/*}]+=" $path"
  done
  for directory in "${!paths_by_directory[@]}"; do
    read -ra paths <<<"${paths_by_directory[$directory]}"
    run_linter /usr/bin/mypy "${paths[@]}" "$@"
  done
}

run_linter clang-format-19 --dry-run --Werror "${cpp_files[@]}"
run_linter shellcheck "${shell_files[@]}"
run_linter scripts/check_links.py
run_linter build/tools/bin/ruff check
run_linter build/tools/bin/ruff format --check
run_mypy < <(list_files '.*\.pyi?' | grep -v '/test_[^/]*$')
# Tests need no annotations. Their annotated functions are still checked.
run_mypy --allow-untyped-defs --allow-incomplete-defs --allow-untyped-calls --no-check-untyped-defs \
  < <(list_files '.*/test_[^/]*\.py')
run_linter run-clang-tidy-22 -p build/release -quiet -j "${JOBS:-$(nproc)}" "^(?!.*/build/release/)" \
  > >(grep -Ev '^(\[ *[0-9]+/[0-9]+\]|[0-9]+ warnings? generated|$)') 2>&1
exit "$exit_status"
