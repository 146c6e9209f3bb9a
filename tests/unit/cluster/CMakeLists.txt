seqlink_add_test(agent_test LABEL unit SOURCES agent_test.cc LIBRARIES seqlink::cluster_agent)
