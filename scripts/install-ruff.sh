#!/bin/bash
# Usage: install-ruff.sh PREFIX
# Debian 12 has no ruff. Installs PREFIX/bin/ruff from conda-forge if micromamba exists, else from PyPI.
set -euo pipefail
prefix=$(realpath --canonicalize-missing "$1")
version=0.16

if command -v micromamba >/dev/null; then
  micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "ruff=$version"
else
  /usr/bin/python3 -m venv "$prefix"
  "$prefix/bin/pip" install --quiet "ruff==$version.*"
fi
