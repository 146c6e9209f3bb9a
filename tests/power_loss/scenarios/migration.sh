# shellcheck shell=dash disable=SC2154
# The power fails after the start that migrates the killed disks of release 0.4.0, and after the next start.
if [ "$boot_index" = 0 ]; then
  seqlink cluster init --monitors 3 --daemons 0
  tar -C /tmp -xJf /fixtures/0.4.0.tar.xz
  sed -i "s/^cluster_id = .*/cluster_id = \"$(cat /tmp/cluster_id)\"/" cluster/*/seqlink.toml
  for name in monitor.0 monitor.1 monitor.2; do
    rm -rf cluster/$name/data
    cp -a /tmp/killed/$name cluster/$name/data
  done
  sync
fi
start_cluster
check_value clean/39 'value 39'
check_value overwritten killed
[ "$boot_index" = 0 ] || check_value boot $((boot_index - 1))
put_value boot "$boot_index"
allow_power_loss
