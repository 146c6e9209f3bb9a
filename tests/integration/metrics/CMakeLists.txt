find_package(CURL REQUIRED)

seqlink_add_test(metrics_server_test LABEL integration SOURCES metrics_server_test.cc
                 LIBRARIES seqlink::metrics seqlink::test_cluster seqlink::messenger_test_support CURL::libcurl)
add_dependencies(metrics_server_test seqlink_cli seqlink-load seqlink-monitor)
seqlink_add_pytest(test_disk_alert.py integration)
seqlink_add_pytest(test_prometheus.py integration)
