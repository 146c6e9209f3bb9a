# shellcheck shell=dash disable=SC2154
# Configuration files, certificates, keys and unused disks are durable when their command exits.
[ "$boot_index" = 0 ] || check_files cluster/authority cluster/*/credentials cluster/*/seqlink.toml
case $boot_index in
  0) seqlink cluster init --monitors 3 --daemons 0 ;;
  1)
    seqlink cluster issue client.0
    seqlink cluster renew
    ;;
  2) for step in prepare activate finish; do seqlink auth replace-authority $step; done ;;
  3)
    ls cluster/client.0/previous-certificates/*.crt
    start_cluster
    ;;
esac
confirm_files cluster/authority cluster/*/credentials cluster/*/seqlink.toml
allow_power_loss
