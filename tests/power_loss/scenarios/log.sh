# shellcheck shell=dash disable=SC2154
# A start after a power loss rewrites the log's last segment, and the power then fails again.
if [ "$boot_index" = 0 ]; then
  start_cluster --monitors 3 --daemons 0
  sync
  put_value key confirmed
else
  start_cluster
  check_value key confirmed
fi
allow_power_loss
