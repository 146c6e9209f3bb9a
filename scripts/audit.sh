#!/bin/bash
# Runs the independent audit on the programs in build/release. `audit.sh --help` lists the options.
# Needs root. SEED sets the default of --seed, for `make audit SEED=7`.
set -euo pipefail
cd "$(dirname "$0")/.."
export PATH=$PATH:/usr/sbin
exec python3 -B tests/audit/run_audit.py --seed "${SEED:-1}" "$@"
