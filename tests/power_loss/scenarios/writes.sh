# shellcheck shell=dash disable=SC2154
# The power fails at a random time during writes, flushes and the trimming of the log.
[ "$boot_index" != 0 ] || init_cluster_with_short_log
start_cluster
seqlink kv list small/ --timeout 60 >/tmp/keys
for index in $(seq "$confirmed_count"); do
  grep -q "value-$index-end" /tmp/keys || { echo "the confirmed key small/$index is lost"; false; }
done
for index in $(seq $((confirmed_count + 1)) 10000); do
  put_large_value large
  put_value "small/$index" "value-$index-end"
  echo "CONFIRMED $index"
  [ "$index" != $((confirmed_count + 1)) ] || allow_power_loss
done
