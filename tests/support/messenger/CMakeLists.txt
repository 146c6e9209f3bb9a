seqlink_add_library(messenger_test_support SOURCES tcp_relay.cc tcp_socket.cc test_node.cc
                    PUBLIC seqlink::messenger GTest::gmock)
target_include_directories(seqlink_messenger_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
