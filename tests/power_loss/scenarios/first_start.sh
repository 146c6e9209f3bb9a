# shellcheck shell=dash disable=SC2154
# The first start replaces the superblock.
if [ "$boot_index" = 0 ]; then
  seqlink cluster init --monitors 3 --daemons 0
  sync
  start_cluster
  put_value key confirmed
else
  start_cluster
  check_value key confirmed
fi
allow_power_loss
