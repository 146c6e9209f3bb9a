seqlink_add_test(config_test LABEL unit SOURCES config_loader_test.cc LIBRARIES seqlink::test_cluster)
