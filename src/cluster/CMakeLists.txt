# The sans-I/O part, which the simulator runs.
seqlink_add_library(cluster_agent
  SOURCES address_checker.cc agent.cc closed_session_checker.cc connection_wait.cc crash_checker.cc
          delivery_stall_tracker.cc map_subscriber.cc neighbor_checker.cc observer_selection.cc path_history.cc
          peer_observer.cc probe_reporter.cc slow_peers.cc
  PUBLIC seqlink::client seqlink::map)

seqlink_add_library(cluster
  SOURCES address_prober.cc advertised_ip.cc cluster_client.cc cluster_config.cc cluster_member.cc
          lazy_monitor_client.cc local_networks.cc map_runtime.cc member_runtime.cc session_report.cc
  PUBLIC seqlink::messenger seqlink::map
  PRIVATE seqlink::cluster_agent seqlink::metrics seqlink::transport)
