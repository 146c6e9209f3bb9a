#!/bin/sh
# Usage: precompile_header.sh COMPILER ARGUMENT...
#
# Precompiles a header, and writes the checksum of its input files to OUTPUT.sum. ccache hashes that file
# instead of OUTPUT, whose bytes differ in every compilation, so build directories still share their objects.
set -eu
"$@"
while [ $# -gt 0 ]; do
  case $1 in
    -o) output=$2 ;;
    -MF) dependency_file=$2 ;;
  esac
  shift
done
sed '1s/^[^:]*://; s/\\$//' "$dependency_file" | xargs cat >"$output.inputs"
sha256sum <"$output.inputs" >"$output.sum"
rm "$output.inputs"
