seqlink_add_library(test_cluster SOURCES counter_load.cc test_cluster.cc PUBLIC seqlink::deploy GTest::gtest)
target_include_directories(seqlink_test_cluster PRIVATE ${PROJECT_SOURCE_DIR}/tests)
