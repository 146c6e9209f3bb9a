find_package(CURL REQUIRED)

seqlink_add_test(metrics_server_test LABEL integration SOURCES metrics_server_test.cc
                 LIBRARIES seqlink::metrics CURL::libcurl)
