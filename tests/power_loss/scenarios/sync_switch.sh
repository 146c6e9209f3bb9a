# shellcheck shell=dash disable=SC2154
# The power fails after a wiped monitor has switched to the store that it has copied.
if [ "$boot_index" = 0 ]; then
  init_cluster_with_short_log
  start_cluster
  put_value key confirmed
  seqlink cluster down monitor.2
  rm -r cluster/monitor.2/data cluster/monitor.2/log
  for index in $(seq 8); do put_large_value "large/$index"; done
  sync
  start_cluster
  grep 'sync: installed' cluster/monitor.2/log
else
  seqlink-monitor dump --data-directory cluster/monitor.2/data --hash-values >/tmp/dump
  [ "$(grep -c '^entry kv' /tmp/dump)" = 9 ]
  start_cluster
  check_value key confirmed
fi
allow_power_loss
