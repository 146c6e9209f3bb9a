seqlink_add_library(session_simulation
  SOURCES application.cc checker.cc network.cc options.cc process.cc simulation.cc
  PUBLIC seqlink::session)
target_include_directories(seqlink_session_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)

seqlink_add_executable(session_simulator SOURCES main.cc LIBRARIES seqlink::session_simulation seqlink::seed_sweep)
seqlink_add_test(session_simulation_test LABEL simulation SOURCES scenario_test.cc seed_test.cc
                 LIBRARIES seqlink::session_simulation)
