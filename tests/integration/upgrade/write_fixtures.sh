#!/bin/bash
# Writes the fixture archive of a release, with that release's programs.
# Usage: write_fixtures.sh INSTALL_PREFIX OUTPUT.tar.xz
#
# clean/ holds the data directories of three monitors after SIGTERM, killed/ those after more writes and
# SIGKILL, and store.backup a backup of clean/monitor.0. Each expected.json lists what clients could read.
# recovered/ holds the disks after a forced recovery, with every kind of record, and the commands' view of them.
# It also has their backup, the write markers beside the configuration files, and a daemon's incarnation file.
set -euo pipefail
prefix=$(realpath "$1")
output=$(realpath "$2")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
export PATH=$prefix/bin:$PATH PYTHONPATH=$prefix/lib/python3/dist-packages SEQLINK_DIRECTORY=$PWD/cluster

launch_monitors() {
  monitor_pids=()
  for config in cluster/monitor.*/seqlink.toml; do
    seqlink-monitor run --config "$config" 2>/dev/null &
    monitor_pids+=($!)
  done
}

start_monitors() {
  launch_monitors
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

# Two locks have a holder, and one of them a waiter. SIGKILL leaves their keys and leases in the store.
write_locks() {
  local lock_pids=()
  for key in lock/uncontended lock/contended lock/contended; do
    seqlink lock "$key" --value "process ${#lock_pids[@]}" --ttl 86400 >/dev/null &
    lock_pids+=($!)
    until (($(seqlink kv list lock/ | grep -c ^lock/) == ${#lock_pids[@]})); do sleep 0.1; done
  done
  kill -KILL "${lock_pids[@]}"
  wait "${lock_pids[@]}" || true
}

# Argument: a word that distinguishes the records of two calls.
write_records() {
  seqlink kv put "leased/$1" value --lease "$(seqlink lease grant 86400)"
  seqlink lease grant 86400
  seqlink map set "table.$1" "placement $1"
  seqlink blocklist add "client.$1@5f2c07d1e9a3b846" --duration 86400
  seqlink blocklist add "client.$1@00000000000000ff" --duration 86400
  seqlink blocklist remove "client.$1@00000000000000ff"
  seqlink auth grant "client.$1" write "volume/$1/"
  seqlink quota set "client.$1" --max-mib 7 --max-leases 9 --weight 3
} >/dev/null

write_recovered_fixture() {
  start_monitors
  write_records before
  write_locks
  kill -TERM "${monitor_pids[@]}"
  wait
  rm -r cluster/monitor.[12]/data
  launch_monitors
  until seqlink monitor recover --yes >/dev/null 2>&1; do sleep 0.5; done
  seqlink status --wait 60 >/dev/null
  write_records after
  mkdir -p fixtures/recovered
  for command in "lease list" "blocklist list" "map list" "auth list" "quota list" events; do
    # shellcheck disable=SC2086 # The command has several words.
    seqlink $command --json >"fixtures/recovered/${command% *}.json"
  done
  write_fixture recovered TERM
  seqlink-monitor backup --data-directory cluster/monitor.0/data --uncommitted include \
    --output fixtures/recovered/store.backup
  cp cluster/monitor.*/seqlink-write-marker-* cluster/daemon.0/data/incarnation fixtures/recovered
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
write_recovered_fixture
sed -n 's/^cluster_id = "\(.*\)"/\1/p' cluster/admin.0/seqlink.toml >fixtures/cluster_id
tar -C fixtures --owner=0 --group=0 -cJf "$output" .
