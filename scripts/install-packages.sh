#!/bin/bash
# Usage: install-packages.sh LIST...
# Installs the missing Debian packages of scripts/packages/LIST.txt. A line is "PACKAGE [ARCHITECTURE]".
set -euo pipefail
cd "$(dirname "$0")/packages"

if ! command -v apt-get >/dev/null; then
  echo "apt-get not found: install the equivalents of the packages listed in $PWD yourself" >&2
  exit 0
fi

missing_packages=()
while read -r package architecture; do
  [[ -z $architecture || $architecture == "[$(dpkg --print-architecture)]" ]] || continue
  if [[ $(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
    missing_packages+=("$package")
  fi
done < <(grep --no-filename '^[a-z0-9]' "${@/%/.txt}")
((${#missing_packages[@]} > 0)) || exit 0

as_root=(env DEBIAN_FRONTEND=noninteractive)
if ((EUID != 0)); then
  if ! command -v sudo >/dev/null; then
    echo "sudo not found: as root, run: apt-get install ${missing_packages[*]}" >&2
    exit 1
  fi
  as_root=(sudo "${as_root[@]}")
fi
echo "Installing ${missing_packages[*]}"
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" apt-get install -y -qq --no-install-recommends "${missing_packages[@]}"
