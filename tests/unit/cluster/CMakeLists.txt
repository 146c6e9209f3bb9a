seqlink_add_test(agent_test LABEL unit SOURCES address_checker_test.cc agent_test.cc peer_observer_test.cc
                 LIBRARIES seqlink::cluster_agent)
