seqlink_add_test(config_test LABEL unit SOURCES config_loader_test.cc config_watcher_test.cc peer_resolver_test.cc LIBRARIES seqlink::test_cluster)
