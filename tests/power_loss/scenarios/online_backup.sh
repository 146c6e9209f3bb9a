# shellcheck shell=dash disable=SC2154
# The power fails at a random time while backups replace each other. The file is the last confirmed backup or a later one.
if [ "$boot_index" != 0 ]; then
  seqlink cluster init -d /tmp/restored --monitors 1 --daemons 0 --restore latest.backup
  start_cluster -d /tmp/restored
  [ "$(seqlink kv get key -d /tmp/restored)" -ge "$confirmed_count" ]
  seqlink cluster down -d /tmp/restored
fi
start_cluster --monitors 1 --daemons 0
put_large_value large
for index in $(seq $((confirmed_count + 1)) 10000); do
  put_value key "$index"
  seqlink backup --output latest.backup --timeout 60
  echo "CONFIRMED $index"
  [ "$index" != $((confirmed_count + 1)) ] || allow_power_loss
done
