seqlink_add_test(messenger_test LABEL integration
                 SOURCES api_test.cc call_test.cc cycle_test.cc delivery_test.cc process_test.cc progress_test.cc
                         handler_test.cc incarnation_test.cc memory_test.cc peer_group_test.cc reconnect_test.cc
                         completion_test.cc identity_test.cc security_test.cc send_limit_test.cc tenant_test.cc
                         session_sampler_test.cc stuck_inbox_test.cc tick_skipping_test.cc
                 LIBRARIES seqlink::messenger_test_support)

seqlink_add_executable(messenger_idle_daemon SOURCES idle_daemon.cc LIBRARIES seqlink::messenger)
seqlink_add_executable(messenger_process_scenarios SOURCES process_scenarios.cc LIBRARIES seqlink::messenger)
target_include_directories(messenger_process_scenarios PRIVATE ${PROJECT_SOURCE_DIR}/tests)
add_dependencies(messenger_test messenger_process_scenarios messenger_idle_daemon)
target_compile_definitions(messenger_test PRIVATE SEQLINK_SANITIZERS="${SEQLINK_SANITIZERS}")

add_library(heap_sampler MODULE soak/heap_sampler.cc)
seqlink_set_compile_options(heap_sampler)
set_target_properties(heap_sampler PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
