#!/bin/bash
# Writes the fixture archive of a release, with that release's programs.
# Usage: write_fixtures.sh INSTALL_PREFIX OUTPUT.tar.xz
#
# clean/ holds the data directories of three monitors after SIGTERM, killed/ those after more writes and
# SIGKILL, and store.backup a backup of clean/monitor.0. Each expected.json lists what clients could read.
set -euo pipefail
prefix=$(realpath "$1")
output=$(realpath "$2")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
export PATH=$prefix/bin:$PATH PYTHONPATH=$prefix/lib/python3/dist-packages SEQLINK_DIRECTORY=$PWD/cluster

start_monitors() {
  monitor_pids=()
  for config in cluster/monitor.*/seqlink.toml; do
    seqlink-monitor run --config "$config" 2>/dev/null &
    monitor_pids+=($!)
  done
  seqlink status --wait 60 >/dev/null
}

# Arguments: the fixture's name, and the signal that stops the monitors.
write_fixture() {
  mkdir -p "fixtures/$1"
  seqlink daemon list --json >"fixtures/$1/daemons.json"
  python3 - "$1" >"fixtures/$1/expected.json" <<'PYTHON'
import json, sys, seqlink
name = sys.argv[1]
with seqlink.MonitorClient("cluster/admin.0/seqlink.toml") as client:
    for index in range(40):
        client.put_value(f"{name}/{index}", f"value {index}")
    client.delete_key(f"{name}/7")
    client.put_value("overwritten", name)
    client.put_value(f"{name}/empty", "")
    client.put_value(name.encode() + b"/\x00\xff", bytes(range(256)) * 80)
    print(json.dumps([[entry.key.hex(), entry.version, entry.value.hex()] for entry in client.list_keys().entries]))
PYTHON
  kill "-$2" "${monitor_pids[@]}"
  wait || true
  for index in 0 1 2; do cp -r "cluster/monitor.$index/data" "fixtures/$1/monitor.$index"; done
}

seqlink cluster init --monitors 3 --daemons 2 >/dev/null
start_monitors
seqlink cluster up daemon.0 daemon.1 >/dev/null
seqlink cluster down daemon.0 daemon.1 >/dev/null
seqlink daemon retire daemon.0 daemon.1 >/dev/null
write_fixture clean TERM
seqlink-monitor backup --data-directory cluster/monitor.0/data --uncommitted include --output fixtures/store.backup
start_monitors
write_fixture killed KILL
sed -n 's/^cluster_id = "\(.*\)"/\1/p' cluster/admin.0/seqlink.toml >fixtures/cluster_id
tar -C fixtures --owner=0 --group=0 -cJf "$output" .
