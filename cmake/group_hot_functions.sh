#!/bin/sh
# Usage: group_hot_functions.sh READELF OBJCOPY ARCHIVE FUNCTION_LIST
#
# Moves the functions of a static library that FUNCTION_LIST names to the section .seqlink_hot, which every linker
# keeps contiguous. A thread that wakes with a cold TLB then touches fewer pages of code. See
# journal/message-cost.md. The library must be compiled with -ffunction-sections. A name that matches no function
# is ignored.
set -eu
readelf=$1 objcopy=$2 archive=$3 function_list=$4
"$readelf" --section-headers --wide "$archive" | sed -n 's/.*\] \.text\.\(_Z[^ ]*\) .*/\1/p' | sort -u >"$archive.mangled"
c++filt --no-params <"$archive.mangled" >"$archive.demangled"
paste "$archive.mangled" "$archive.demangled" | awk -F '\t' '
  NR == FNR { is_hot[$0] = 1; next }
  $2 in is_hot { print "--rename-section .text." $1 "=.seqlink_hot" }
' "$function_list" - >"$archive.options"
if [ -s "$archive.options" ]; then "$objcopy" "@$archive.options" "$archive"; fi
rm "$archive.mangled" "$archive.demangled" "$archive.options"
