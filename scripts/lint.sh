#!/bin/bash
# Runs every formatter check and linter, and fails if any fails. Needs a complete build in build/release.
set -uo pipefail
cd "$(dirname "$0")/.." || exit 1

list_files() {
  local pattern=$1
  find .ci benchmarks examples include packaging python scripts src tests tools -type f \
    -regextype posix-extended -regex "$pattern" 2>/dev/null | sort
}
mapfile -t cpp_files < <(list_files '.*\.(cc|h)')
mapfile -t shell_files < <(list_files '.*\.(sh|bash)|\.ci/run')

exit_status=0
run_linter() {
  "$@" || { exit_status=1; echo "FAILED: ${*:1:2}" >&2; }
}

run_linter clang-format-19 --dry-run --Werror "${cpp_files[@]}"
run_linter shellcheck "${shell_files[@]}"
run_linter scripts/check_links.py
run_linter build/tools/bin/ruff check
run_linter build/tools/bin/ruff format --check
# One run for each directory, because modules in different directories may share a name.
while read -r directory; do
  run_linter /usr/bin/mypy "$directory"/*.py*
done < <(list_files '.*\.pyi?' | xargs dirname | sort -u)
run_linter run-clang-tidy-19 -p build/release -quiet -j "${JOBS:-$(nproc)}" "^(?!.*/build/release/)" \
  > >(grep -Ev '^(\[ *[0-9]+/[0-9]+\]|[0-9]+ warnings? generated|$)') 2>&1
exit "$exit_status"
