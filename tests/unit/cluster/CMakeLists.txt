seqlink_add_test(agent_test LABEL unit SOURCES agent_test.cc peer_observer_test.cc LIBRARIES seqlink::cluster_agent)
