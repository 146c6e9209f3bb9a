#!/bin/sh
# Usage: redirect_allocations.sh READELF OBJCOPY ARCHIVE WRAPPER_SOURCE...
#
# Renames symbols in a static library, so that its code allocates through the wrappers of
# src/common/allocation_wrappers.h, and the code of the host program does not:
#
# - A symbol S that a WRAPPER_SOURCE names in a string, as an extended regular expression, becomes S.seqlink.
# - S.original, by which a wrapper calls S, becomes S.
# - An inline function or template instance F becomes F.seqlink, and so does the signature of its section
#   group. The linker would otherwise keep one copy of F for both the host and the library.
set -eu
readelf=$1 objcopy=$2 archive=$3
shift 3
wrapped=$(grep -oh '"_Z[^"]*"' "$@" | tr -d '"' | paste -sd '|')
"$readelf" --syms --wide "$archive" >"$archive.symbols"
awk -v wrapped="^($wrapped)\$" '
  $NF !~ /^_Z/ || $NF ~ /^_ZTH|\.seqlink$/ { next }
  { type = $4; binding = $5; section = $(NF - 1); name = $NF }
  sub(/\.original$/, "", name) { print name ".original", name; next }
  { is_inline = (type == "FUNC" && binding == "WEAK") || (type == "NOTYPE" && name ~ /[CD]5[EIB]|CI5/) }
  (section == "UND" ? name ~ wrapped : is_inline) && !is_renamed[name]++ { print name, name ".seqlink" }
' "$archive.symbols" >"$archive.renames"
if [ -s "$archive.renames" ]; then "$objcopy" --redefine-syms="$archive.renames" "$archive"; fi
rm "$archive.symbols" "$archive.renames"
