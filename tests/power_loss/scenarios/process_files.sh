# shellcheck shell=dash disable=SC2154
# The incarnation files, and what each process has saved about the monitors and the revoked keys.
list_files() { find cluster -name incarnation -o -name cluster-directory -o -name revoked-keys; }
fingerprint=$(printf %064d 7)
# shellcheck disable=SC2046
if [ "$boot_index" = 0 ]; then
  seqlink cluster init --monitors 1 --daemons 1
  sync
  start_cluster
  seqlink auth revoke-certificate --fingerprint "$fingerprint" --timeout 60
  until grep -q "$fingerprint" cluster/daemon.0/data/cluster-directory; do sleep 0.1; done
  seqlink cluster down
  ls cluster/daemon.0/data/incarnation
  confirm_files $(list_files)
else
  check_files $(list_files)
fi
allow_power_loss
