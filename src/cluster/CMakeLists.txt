# The sans-I/O part, which the simulator runs.
seqlink_add_library(cluster_agent SOURCES agent.cc peer_observer.cc PUBLIC seqlink::client seqlink::map)

seqlink_add_library(cluster
  SOURCES cluster_config.cc cluster_member.cc member_runtime.cc session_report.cc
  PUBLIC seqlink::messenger seqlink::map
  PRIVATE seqlink::cluster_agent seqlink::metrics seqlink::transport)
