find_package(CLI11 REQUIRED)

seqlink_add_library(seed_sweep SOURCES seed_sweep.cc PUBLIC seqlink::common CLI11::CLI11)
target_include_directories(seqlink_seed_sweep PUBLIC ${PROJECT_SOURCE_DIR}/tests)
