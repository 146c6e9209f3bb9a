seqlink_add_test(agent_test LABEL unit SOURCES address_checker_test.cc agent_test.cc boot_test.cc connection_wait_test.cc
                 lost_epoch_test.cc map_subscriber_test.cc
                 neighbor_selection_test.cc overload_detector_test.cc path_history_test.cc peer_observer_test.cc
                 slow_peers_test.cc
                 LIBRARIES seqlink::cluster_agent)
seqlink_add_test(address_prober_test LABEL unit SOURCES address_prober_test.cc key_query_test.cc local_networks_test.cc
                 LIBRARIES seqlink::cluster seqlink::cluster_agent seqlink::transport)
seqlink_add_test(admin_group_test LABEL unit SOURCES admin_group_test.cc LIBRARIES seqlink::cluster seqlink::session)
