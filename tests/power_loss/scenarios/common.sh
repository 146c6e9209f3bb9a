# shellcheck shell=dash disable=SC2154
# Functions of all scenarios. They run under `sh -e`, so a failed command fails the boot.

start_cluster() { seqlink cluster up --timeout 120 "$@"; }

put_value() { seqlink kv put "$1" "$2" --timeout 60; }

check_value() {
  actual=$(seqlink kv get "$1" --timeout 60)
  [ "$actual" = "$2" ] || { echo "key $1 has the value '$actual', expected '$2'"; false; }
}

# Makes the monitors trim their logs and flush their stores after each few large values.
init_cluster_with_short_log() {
  seqlink cluster init --monitors 3 --daemons 0
  for config in cluster/monitor.*/seqlink.toml; do printf '\n[monitor]\nretained_log_mib = 1\n' >>"$config"; done
  sync
}

put_large_value() { head -c 1000000 /dev/zero | seqlink kv put "$1" --file - --timeout 60; }

# The checksum of the names and contents of all files under the arguments.
compute_checksum() { find "$@" -type f | sort | xargs md5sum | md5sum | tr -dc 0-9; }

# These pass the checksum to the next boot without a write to the disk.
confirm_files() { echo "CONFIRMED $(compute_checksum "$@")"; }
check_files() {
  [ "$(compute_checksum "$@")" = "$confirmed_count" ] || { echo "these files have changed:"; ls -lR "$@"; false; }
}
