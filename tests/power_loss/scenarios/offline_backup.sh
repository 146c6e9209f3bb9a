# shellcheck shell=dash disable=SC2154
# An export replaces an earlier one, and is then restored. The power fails after each of the two commands.
case $boot_index in
  0)
    mkdir backups
    for value in old new; do
      start_cluster --monitors 1 --daemons 0
      put_value key $value
      seqlink cluster down
      sync
      seqlink-monitor backup --data-directory cluster/monitor.0/data --output backups/latest
    done
    ;;
  1) seqlink cluster init -d restored --monitors 1 --daemons 0 --restore backups/latest ;;
  2)
    export SEQLINK_DIRECTORY=restored
    start_cluster
    check_value key new
    ;;
esac
allow_power_loss
